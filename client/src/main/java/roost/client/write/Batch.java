package roost.client.write;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import roost.client.FileRange;
import roost.client.RangeScan;
import roost.client.ReadMeter;
import roost.client.cluster.Namespace;
import roost.client.read.ReadScope;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Reply;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WriteReceipt;

/** Bytes that are written but not committed. Their blocks are kept until it closes. Thread-safe. */
public final class Batch implements AutoCloseable {
  private static final int MOST_REWRITES = 8;

  private final BlockWriter writer;
  private final @Nullable Batch whole;

  private final Set<Long> blocks = ConcurrentHashMap.newKeySet();
  private final Set<Long> sealed = ConcurrentHashMap.newKeySet();
  private final AtomicLong crossRackBytes = new AtomicLong();
  private volatile boolean closed;

  Batch(BlockWriter writer, @Nullable Batch whole) {
    this.writer = writer;
    this.whole = whole;
  }

  /** A batch that can be closed early, and otherwise ends with this one. */
  public Batch part() {
    return writer.start(this);
  }

  /** A lane that starts on this head, or with null on the client's own worker or any. */
  public Lane lane(@Nullable WorkerInfo head) {
    return new Lane(this, writer.pipelines, head);
  }

  /** Applies a command that names synced files, moving their bytes out of sealed blocks first. */
  public Reply commit(List<NamedFile> synced, Function<List<NamedFile>, Command.Builder> command)
      throws IOException {
    List<NamedFile> files = synced;
    for (int rewrites = 0; ; rewrites++) {
      try {
        return writer.meta.mutate(command.apply(withEachReceiptOnce(files)));
      } catch (RoostException e) {
        if (e.code() != ErrorCode.BLOCK_SEALED) {
          throw e;
        }
        if (rewrites == MOST_REWRITES) {
          throw new RoostException(
              ErrorCode.UNAVAILABLE,
              "Workers kept failing before the write could be committed. Retry it.",
              e);
        }
        sealed.addAll(e.failure().getBlocksList());
        files = rewrite(files, Set.copyOf(e.failure().getBlocksList()));
      }
    }
  }

  /** Ends a lane's only file, syncs it and names it. */
  public void save(Lane lane, String path) throws IOException {
    Draft draft = lane.endFile();
    lane.sync();
    commit(List.of(draft.named(path)), files -> Namespace.create(files, List.of()));
  }

  public long crossRackBytes() {
    return crossRackBytes.get();
  }

  @Override
  public void close() {
    closed = true;
    writer.forget(this);
  }

  boolean isClosed() {
    return closed || (whole != null && whole.isClosed());
  }

  void keep(long block) {
    blocks.add(block);
  }

  Set<Long> blocks() {
    return blocks;
  }

  /** The blocks that refused a commit, which their heads may still take for open. */
  Set<Long> sealedBlocks() {
    return sealed;
  }

  void countCrossRack(long bytes) {
    crossRackBytes.addAndGet(bytes);
    if (whole != null) {
      whole.countCrossRack(bytes);
    }
  }

  /** A receipt counts for its whole command, and is as long as a small file's other fields. */
  private static List<NamedFile> withEachReceiptOnce(List<NamedFile> files) {
    Set<WriteReceipt> sent = new HashSet<>();
    List<NamedFile> lean = new ArrayList<>(files.size());
    for (NamedFile file : files) {
      FileData data = file.getData();
      boolean anyNew = sent.addAll(data.getReceiptsList());
      lean.add(anyNew ? file : file.toBuilder().setData(data.toBuilder().clearReceipts()).build());
    }
    return lean;
  }

  private List<NamedFile> rewrite(List<NamedFile> files, Set<Long> refused) throws IOException {
    List<FileRange> stranded = new ArrayList<>();
    for (NamedFile file : files) {
      for (Extent extent : file.getData().getExtentsList()) {
        if (refused.contains(extent.getBlock())) {
          FileData.Builder alone = FileData.newBuilder().setSize(extent.getLength());
          stranded.add(FileRange.whole(alone.addExtents(extent).build()));
        }
      }
    }
    Iterator<Draft> copies = copy(stranded).iterator();
    List<NamedFile> rewritten = new ArrayList<>();
    for (NamedFile file : files) {
      Draft draft = new Draft();
      for (Extent extent : file.getData().getExtentsList()) {
        if (refused.contains(extent.getBlock())) {
          draft.append(copies.next().build());
        } else {
          draft.append(extent);
        }
      }
      FileData moved = draft.build();
      FileData.Builder data = file.getData().toBuilder().clearExtents();
      data.addAllExtents(moved.getExtentsList()).addAllReceipts(moved.getReceiptsList());
      rewritten.add(file.toBuilder().setData(data).build());
    }
    return rewritten;
  }

  private List<Draft> copy(List<FileRange> ranges) throws IOException {
    ReadScope scope = new ReadScope(writer.reader, List.of(), new ReadMeter());
    List<Draft> copies = new ArrayList<>();
    try (RangeScan scan = scope.scan(ranges);
        Lane lane = lane(null)) {
      for (int i = 0; i < ranges.size(); i++) {
        scan.reader(i).transferTo(0, ranges.get(i).end(), lane);
        copies.add(lane.endFile());
      }
      lane.sync();
    }
    return copies;
  }
}
