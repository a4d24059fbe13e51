package roost.store.disk;

import roost.throttle.Throttle;
import roost.wire.proto.Traffic;

/**
 * Charges sequential writes in large units, as a page cache would write them back, so that streams
 * that share a disk pay few seeks. The writer runs one unit ahead of the disk.
 */
public final class WritePacer {
  public static final int UNIT_BYTES = Throttle.UNIT_BYTES;

  private final Throttle throttle;
  private final Traffic traffic;
  private final long block;
  private long start;
  private long uncharged;
  private long bookedUntil = System.nanoTime();

  public WritePacer(Throttle throttle, Traffic traffic, long block) {
    this.throttle = throttle;
    this.traffic = traffic;
    this.block = block;
  }

  public void wrote(long offset, int bytes) {
    if (offset != start + uncharged) {
      if (uncharged > 0) {
        Throttle.awaitTime(flush());
      }
      start = offset;
    }
    uncharged += bytes;
    if (uncharged >= throttle.unitBytes(traffic)) {
      long previous = bookedUntil;
      flush();
      Throttle.awaitTime(previous);
    }
  }

  /** Books what is left, and returns when the disk will have written it all. */
  public long flush() {
    if (uncharged > 0) {
      bookedUntil = Math.max(bookedUntil, throttle.bookDisk(traffic, block, start, uncharged));
      start += uncharged;
      uncharged = 0;
    }
    return bookedUntil;
  }
}
