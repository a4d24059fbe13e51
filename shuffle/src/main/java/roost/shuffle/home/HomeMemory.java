package roost.shuffle.home;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.shuffle.files.ShuffleFile;
import roost.shuffle.records.SectionWriter;
import roost.shuffle.records.Slice;
import roost.wire.Monitors;
import roost.wire.Priorities;

/**
 * The memory for what has arrived at a worker's homes and for their merges, and the thread that
 * turns arrivals into runs when it gets short. Thread-safe. See journal/shuffle-at-homes.md.
 */
public final class HomeMemory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HomeMemory.class);

  /** Longer runs mean fewer seeks in the merge. The rest takes what comes while one is written. */
  private static final double FLUSH_AT = 0.72;

  private static final double MERGES_SHARE = 0.7;

  /** On top of that, for reducers on other workers while this one's own are all reading. */
  private static final double LATE_MERGES_SHARE = 0.2;

  /** And this, so that a small job needn't wait for a large one's reducers. */
  private static final double SMALL_MERGES_SHARE = 0.1;

  /** Arrivals may always take this much, so that no job's reducers can stop another's shuffle. */
  private static final double LEAST_SHARE = 0.125;

  private static final long RETRY_MILLIS = 2000;

  /** Less than this at a time is bounded by the number of pulls or slots, and never waits. */
  static final int LARGE_BYTES = 4 << 20;

  /** A merge must hold two of the longest records, however small the memory is. */
  private static final long LEAST_FOR_LARGE_BUFFERS =
      2L * (Slice.MOST_RECORD_BYTES + SectionWriter.BLOCK_BYTES);

  /** Memory that is held until this is closed. */
  public interface Lease extends AutoCloseable {
    @Override
    void close();
  }

  /** What a reducer's merge holds, and the rank of its job. */
  record Share(long bytes, int rank) {}

  private final long capacity;
  private final int slots;
  private final Set<Lot> lots = new LinkedHashSet<>();
  private final SequencedSet<Lot> due = new LinkedHashSet<>();
  private final List<Share> readers = new ArrayList<>();
  private long held;
  private long merging;
  private long largeBuffers;

  /** Of large batches that are on their way in, and that wait to be. */
  private long incoming;

  private long awaited;
  private boolean flushFailed;
  private boolean closed;

  public HomeMemory(long capacity, int slots) {
    this.capacity = capacity;
    this.slots = slots;
    Thread.ofPlatform().daemon().name("shuffle-runs").start(this::writeRuns);
  }

  /** What one merge may take, so that every slot can have one. */
  long mergeShare() {
    return (long) (capacity * MERGES_SHARE) / slots;
  }

  int writeRequestBytes() {
    return Math.clamp(capacity / 16, SectionWriter.BLOCK_BYTES, ShuffleFile.REQUEST_BYTES);
  }

  /** How much one pull may bring. */
  public int pullBytes() {
    return Math.clamp(capacity / 64, 64 << 10, 4 << 20);
  }

  synchronized void arrived(Lot lot, long bytes) {
    lots.add(lot);
    held += bytes;
    if (pressed()) {
      notifyAll();
    }
  }

  synchronized void freed(long bytes) {
    held -= bytes;
    lots.removeIf(lot -> lot.arrivedBytes() == 0);
    flushFailed &= worthFlushing();
    notifyAll();
  }

  /** A home asks for more only when this returns true, which is its credit. */
  synchronized boolean awaitRoom(Duration patience) throws InterruptedException {
    return Monitors.await(this, () -> !isFull(), patience);
  }

  /** Lets a run that is due be written before a reader holds its batches, if one can be. */
  synchronized void awaitRuns() throws InterruptedException {
    Monitors.await(this, () -> !isFull() || flushFailed, Duration.ofMinutes(1));
  }

  /** Whether nothing more can arrive, for any job, since no run can be written. */
  synchronized boolean isBlocked() {
    return flushFailed && (isFull() || (awaited > 0 && worthFlushing()));
  }

  private boolean isFull() {
    return used() > capacity && worthFlushing();
  }

  private long used() {
    return held + merging + largeBuffers + incoming;
  }

  /** Waits for room for a batch of this weight, and is null if none comes. One is always let in. */
  synchronized @Nullable Lease admit(long bytes, Duration patience) throws InterruptedException {
    if (bytes <= LARGE_BYTES) {
      return () -> {};
    }
    awaited += bytes;
    notifyAll();
    try {
      if (!Monitors.await(
          this,
          () -> used() + bytes <= capacity || (incoming == 0 && !worthFlushing()),
          patience)) {
        return null;
      }
    } finally {
      awaited -= bytes;
    }
    incoming += bytes;
    return () -> release(bytes, 0);
  }

  /** For all that must hold long records or batches whole: merges, purges and mirrors. */
  long largeBufferCapacity() {
    return Math.max(LEAST_FOR_LARGE_BUFFERS, capacity / 3);
  }

  /** Waits for a share of that. Its holder must wait for no other share. */
  public synchronized Lease leaseLargeBuffers(long bytes) throws InterruptedIOException {
    if (bytes <= LARGE_BYTES) {
      return () -> {};
    }
    try {
      while (largeBuffers > 0 && largeBuffers + bytes > largeBufferCapacity()) {
        wait();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("The worker is stopping");
    }
    largeBuffers += bytes;
    notifyAll();
    return () -> release(0, bytes);
  }

  private synchronized void release(long incomingBytes, long bufferBytes) {
    incoming -= incomingBytes;
    largeBuffers -= bufferBytes;
    notifyAll();
  }

  /**
   * Waits until other reducers' merges leave room. One that outranks them all doesn't wait, since
   * they end only as fast as their reducers read.
   */
  synchronized Share awaitMerge(long wanted) throws InterruptedException {
    int rank = Priorities.rank(Priorities.ofThisThread());
    long late = Math.min(wanted, (long) (capacity * LATE_MERGES_SHARE) / Math.ceilDiv(slots, 2));
    double share =
        MERGES_SHARE + LATE_MERGES_SHARE + (wanted <= mergeShare() / 4 ? SMALL_MERGES_SHARE : 0);
    while (merging > 0 && merging + late > capacity * share && !outranksReaders(rank)) {
      wait();
    }
    long bytes =
        merging == 0
            ? wanted
            : Math.clamp(
                (long) (capacity * (MERGES_SHARE + LATE_MERGES_SHARE)) - merging, late, wanted);
    beginMerge(bytes);
    readers.add(new Share(bytes, rank));
    return readers.getLast();
  }

  private boolean outranksReaders(int rank) {
    return !readers.isEmpty() && readers.stream().allMatch(other -> other.rank() < rank);
  }

  /** Writes a whole lot's last run now, if its reducers would otherwise wait for that. */
  synchronized void expectMerges(Lot lot) {
    if (lot.arrivedBytes() > capacity * LEAST_SHARE) {
      due.add(lot);
      notifyAll();
    }
  }

  /** For a merge that others may be waiting for, which therefore can't wait for them. */
  synchronized void beginMerge(long bytes) {
    merging += bytes;
    notifyAll();
  }

  synchronized void endMerge(Share share) {
    readers.remove(share);
    endMerge(share.bytes());
  }

  synchronized void endMerge(long bytes) {
    merging -= bytes;
    notifyAll();
  }

  private boolean pressed() {
    return used() + awaited > capacity * FLUSH_AT && worthFlushing();
  }

  private boolean worthFlushing() {
    return lots.stream().mapToLong(Lot::arrivedBytes).sum() > capacity * LEAST_SHARE;
  }

  private void writeRuns() {
    try {
      for (Lot lot = awaitPressure(); lot != null; lot = awaitPressure()) {
        try {
          lot.flush();
          setFlushFailed(false);
          Compaction.limitRunsSoon(lot);
        } catch (IOException | RuntimeException e) {
          LOG.warn("Cannot write a sorted run: {}", e.toString());
          setFlushFailed(true);
          Thread.sleep(RETRY_MILLIS);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized void setFlushFailed(boolean failed) {
    flushFailed = failed;
    notifyAll();
  }

  /** Returns a lot that is due or the fullest, or null once closed. */
  private synchronized @Nullable Lot awaitPressure() throws InterruptedException {
    while (!closed) {
      if (!due.isEmpty()) {
        return due.removeFirst();
      }
      Lot fullest = lots.stream().max(Comparator.comparingLong(Lot::arrivedBytes)).orElse(null);
      if (fullest != null && pressed()) {
        return fullest;
      }
      wait();
    }
    return null;
  }

  @Override
  public synchronized void close() {
    closed = true;
    notifyAll();
  }
}
