package roost.shuffle.home;

import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.shuffle.files.ShuffleFile;
import roost.shuffle.memory.MemoryPool;
import roost.shuffle.memory.Use;
import roost.shuffle.records.SectionWriter;

/**
 * The thread that turns the arrivals at a worker's homes into runs when memory gets short.
 * Thread-safe. See journal/shuffle-at-homes.md.
 */
public final class RunWriter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RunWriter.class);
  private static final long RETRY_MILLIS = 2000;
  private static final Duration PATIENCE_FOR_A_RUN = Duration.ofMinutes(1);
  private static final double REQUEST_SHARE = 3 / 64.0;

  final MergeMemory merges;

  private final MemoryPool pool;
  private final Semaphore calls = new Semaphore(0);
  private final Set<Lot> lots = new LinkedHashSet<>();
  private final SequencedSet<Lot> due = new LinkedHashSet<>();
  private @Nullable Lot writing;
  private boolean failed;
  private volatile boolean closed;

  public RunWriter(MemoryPool pool, int slots) {
    this.pool = pool;
    merges = new MergeMemory(pool, slots);
    pool.whenShort(calls::release);
    Thread.ofPlatform().daemon().name("shuffle-runs").start(this::writeRuns);
  }

  public MemoryPool pool() {
    return pool;
  }

  int requestBytes() {
    return Math.clamp(
        pool.share(REQUEST_SHARE), SectionWriter.BLOCK_BYTES, ShuffleFile.REQUEST_BYTES);
  }

  synchronized void arrivedAt(Lot lot) {
    if (lots.add(lot)) {
      calls.release();
    }
  }

  /** Some lot's arrivals have been written or discarded. */
  synchronized void arrivalsLeft() {
    lots.removeIf(lot -> lot.arrivedBytes() == 0);
    failed &= hasEnoughForARun();
  }

  /** Whether nothing more can arrive, for any job, since no run can be written. */
  synchronized boolean isBlocked() {
    return failed && hasEnoughForARun() && pool.tryLease(Use.ARRIVALS, 0) == null;
  }

  /** Writes a whole lot's last run now, if its reducers would otherwise wait for that. */
  synchronized void writeLastRun(Lot lot) {
    if (lot.arrivedBytes() > pool.reserve(Use.ARRIVALS)) {
      due.add(lot);
      calls.release();
    }
  }

  /** Waits for a run of the lot that is due or under way, if one can be written. */
  synchronized void awaitRun(Lot lot) throws InterruptedException {
    long deadline = System.nanoTime() + PATIENCE_FOR_A_RUN.toNanos();
    while ((due.contains(lot) || lot.equals(writing))
        && !failed
        && deadline - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadline - System.nanoTime());
    }
  }

  private boolean hasEnoughForARun() {
    return lots.stream().mapToLong(Lot::arrivedBytes).sum() > pool.reserve(Use.ARRIVALS);
  }

  private void writeRuns() {
    try {
      for (; !closed; calls.drainPermits()) {
        Lot lot = takeNext();
        if (lot == null) {
          calls.acquire();
        } else {
          write(lot);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** A lot that is due, or else the fullest if memory is short. */
  private synchronized @Nullable Lot takeNext() {
    if (!due.isEmpty()) {
      writing = due.removeFirst();
    } else if (pool.isShort() && hasEnoughForARun()) {
      writing = lots.stream().max(Comparator.comparingLong(Lot::arrivedBytes)).orElseThrow();
    }
    return writing;
  }

  private void write(Lot lot) throws InterruptedException {

    try {
      lot.flush();
      ended(false);
      Compaction.limitRunsSoon(lot);
    } catch (IOException | RuntimeException e) {
      LOG.warn("Cannot write a sorted run: {}", e.toString());
      ended(true);
      Thread.sleep(RETRY_MILLIS);
    }
  }

  private synchronized void ended(boolean inFailure) {
    writing = null;
    failed = inFailure;
    notifyAll();
  }

  @Override
  public void close() {
    closed = true;
    calls.release();
  }
}
