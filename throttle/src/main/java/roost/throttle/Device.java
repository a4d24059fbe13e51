package roost.throttle;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import roost.wire.proto.Traffic;

/**
 * One of a worker's disks: its queue, its test budget, and its part of the page cache.
 *
 * <p>The queue serves one request at a time. Beside it may run one write-back, since many devices
 * read and write at once, and one with an arm takes a write-back in one piece anyway.
 */
final class Device {
  static final int BYTES = 384;

  /** A job's shorter requests take no turn: a disk is better off sorting them itself. */
  static final int SHORT_BYTES = 256 << 10;

  /** A turn is booked in pieces, so that a short request waits for two of them at most. */
  static final int PIECE_BYTES = 1 << 20;

  private static final long LONG_TURN_NANOS = 1_000_000_000;

  private final Budget budget;
  private final DiskTurns turns;
  private final DiskTurns writeTurns;
  private final DiskQueue queue;
  private final DiskQueue writeQueue;
  private final CacheAllowance allowance;

  private record Turn(long bytes, long startNanos) {}

  /** This process's large requests that have the disk now. */
  private final Set<Turn> running = ConcurrentHashMap.newKeySet();

  Device(ByteBuffer memory, Throttle.Limits limits) {
    budget = new Budget(next(memory, Budget.BYTES));
    budget.configure(limits.diskMibS(), limits.seekMillis());
    ByteBuffer shares = next(memory, DiskTurns.SHARES_BYTES);
    turns = new DiskTurns(next(memory, DiskTurns.LANE_BYTES), shares);
    writeTurns = new DiskTurns(next(memory, DiskTurns.LANE_BYTES), shares);
    allowance = new CacheAllowance(next(memory, CacheAllowance.BYTES));
    queue = new DiskQueue(turns);
    writeQueue = new DiskQueue(writeTurns);
  }

  void reset(long cacheBytes) {
    budget.dropBookings(System.nanoTime());
    turns.reset(budget.nanosPerByte());
    writeTurns.reset(budget.nanosPerByte());
    allowance.reset(cacheBytes);
  }

  /**
   * Runs a request in its turn, and charges its time. A test budget's time counts as the disk's.
   */
  void serve(Traffic traffic, long fileId, long offset, long bytes, FileWork request)
      throws IOException {
    serveIn(queue, traffic, fileId, offset, bytes, request);
  }

  /** Repair must be timed without a job's reads beside it, and a test budget stands for one arm. */
  void serveWrite(Traffic traffic, long fileId, long offset, long bytes, FileWork request)
      throws IOException {
    boolean alone = isLimited() || (traffic != Traffic.FOREGROUND && isWanted());
    serveIn(alone ? queue : writeQueue, traffic, fileId, offset, bytes, request);
  }

  /** Books an access that takes no turn, and returns its end. */
  long book(Traffic traffic, long fileId, long offset, long bytes) {
    Budget.Booking booking = budget.bookAccess(traffic, fileId, offset, bytes, System.nanoTime());
    if (traffic == Traffic.FOREGROUND && booking.nanos() > 0) {
      turns.noteDemand(booking.end(), booking.nanos());
      turns.measure(bytes, booking.nanos());
    }
    return booking.end();
  }

  /** Whether a test budget makes the page cache as slow as the disk. */
  boolean isLimited() {
    return budget.isLimited();
  }

  boolean isWanted() {
    return turns.isWanted(System.nanoTime());
  }

  long bytesIn(long nanos) {
    return turns.bytesIn(nanos);
  }

  /**
   * On a very slow disk few requests end. One that still runs shows how quick it can be at most.
   */
  long takeSpeed() {
    long finished = turns.takeSpeed();
    long now = System.nanoTime();
    return finished > 0
        ? finished
        : running.stream()
            .filter(turn -> now - turn.startNanos >= LONG_TURN_NANOS)
            .mapToLong(turn -> (long) (1e9 * turn.bytes / (now - turn.startNanos)))
            .sum();
  }

  long bytes() {
    return budget.bytes();
  }

  boolean mayCache(long bytes) {
    return allowance.admits(bytes, System.nanoTime()) || bytes < SHORT_BYTES;
  }

  private void serveIn(
      DiskQueue lane, Traffic traffic, long fileId, long offset, long bytes, FileWork request)
      throws IOException {
    boolean queued = traffic != Traffic.FOREGROUND || bytes >= SHORT_BYTES;
    long lease = queued ? lane.enter(traffic, bytes) : DiskTurns.FREE;
    long nanos = 0;
    long start = System.nanoTime();
    Turn turn = new Turn(bytes, start);
    try {
      if (turns.isLarge(bytes)) {
        running.add(turn);
      }
      request.run();
      nanos = System.nanoTime() - start;
      nanos = Math.max(nanos, charge(traffic, fileId, offset, bytes, start));
    } finally {
      running.remove(turn);
      if (queued) {
        lane.leave(lease, traffic, bytes, nanos);
      } else {
        turns.noteDemand(System.nanoTime(), nanos);
        turns.measure(bytes, nanos);
      }
    }
  }

  /** Waits for the budget, from the request's start on, and returns what that cost. */
  private long charge(Traffic traffic, long fileId, long offset, long bytes, long start) {
    long nanos = 0;
    long previousEnd = start;
    for (long done = 0;
        done < bytes && !Thread.currentThread().isInterrupted();
        done += PIECE_BYTES) {
      long piece = Math.min(PIECE_BYTES, bytes - done);
      long now = done == 0 ? start : System.nanoTime();
      Budget.Booking booking = budget.bookAccess(traffic, fileId, offset + done, piece, now);
      Throttle.awaitTime(previousEnd);
      previousEnd = booking.end();
      nanos += booking.nanos();
    }
    Throttle.awaitTime(previousEnd);
    return nanos;
  }

  private static ByteBuffer next(ByteBuffer memory, int bytes) {
    ByteBuffer part = memory.slice(memory.position(), bytes);
    memory.position(memory.position() + bytes);
    return part;
  }
}
