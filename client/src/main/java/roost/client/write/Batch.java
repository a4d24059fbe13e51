package roost.client.write;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import roost.client.cluster.Namespace;
import roost.client.cluster.Pause;
import roost.wire.Asker;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Reply;
import roost.wire.proto.StrayCopy;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WriteReceipt;

/**
 * Bytes that are written but not committed. Until it closes, their blocks are kept, and they move
 * out of any block that would refuse their commit. Thread-safe.
 */
public final class Batch implements AutoCloseable {
  private static final int MOST_REWRITES = 8;

  /** Heads hear within a second which of their other blocks would refuse a commit too. */
  private static final long REWRITE_PAUSE_MILLIS = 100;

  final Holdings holdings = new Holdings();
  final Mover mover;

  private final BlockWriter writer;
  private final @Nullable Batch whole;

  private final Set<Window> windows = ConcurrentHashMap.newKeySet();
  private final AtomicLong crossRackBytes = new AtomicLong();
  private volatile boolean closed;
  private volatile OptionalLong lacksRoomSinceNanos = OptionalLong.empty();

  Batch(BlockWriter writer, @Nullable Batch whole) {
    this.writer = writer;
    this.whole = whole;
    mover = new Mover(this, writer.reader);
  }

  /** A batch that can be closed early, and otherwise ends with this one. */
  public Batch part() {
    return writer.start(this);
  }

  /** A lane that starts on this head, or with null on the client's own worker or any. */
  public Lane lane(@Nullable WorkerInfo head) {
    return new Lane(this, writer.pipelines, head, unused -> true);
  }

  /** A lane that asks before it sends to a range, and fails if it may not. */
  Lane guardedLane(@Nullable WorkerInfo head, Predicate<StrayCopy> maySend) {
    return new Lane(this, writer.pipelines, head, maySend);
  }

  /**
   * Applies a command that names synced files of this client's open batches. Bytes in blocks that
   * refuse it are written again.
   */
  public Reply commit(List<NamedFile> synced, Function<List<NamedFile>, Command.Builder> command)
      throws IOException {
    return commit(synced, command, Asker.CALLER);
  }

  public Reply commit(
      List<NamedFile> synced, Function<List<NamedFile>, Command.Builder> command, Asker asker)
      throws IOException {
    for (int rewrites = 0; ; rewrites++) {
      writer.settleDoubts(writer.forward(synced));
      List<NamedFile> files = writer.forward(synced);
      try {
        return writer.meta.mutate(command.apply(withEachReceiptOnce(files)), asker);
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
        Pause.millis(rewrites * REWRITE_PAUSE_MILLIS);
        writer.moveRefused(files, e.failure().getBlocksList());
      }
    }
  }

  /** Gives synced files their best addresses, for a commit that another process will make. */
  List<NamedFile> handOver(List<NamedFile> synced) throws IOException {
    try {
      writer.settleDoubts(writer.forward(synced));
      writer.moveStranded(writer.forward(synced));
    } catch (RoostException ignored) {
      // That commit is checked like any other, and may yet find the holders back.
    }
    return withEachReceiptOnce(writer.forward(synced));
  }

  /** Ends a lane's only file, syncs it and names it. */
  public void save(Lane lane, String path, UnaryOperator<NamedFile> stamp, Asker asker)
      throws IOException {
    Draft draft = lane.endFile();
    lane.sync();
    save(draft, path, stamp, asker);
  }

  /** Names a synced file. */
  void save(Draft draft, String path, UnaryOperator<NamedFile> stamp, Asker asker)
      throws IOException {
    commit(
        List.of(stamp.apply(draft.named(path))),
        files -> Namespace.create(files, List.of()),
        asker);
  }

  public long crossRackBytes() {
    return crossRackBytes.get();
  }

  Duration roomWait() {
    long now = System.nanoTime();
    return Duration.ofNanos(now - lacksRoomSinceNanos.orElse(now));
  }

  void lacksRoom() {
    lacksRoomSinceNanos = OptionalLong.of(lacksRoomSinceNanos.orElseGet(System::nanoTime));
  }

  void foundRoom() {
    lacksRoomSinceNanos = OptionalLong.empty();
  }

  @Override
  public void close() {
    closed = true;
    writer.forget(this);
  }

  boolean isClosed() {
    return closed || (whole != null && whole.isClosed());
  }

  void keep(Window window) {
    windows.add(window);
  }

  void forget(Window window) {
    windows.remove(window);
  }

  /** Those on loan come first, since a loan ends only once its bytes are among the holdings. */
  Set<Long> blocks() {
    Set<Long> blocks = new HashSet<>();
    windows.forEach(window -> window.block().ifPresent(blocks::add));
    blocks.addAll(holdings.blocks());
    return blocks;
  }

  void tendWindows() {
    windows.forEach(Window::tend);
  }

  boolean isStranded(long block) {
    return writer.stranded.contains(block);
  }

  /** Their heads may still take them for open. */
  Set<Long> strandedBlocks() {
    return writer.stranded;
  }

  void countCrossRack(long bytes) {
    crossRackBytes.addAndGet(bytes);
    if (whole != null) {
      whole.countCrossRack(bytes);
    }
  }

  /** A receipt counts for its whole list, and grows with the number of files that it covers. */
  private static List<NamedFile> withEachReceiptOnce(List<NamedFile> files) {
    Set<WriteReceipt> sent = new HashSet<>();
    List<NamedFile> lean = new ArrayList<>(files.size());
    for (NamedFile file : files) {
      FileData data = file.getData();
      List<WriteReceipt> fresh = data.getReceiptsList().stream().filter(sent::add).toList();
      lean.add(
          file.toBuilder().setData(data.toBuilder().clearReceipts().addAllReceipts(fresh)).build());
    }
    return lean;
  }
}
