package roost.simulation.cluster;

import static roost.simulation.world.World.SECOND;

import com.google.protobuf.ByteString;
import java.util.List;
import roost.simulation.meta.MetaCaller;
import roost.simulation.store.Frame;
import roost.simulation.store.Writer;
import roost.simulation.world.Node;
import roost.simulation.world.RarePath;
import roost.simulation.world.World;
import roost.wire.proto.Command;
import roost.wire.proto.CreateFiles;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;

/**
 * A client whose writes stay open across faults and repair delays. It commits its bytes where they
 * are, whatever it was told of them, so only the leader's own check protects them.
 */
final class SlowUser {
  private final Cluster cluster;
  private final World world;
  private final MetaCaller meta;

  SlowUser(Cluster cluster, Node node) {
    this.cluster = cluster;
    world = cluster.world;
    meta = new MetaCaller(cluster.meta, node);
    node.after(world.between(SECOND, 10 * SECOND), this::write);
  }

  private void write() {
    List<Frame> frames = Frame.of(world.random.nextLong(), world.between(10_000, 400_000));
    Writer writer = new Writer(cluster.machines, meta, frames);
    writer.write(
        List.of(),
        data -> {
          if (data == null) {
            writer.close();
            meta.node.after(SECOND, this::write);
          } else {
            meta.node.after(
                world.between(20 * SECOND, 60 * SECOND), () -> close(writer, data, frames));
          }
        });
  }

  private void close(Writer writer, FileData data, List<Frame> frames) {
    if (!writer.stranded().isEmpty()) {
      world.reach(RarePath.OPEN_WRITE_STRANDED);
    }
    ByteString id = meta.newId();
    cluster.oracle.intend(id, frames);
    NamedFile.Builder file =
        NamedFile.newBuilder().setPath("/slow/" + world.random.nextInt(30)).setData(data);
    meta.mutate(
        Command.newBuilder().setId(id).setCreateFiles(CreateFiles.newBuilder().addFiles(file)),
        reply -> {
          if (!reply.hasFailure()) {
            world.reach(RarePath.LONG_WRITE_SAVED);
          }
          writer.close();
          write();
        });
  }
}
