package roost.shuffle.memory;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A worker's shuffle memory, for all its jobs. Thread-safe.
 *
 * <p>A lease is granted if it fits beside all others and the reserves of the {@link Use uses}
 * before its own. A use that holds no more than its reserve is granted one even if it doesn't fit,
 * which is how far the pool can be overdrawn. So a request needs only its own use's leases to end,
 * and those are granted in turn. Nobody who holds a lease may wait for another.
 */
public final class MemoryPool {
  /** The heap has this much beside the pool for each pull and merge, as they are few. */
  public static final int SPARE_BYTES = 4 << 20;

  /** This takes what arrives while a run is written. Less would stall pulls; more, shorten runs. */
  private static final double SHORT_BELOW = 0.21;

  /** Memory that is held until this is closed. */
  public final class Lease implements AutoCloseable {
    private final Use use;
    private long bytes;

    private Lease(Use use) {
      this.use = use;
    }

    public long bytes() {
      synchronized (MemoryPool.this) {
        return bytes;
      }
    }

    /** Adds bytes that are in the heap already, and so never waits. */
    public void grow(long more) {
      synchronized (MemoryPool.this) {
        bytes += more;
        held.merge(use, more, Long::sum);
        tellIfShort();
      }
    }

    /** Hands some of its bytes to a new lease. */
    public Lease split(long some, Use as) {
      synchronized (MemoryPool.this) {
        shrink(some);
        return grant(as, some);
      }
    }

    @Override
    public void close() {
      synchronized (MemoryPool.this) {
        shrink(bytes);
      }
    }

    private void shrink(long fewer) {
      if (fewer > 0) {
        bytes -= fewer;
        held.merge(use, -fewer, Long::sum);
        MemoryPool.this.notifyAll();
      }
    }
  }

  private record Request(Thread from, Use use, long bytes) {}

  private final long capacity;
  private final Map<Use, Long> held = new EnumMap<>(Use.class);
  private final List<Request> waiting = new ArrayList<>();
  private Runnable relief = () -> {};

  public MemoryPool(long capacity) {
    this.capacity = capacity;
  }

  public long share(double share) {
    return (long) (capacity * share);
  }

  /** What a use may hold at most, unless it is one lease. */
  public long limit(Use use) {
    return share(use.mostShare);
  }

  public long reserve(Use use) {
    return share(use.reservedShare);
  }

  public synchronized long held(Use use) {
    return held.getOrDefault(use, 0L);
  }

  /** A lease of nothing, to be grown. */
  public Lease empty(Use use) {
    return new Lease(use);
  }

  /** Null if it would have to wait. */
  public synchronized @Nullable Lease tryLease(Use use, long bytes) {
    return firstWaiting(use) == null && allows(use, bytes) ? grant(use, bytes) : null;
  }

  /** Null if no room comes in time. */
  public @Nullable Lease tryLease(Use use, long bytes, Duration patience)
      throws InterruptedException {
    return await(use, bytes, bytes, patience.toNanos());
  }

  /** Waits for the least, and takes as much of what is wanted as there is room for. */
  public Lease lease(Use use, long least, long wanted) throws InterruptedIOException {
    try {
      return Objects.requireNonNull(await(use, least, wanted, Long.MAX_VALUE));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("The worker is stopping");
    }
  }

  /** For work that holds whole batches. It waits only if they are more than the heap can spare. */
  public Lease leaseForBatches(long bytes) throws InterruptedIOException {
    return bytes <= SPARE_BYTES ? empty(Use.LONG_RECORDS) : lease(Use.LONG_RECORDS, bytes, bytes);
  }

  /** Whether arrivals should make room. */
  public synchronized boolean isShort() {
    long room = room(Use.ARRIVALS);
    for (Request request : waiting) {
      room -= request.bytes;
    }
    return room < share(SHORT_BELOW);
  }

  /** Says whom to tell of a shortage. It is called under the pool's lock, and must not wait. */
  public synchronized void whenShort(Runnable relief) {
    this.relief = relief;
  }

  private synchronized @Nullable Lease await(Use use, long least, long wanted, long patienceNanos)
      throws InterruptedException {
    long began = System.nanoTime();
    Request request = new Request(Thread.currentThread(), use, least);
    waiting.add(request);
    try {
      while (!request.equals(firstWaiting(use)) || !allows(use, least)) {
        tellIfShort();
        long left = patienceNanos - (System.nanoTime() - began);
        if (left <= 0) {
          return null;
        }
        TimeUnit.NANOSECONDS.timedWait(this, left);
      }
    } finally {
      waiting.remove(request);
      notifyAll();
    }
    return grant(use, Math.clamp(room(use), least, wanted));
  }

  private @Nullable Request firstWaiting(Use use) {
    return waiting.stream().filter(request -> request.use == use).findFirst().orElse(null);
  }

  private boolean allows(Use use, long bytes) {
    long has = held(use);
    return (has == 0 || has + bytes <= limit(use)) && (has <= reserve(use) || bytes <= room(use));
  }

  private long room(Use use) {
    long room = capacity;
    for (Use other : Use.values()) {
      room -= Math.max(held(other), other.compareTo(use) < 0 ? reserve(other) : 0);
    }
    return room;
  }

  private Lease grant(Use use, long bytes) {
    Lease lease = empty(use);
    lease.grow(bytes);
    return lease;
  }

  private void tellIfShort() {
    if (isShort()) {
      relief.run();
    }
  }
}
