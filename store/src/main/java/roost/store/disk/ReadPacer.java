package roost.store.disk;

import java.util.ArrayDeque;
import java.util.Deque;
import roost.throttle.Throttle;
import roost.wire.proto.Traffic;

/**
 * Charges a sequential read ahead of its reader in large units, as read-ahead would, so that
 * streams that share a disk pay few seeks. A unit is booked in pieces, each usable as it arrives.
 */
public final class ReadPacer {
  private record Piece(long end, long readyAt) {}

  private final Throttle throttle;
  private final Traffic traffic;
  private final long fileId;
  private final long end;
  private final Deque<Piece> booked = new ArrayDeque<>();
  private long bookedEnd;

  public ReadPacer(Throttle throttle, Traffic traffic, long fileId, long start, long end) {
    this.throttle = throttle;
    this.traffic = traffic;
    this.fileId = fileId;
    this.end = end;
    this.bookedEnd = start;
  }

  /** When the disk will have read the bytes before {@code offset}, which never goes back. */
  public long readyAt(long offset) {
    int unit = throttle.unitBytes(traffic);
    long refillBelow = offset + unit / 4;
    if (bookedEnd < refillBelow) {
      long unitEnd = Math.min(end, refillBelow + unit);
      while (bookedEnd < unitEnd) {
        long bytes = Math.min(BufferPool.BUFFER_BYTES, end - bookedEnd);
        long readyAt = throttle.bookDisk(traffic, fileId, bookedEnd, bytes);
        bookedEnd += bytes;
        booked.add(new Piece(bookedEnd, readyAt));
      }
    }
    while (booked.size() > 1 && booked.getFirst().end() < offset) {
      booked.removeFirst();
    }
    return booked.getFirst().readyAt();
  }
}
