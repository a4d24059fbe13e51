package roost.runner.attempt;

import java.io.InterruptedIOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import roost.api.JobHeap;

/**
 * The account of one runner's heap. A job's reservation counts only while one of its attempts runs.
 * At other times its shared values are loose: the collector may take them. Jobs that don't fit
 * together take turns, by priority and then by age. See journal/heap-account.md. Thread-safe.
 */
public final class SharedHeap {
  private static final long STATUS_MILLIS = 1000;

  /** A job with few attempts may still use all cores. */
  private static final int LEAST_SHARE_OF_SLOTS = 4;

  private static final Comparator<Tenant> FIRST_IN_TURN =
      Comparator.<Tenant>comparingInt(tenant -> -tenant.rank)
          .thenComparingLong(tenant -> tenant.job);

  /** Takes a hook away. */
  public interface Registration extends AutoCloseable {
    @Override
    void close();
  }

  /** One job. */
  public final class Tenant implements JobHeap {
    private final long job;
    private final int rank;
    private final Consumer<Boolean> pin;
    private final Set<Runnable> onWait = ConcurrentHashMap.newKeySet();
    private long reserved;
    private long held;
    private int users;
    private int waiters;

    private Tenant(long job, int rank, Consumer<Boolean> pin) {
      this.job = job;
      this.rank = rank;
      this.pin = pin;
    }

    /** For what an attempt must let go of if the job waits, since those ahead may need it. */
    public Registration onWait(Runnable letGo) {
      onWait.add(letGo);
      return () -> onWait.remove(letGo);
    }

    /**
     * Before an attempt's first use of a shared value. It must {@link #leave} unless this fails.
     */
    void enter(Progress progress) throws InterruptedIOException {
      awaitTurn(progress, 1);
    }

    /** For an attempt that has entered. */
    void reserve(long bytes, Progress progress) throws InterruptedIOException {
      synchronized (SharedHeap.this) {
        boolean grows = Math.min(bytes, capacity) > reserved;
        reserved = Math.min(bytes, capacity);
        SharedHeap.this.notifyAll();
        if (admitted.contains(this) && (!grows || fits())) {
          return;
        }
        withdraw();
      }
      awaitTurn(progress, 0);
    }

    void leave() {
      synchronized (SharedHeap.this) {
        if (--users == 0) {
          withdraw();
        }
      }
    }

    private void withdraw() {
      admitted.remove(this);
      pin.accept(reserved == 0);
      SharedHeap.this.notifyAll();
    }

    private void awaitTurn(Progress progress, int newUsers) throws InterruptedIOException {
      countWaiters(1);
      try {
        for (long millis = 0; !admit(newUsers, millis); millis = STATUS_MILLIS) {
          onWait.forEach(Runnable::run);
          progress.step();
          progress.status("Waiting for the memory that other jobs hold");
        }
      } catch (InterruptedException _) {
        throw new InterruptedIOException("Interrupted while it waited for memory");
      } finally {
        countWaiters(-1);
      }
    }

    private void countWaiters(int change) {
      synchronized (SharedHeap.this) {
        waiters += change;
        var _ = waiters == 0 ? waiting.remove(this) : waiting.add(this);
      }
    }

    @SuppressWarnings("WaitNotInLoop") // Its caller has the loop.
    private boolean admit(int newUsers, long patienceMillis) throws InterruptedException {
      synchronized (SharedHeap.this) {
        if (patienceMillis > 0 && !isDue(newUsers)) {
          SharedHeap.this.wait(patienceMillis);
        }
        if (!isDue(newUsers)) {
          return false;
        }
        users += newUsers;
        if (admitted.add(this)) {
          pin.accept(true);
          SharedHeap.this.notifyAll();
        }
        return true;
      }
    }

    /** New attempts hold back for an earlier job that waits, or it might never get its room. */
    private boolean isDue(int newUsers) {
      boolean isAdmitted = admitted.contains(this);
      if (reserved == 0 || (isAdmitted && newUsers == 0)) {
        return true;
      }
      return (isAdmitted || fits())
          && waiting.stream()
              .filter(other -> other.reserved > 0 && !admitted.contains(other))
              .noneMatch(other -> FIRST_IN_TURN.compare(other, this) < 0);
    }

    private boolean fits() {
      long others =
          admitted.stream().filter(other -> !other.equals(this)).mapToLong(Tenant::taken).sum();
      return others == 0 || others + taken() <= capacity;
    }

    private long taken() {
      return reserved + held;
    }

    private int weight() {
      return reserved == 0 ? 0 : Math.max(users, Math.ceilDiv(slots, LEAST_SHARE_OF_SLOTS));
    }

    @Override
    public long free() {
      synchronized (SharedHeap.this) {
        return Math.max(0, capacity - admitted.stream().mapToLong(Tenant::taken).sum());
      }
    }

    @Override
    public long spare() {
      synchronized (SharedHeap.this) {
        int all = admitted.stream().mapToInt(Tenant::weight).sum();
        return weight() >= all ? free() : free() / all * weight();
      }
    }

    @Override
    public void hold(long bytes) {
      synchronized (SharedHeap.this) {
        held += bytes;
        SharedHeap.this.notifyAll();
      }
    }
  }

  private final long capacity;
  private final int slots;
  private final Set<Tenant> admitted = new HashSet<>();
  private final Set<Tenant> waiting = new HashSet<>();

  SharedHeap(long capacity, int slots) {
    this.capacity = capacity;
    this.slots = slots;
  }

  /** A runner is started with as many processors as it has slots. */
  public static SharedHeap ofThisJvm() {
    Runtime jvm = Runtime.getRuntime();
    return new SharedHeap(JobHeap.capacityOf(jvm.maxMemory()), jvm.availableProcessors());
  }

  /** {@code pin} hears whether the job's shared values must stay. It may not wait. */
  Tenant newTenant(long job, int rank, Consumer<Boolean> pin) {
    return new Tenant(job, rank, pin);
  }
}
