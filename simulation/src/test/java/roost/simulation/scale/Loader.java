package roost.simulation.scale;

import static roost.simulation.world.Violation.require;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import roost.meta.placement.Placement;
import roost.simulation.meta.MetaService;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.CreateFiles;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;
import roost.wire.proto.OpenBlock;
import roost.wire.proto.Reply;

/** Names files in groups that the production placement chose. Each group gets one endless block. */
final class Loader {
  /** Far below a real night's, so that the leader has the same tasks to handle in less time. */
  static final long MEAN_FILE_BYTES = 2_000_000;

  private static final int FILES_PER_FOLDER = 2000;
  private static final int FILES_PER_TURN = 50;

  private final MetaService meta;
  private final List<Long> blocks = new ArrayList<>();
  private final Map<Long, Long> ends = new HashMap<>();
  private long files;

  Loader(MetaService meta, List<PaperWorker> workers) throws RoostException {
    this.meta = meta;
    for (int turn = 0; turn < Placement.TRIOS_PER_HEAD; turn++) {
      for (PaperWorker head : workers) {
        OpenBlock request =
            OpenBlock.newBuilder().setHead(head.node.name).setIncarnation(head.incarnation).build();
        Command open =
            Command.newBuilder().setOpenBlock(meta.leader().place(request).orElseThrow()).build();
        blocks.add(meta.commit(open).getOpenedBlock().getBlock());
      }
    }
  }

  /** No simulated time passes, so the blocks stay open. */
  void load(String tree, long count) {
    for (long first = 0; first < count; first += FILES_PER_FOLDER) {
      String folder = "%s/batch-%06d/sample-".formatted(tree, first / FILES_PER_FOLDER);
      CreateFiles.Builder batch = CreateFiles.newBuilder();
      for (long file = first; file < Math.min(count, first + FILES_PER_FOLDER); file++) {
        batch.addFiles(
            NamedFile.newBuilder().setPath(folder + file + ".vcf.gz").setData(nextFile()));
      }
      Reply reply = meta.commit(Command.newBuilder().setCreateFiles(batch).build());
      require(!reply.hasFailure(), "The files are saved", reply);
    }
  }

  private FileData.Builder nextFile() {
    long block = blocks.get((int) (files++ / FILES_PER_TURN % blocks.size()));
    long size = meta.world.random.nextLong(1, 2 * MEAN_FILE_BYTES);
    Extent extent =
        Extent.newBuilder()
            .setBlock(block)
            .setOffset(ends.getOrDefault(block, 0L))
            .setLength(size)
            .build();
    ends.put(block, Frames.storedEnd(extent));
    return FileData.newBuilder().setSize(size).addExtents(extent);
  }
}
