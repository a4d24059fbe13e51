package roost.throttle;

import java.nio.ByteBuffer;
import roost.wire.proto.Traffic;

/**
 * The timetable of one disk, or of one direction of an uplink, at a speed that a test has given it.
 * It lies in memory that processes share, and keeps totals with or without a limit. Each process
 * knows the limits for itself, so without one, nothing in that memory makes anybody wait.
 *
 * <p>An access books its time with a compare-and-set and learns when it ends, first come, first
 * served. Nobody holds a lock, so a killed or paused process blocks nobody. Times are nanoseconds
 * of the machine's monotonic clock, and are handed in.
 */
final class Budget {
  static final int BYTES = 128;

  /** When an access will have ended, and how much of the device's time it takes. */
  record Booking(long end, long nanos) {}

  /** Lets a caller that overslept make the time up. */
  private static final long SLACK_NANOS = 2_000_000;

  private static final int FREE_AT = 24;
  private static final int ARM = 56;

  // Running totals for whoever measures: bytes and then nanoseconds, of each kind of traffic.
  private static final int FOREGROUND_TOTALS = 64;
  private static final int REPAIR_TOTALS = 80;
  private static final int SEEKS = 96;

  private final SharedNumbers numbers;
  private volatile double nanosPerByte;
  private volatile long seekNanos;

  Budget(ByteBuffer memory) {
    numbers = new SharedNumbers(memory);
  }

  /** Sets the limits, where 0 is none. */
  void configure(double mibPerSecond, double seekMillis) {
    nanosPerByte = mibPerSecond == 0 ? 0 : 1e9 / (mibPerSecond * (1 << 20));
    seekNanos = (long) (seekMillis * 1e6);
  }

  void dropBookings(long now) {
    numbers.set(FREE_AT, now);
  }

  /** Books an access to a file, with a seek unless it continues the last one. */
  Booking bookAccess(Traffic traffic, long fileId, long offset, long bytes, long now) {
    long seek = seekNanos;
    if (seek != 0
        && numbers.getAndSet(ARM, place(fileId, offset + bytes)) == place(fileId, offset)) {
      seek = 0;
    }
    numbers.add(SEEKS, seek == 0 ? 0 : 1);
    return book(traffic, seek + count(traffic, bytes), now);
  }

  /** Adds bytes to the totals, and returns how long they take. */
  long count(Traffic traffic, long bytes) {
    numbers.add(totals(traffic), bytes);
    return (long) (bytes * nanosPerByte());
  }

  Booking book(Traffic traffic, long nanos, long now) {
    return new Booking(nanos == 0 ? now : occupy(traffic, now - SLACK_NANOS, nanos), nanos);
  }

  /** Takes the device for a time that may have passed already. Returns its end. */
  long occupy(Traffic traffic, long notBefore, long nanos) {
    numbers.add(totals(traffic) + Long.BYTES, nanos);
    return numbers.advance(FREE_AT, notBefore, nanos, Long.MAX_VALUE);
  }

  boolean isLimited() {
    return nanosPerByte() != 0 || seekNanos != 0;
  }

  double nanosPerByte() {
    return nanosPerByte;
  }

  long bytes() {
    return numbers.get(FOREGROUND_TOTALS) + numbers.get(REPAIR_TOTALS);
  }

  long foregroundBytes() {
    return numbers.get(FOREGROUND_TOTALS);
  }

  private static int totals(Traffic traffic) {
    return traffic == Traffic.FOREGROUND ? FOREGROUND_TOTALS : REPAIR_TOTALS;
  }

  private static long place(long fileId, long offset) {
    return (fileId + 1) * 0x9E3779B97F4A7C15L + offset;
  }
}
