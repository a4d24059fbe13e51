package roost.client.write;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import roost.client.cluster.Pause;
import roost.client.read.PagePool;
import roost.wire.Frames;
import roost.wire.FullDisk;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.StrayCopy;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WriteReceipt;
import roost.wire.proto.WriteRequest;

/**
 * A lane's pages that are not synced yet. It sends them through one session after another: the next
 * begins when a block is full, or when a pipeline breaks, and then with the first frame that was
 * not acknowledged. The lane's thread drives it, and the lock lets {@link #tend} in.
 */
final class Window {
  private static final int MOST_PAGES = 16;

  /** More than lie between two syncs, so that a full window always has an answer coming. */
  private static final int FEWEST_PAGES = 6;

  private static final int BLOCKS_PER_GROUP = 8;
  private static final int MOST_BREAKS_IN_A_ROW = 10;
  private static final long PAUSE_MILLIS = 150;

  /** What is done, once all pages are sent, before the lane's thread goes on. */
  private enum Goal {
    ROOM,
    EMPTY,
    SESSION_ENDED
  }

  private final Batch batch;
  private final Pipelines pipelines;
  private final Predicate<StrayCopy> maySend;
  private final Deque<FramePage> pages = new ArrayDeque<>();
  private final ReentrantLock lock = new ReentrantLock();
  private @Nullable WorkerInfo head;
  private volatile @Nullable WriteSession session;
  private Holdings.@Nullable Piece lastPiece;

  /** Where the oldest frame that is not synced lies in the session's block. */
  private long settledOffset;

  private int group;
  private int blocksInGroup;
  private int breaks;

  Window(
      Batch batch, Pipelines pipelines, @Nullable WorkerInfo head, Predicate<StrayCopy> maySend) {
    this.maySend = maySend;
    this.batch = batch;
    this.pipelines = pipelines;
    this.head = head;
  }

  /** Borrows this window's first block, and has the others start in its group. */
  void shareGroupWith(List<Window> others) throws IOException {
    lock.lock();
    try {
      startSession(0);
    } finally {
      lock.unlock();
    }
    blocksInGroup = BLOCKS_PER_GROUP - BLOCKS_PER_GROUP / (1 + others.size());
    for (Window other : others) {
      other.head = head;
      other.group = group;
      other.blocksInGroup = blocksInGroup - 1;
    }
  }

  /** Sends this page and all before it, and waits until there is room for another. */
  void send(FramePage page) throws IOException {
    drive(page, Goal.ROOM);
  }

  /** Sends all pages, waits for their syncs and gives the block back. */
  void sync(@Nullable FramePage last) throws IOException {
    drive(last, Goal.SESSION_ENDED);
  }

  /** Sends all pages, and waits until they are free. It keeps the block, so no extent ends. */
  void empty(@Nullable FramePage last) throws IOException {
    drive(last, Goal.EMPTY);
  }

  /** The block that is on loan, if any. Any thread may ask. */
  Optional<Long> block() {
    return Optional.ofNullable(session).map(WriteSession::block);
  }

  /** For a lane whose source has nothing to give. One that is being driven sees to it itself. */
  void tend() {
    if (lock.tryLock()) {
      try {
        WriteSession current = session;
        if (isStranded()) {
          leave();
        } else if (current != null && PagePool.exhausted()) {
          // The next look frees the pages that this sync covers.
          settle(current);
          current.askForSyncSoon();
        }
      } finally {
        lock.unlock();
      }
    }
  }

  void close() {
    lock.lock();
    try {
      leave();
      pages.forEach(FramePage::release);
      pages.clear();
    } finally {
      lock.unlock();
    }
    batch.forget(this);
  }

  private boolean isStranded() {
    return block().filter(batch::isStranded).isPresent();
  }

  /** What the session has acknowledged since the last look is sent again, not read back. */
  private void leave() {
    WriteSession left = session;
    if (left != null) {
      left.leave();
      rewindFrom(left);
    }
  }

  private void rewindFrom(WriteSession left) {
    session = null;
    StrayCopy stray = Draft.stray(left.block(), settledOffset, left.sentOffset());
    pages.forEach(page -> page.rewind(stray));
  }

  private void drive(@Nullable FramePage page, Goal goal) throws IOException {
    lock.lock();
    try {
      if (page != null && page.allSynced()) {
        page.release();
      } else if (page != null) {
        pages.addLast(page);
      }
      boolean done = false;
      while (!done) {
        try {
          done = !step(goal);
        } catch (BrokenPipeline e) {
          recover(e);
        }
      }
    } finally {
      lock.unlock();
    }
  }

  /** Returns false if there was nothing to do. */
  private boolean step(Goal goal) throws IOException, BrokenPipeline {
    boolean toTheEnd = goal == Goal.SESSION_ENDED;
    WriteSession current = session;
    FramePage unsent = firstUnsent();
    if (isStranded()) {
      leave();
    } else if (unsent != null) {
      boolean isLast = toTheEnd && unsent == pages.getLast();
      int onlyBytes = isLast && breaks == 0 && pipelines.isPunctual() ? unsent.unsentBytes() : 0;
      sendFrom(current == null ? startSession(onlyBytes) : current, unsent, isLast);
    } else if (current != null && toTheEnd) {
      endSession(current, ByteBuffer.allocate(0));
    } else if (current != null && (goal == Goal.EMPTY ? !pages.isEmpty() : isFull())) {
      if (goal == Goal.EMPTY) {
        current.askForSync();
      }
      current.awaitSyncPast(settledOffset);
      settle(current);
    } else {
      return false;
    }
    return true;
  }

  private boolean isFull() {
    return pages.size() >= (PagePool.scarce() ? FEWEST_PAGES : MOST_PAGES);
  }

  private @Nullable FramePage firstUnsent() {
    for (FramePage page : pages) {
      if (!page.allSent()) {
        return page;
      }
    }
    return null;
  }

  private void sendFrom(WriteSession current, FramePage page, boolean isLast)
      throws IOException, BrokenPipeline {
    long start = current.sentOffset();
    ByteBuffer frames = page.sealFor(current.block(), start, current.capacity());
    if (!maySend.test(Draft.stray(current.block(), start, start + frames.remaining()))) {
      throw new IOException("These bytes are no longer wanted");
    }
    batch.countCrossRack((long) frames.remaining() * current.rackCrossings());
    if (isLast || !page.allSent()) {
      endSession(current, frames);
    } else {
      current.send(frames);
      settle(current);
    }
  }

  /** That of the last session. */
  @Nullable WorkerInfo head() {
    return head;
  }

  private WriteSession startSession(int onlyBytes) throws IOException {
    WriteRequest wish =
        WriteRequest.newBuilder()
            .setPreferGroup(blocksInGroup < BLOCKS_PER_GROUP ? group : 0)
            .setOnlyBytes(onlyBytes)
            .setSmall(onlyBytes > 0 && onlyBytes <= Frames.FULL_BYTES)
            .addAllSealedBlocks(batch.strandedBlocks())
            .build();
    WriteSession started = pipelines.open(head, wish, batch::lacksRoom);
    session = started;
    head = started.head();
    settledOffset = started.sentOffset();
    batch.keep(this);
    boolean sameRun = Frames.group(started.block()) == group && blocksInGroup < BLOCKS_PER_GROUP;
    blocksInGroup = sameRun ? blocksInGroup + 1 : 1;
    group = Frames.group(started.block());
    return started;
  }

  private void endSession(WriteSession current, ByteBuffer frames)
      throws IOException, BrokenPipeline {
    current.end(frames);
    settle(current);
    session = null;
  }

  private void settle(WriteSession current) {
    current.takeReceipts().forEach(this::settle);
  }

  private void settle(WriteReceipt synced) {
    long before = settledOffset;
    batch.holdings.keep(synced);
    FramePage.Sink toFiles =
        (file, offset, length) -> {
          file.append(synced, offset, length);
          lastPiece = batch.holdings.add(lastPiece, file, synced.getBlock(), offset, length);
        };
    while (!pages.isEmpty()) {
      settledOffset = pages.getFirst().settle(settledOffset, synced.getEnd(), toFiles);
      if (!pages.getFirst().allSynced()) {
        break;
      }
      pages.removeFirst().release();
    }
    if (settledOffset > before) {
      breaks = 0;
      batch.foundRoom();
    }
  }

  private void recover(BrokenPipeline broken) throws IOException {
    WriteSession current = session;
    if (current != null) {
      current.breakOff(broken);
      settle(current);
      rewindFrom(current);
    }
    pipelines.blame(broken.worker);
    // The leader may not know: other writers can take the last bytes, or the disk lacks inodes.
    boolean full = FullDisk.isNamedIn(broken.getMessage());
    if (full) {
      batch.lacksRoom();
    }
    if (++breaks > MOST_BREAKS_IN_A_ROW) {
      String why = breaks + " pipelines broke in a row. " + broken.getMessage();
      throw full
          ? Pipelines.refusal(new RoostException(ErrorCode.NO_SPACE, why, broken))
          : new RoostException(ErrorCode.UNAVAILABLE, "Cannot write: " + why, broken);
    }
    if (head != null && (breaks > 1 || pipelines.isCutOff(head))) {
      pipelines.distrust(head);
    }
    // When many workers die at once, the leader needs a few seconds to stop choosing them.
    Pause.millis((breaks - 1) * PAUSE_MILLIS);
  }
}
