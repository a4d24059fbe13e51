package roost.store.write;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.access.Receipts;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.WriteGrant;
import roost.wire.proto.WriteReceipt;

/** Signs what one session has synced at its head, with the places of its frames. Thread-safe. */
final class SessionReceipts {
  /** A client syncs every few megabytes, which hold under half as many frames of one byte. */
  private static final int MOST_UNSYNCED_SHORT_FRAMES = 1 << 20;

  private final Receipts receipts;
  private final long block;
  private final Deque<Long> shortFrameEnds = new ArrayDeque<>();
  private long start;

  SessionReceipts(Receipts receipts, WriteGrant grant) {
    this.receipts = receipts;
    block = grant.getBlock();
    start = grant.getOffset();
  }

  /** Takes whole, verified frames, which lie from this offset on. */
  synchronized void note(ByteBuffer frames, long offset) throws RoostException {
    for (int at = 0; at < frames.limit(); ) {
      int length = frames.getInt(at);
      at += Frames.HEADER_BYTES + length;
      if (length < Frames.DATA_BYTES) {
        shortFrameEnds.addLast(offset + at);
      }
    }
    if (shortFrameEnds.size() > MOST_UNSYNCED_SHORT_FRAMES) {
      throw new RoostException(
          ErrorCode.INVALID, "over " + MOST_UNSYNCED_SHORT_FRAMES + " files came without a sync");
    }
  }

  /** Each short frame is in one receipt, and a long file needs only its latest. */
  synchronized WriteReceipt upTo(long end) {
    List<Long> ends = new ArrayList<>();
    while (!shortFrameEnds.isEmpty() && shortFrameEnds.getFirst() <= end) {
      ends.add(shortFrameEnds.removeFirst());
    }
    WriteReceipt receipt = receipts.issue(block, start, end, ends);
    start = ends.isEmpty() ? start : end;
    return receipt;
  }
}
