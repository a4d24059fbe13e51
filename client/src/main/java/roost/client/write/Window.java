package roost.client.write;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.client.cluster.Pause;
import roost.client.read.PagePool;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WriteReceipt;
import roost.wire.proto.WriteRequest;

/**
 * A lane's pages that are not synced yet. It sends them through one session after another: the next
 * begins when a block is full, or when a pipeline breaks, and then with the first frame that was
 * not acknowledged.
 */
final class Window {
  private static final int MOST_PAGES = 16;

  /** More than lie between two syncs, so that a full window always has an answer coming. */
  private static final int FEWEST_PAGES = 6;

  private static final int BLOCKS_PER_GROUP = 8;
  private static final int MOST_BREAKS_IN_A_ROW = 10;
  private static final long PAUSE_MILLIS = 150;

  private final Batch batch;
  private final Pipelines pipelines;
  private final Deque<FramePage> pages = new ArrayDeque<>();
  private @Nullable WorkerInfo head;
  private @Nullable WriteSession session;

  /** Where the oldest frame that is not synced lies in the session's block. */
  private long settledOffset;

  private int group;
  private int blocksInGroup;
  private int breaks;

  Window(Batch batch, Pipelines pipelines, @Nullable WorkerInfo head) {
    this.batch = batch;
    this.pipelines = pipelines;
    this.head = head;
  }

  /** Borrows this window's first block, and has the others start in its group. */
  void shareGroupWith(List<Window> others) throws IOException {
    startSession();
    blocksInGroup = BLOCKS_PER_GROUP - BLOCKS_PER_GROUP / (1 + others.size());
    for (Window other : others) {
      other.head = head;
      other.group = group;
      other.blocksInGroup = blocksInGroup - 1;
    }
  }

  void add(FramePage page) {
    if (page.allSynced()) {
      page.release();
    } else {
      pages.addLast(page);
    }
  }

  /** Sends all pages, and waits until there is room for another. */
  void send() throws IOException {
    drive(false);
  }

  /** Sends all pages, waits for their syncs and gives the block back. */
  void sync() throws IOException {
    drive(true);
  }

  void close() {
    if (session != null) {
      session.leave();
      session = null;
    }
    pages.forEach(FramePage::release);
    pages.clear();
  }

  private void drive(boolean toTheEnd) throws IOException {
    while (true) {
      try {
        FramePage unsent = firstUnsent();
        if (unsent != null) {
          sendFrom(unsent, toTheEnd && unsent == pages.getLast());
        } else if (session != null && toTheEnd) {
          endSession(session, ByteBuffer.allocate(0));
        } else if (session != null && isFull()) {
          session.awaitSyncPast(settledOffset);
          settle(session);
        } else {
          return;
        }
      } catch (BrokenPipeline e) {
        recover(e);
      }
    }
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

  private void sendFrom(FramePage page, boolean isLast) throws IOException, BrokenPipeline {
    WriteSession current = session == null ? startSession() : session;
    ByteBuffer frames = page.sealFor(current.block(), current.sentOffset(), current.capacity());
    batch.countCrossRack((long) frames.remaining() * current.rackCrossings());
    if (isLast || !page.allSent()) {
      endSession(current, frames);
    } else {
      current.send(frames);
      settle(current);
    }
  }

  private WriteSession startSession() throws IOException {
    WriteRequest wish =
        WriteRequest.newBuilder()
            .setPreferGroup(blocksInGroup < BLOCKS_PER_GROUP ? group : 0)
            .addAllSealedBlocks(batch.sealedBlocks())
            .build();
    WriteSession started = pipelines.open(head, wish);
    session = started;
    head = started.head();
    settledOffset = started.sentOffset();
    batch.keep(started.block());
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
    long before = settledOffset;
    WriteReceipt synced = current.receipt();
    while (!pages.isEmpty()) {
      settledOffset = pages.getFirst().settle(settledOffset, synced);
      if (!pages.getFirst().allSynced()) {
        break;
      }
      pages.removeFirst().release();
    }
    if (settledOffset > before) {
      breaks = 0;
    }
  }

  private void recover(BrokenPipeline broken) throws IOException {
    if (session != null) {
      session.breakOff(broken);
      settle(session);
      session = null;
    }
    pages.forEach(FramePage::rewind);
    pipelines.blame(broken.worker);
    if (++breaks > MOST_BREAKS_IN_A_ROW) {
      throw new RoostException(
          ErrorCode.UNAVAILABLE,
          "Cannot write: " + breaks + " pipelines broke in a row. " + broken.getMessage(),
          broken);
    }
    if (head != null && (breaks > 1 || pipelines.isCutOff(head))) {
      pipelines.distrust(head);
    }
    // When many workers die at once, the leader needs a few seconds to stop choosing them.
    Pause.millis((breaks - 1) * PAUSE_MILLIS);
  }
}
