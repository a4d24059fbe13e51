package roost.scan.rows;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import roost.api.JobHeap;
import roost.api.TaskContext;

/**
 * The contigs whose models a machine holds. Fitting them again costs less than reading them from a
 * disk for every block. So when the heap is full, a new contig takes the place of one that no
 * reducer is on, or waits for that. See journal/resident-models.md. Thread-safe.
 *
 * @param <M> one contig's models
 */
final class Residents<M extends Residents.Sized> {
  private static final long PROGRESS_MILLIS = 1000;

  /**
   * Reducers that leave the cores idle for so long wait for something themselves, which may be the
   * stream of one that waits here. That one then goes on, with its models in files.
   */
  static final Duration STALLED = Duration.ofSeconds(20);

  /** A contig comes in if no more than this share of its models would lie in files. */
  private static final double MOST_IN_FILES = 0.125;

  /**
   * Of the heap that no job has reserved. The rest is for buffers, and for jobs that come later.
   */
  private static final double SHARE_OF_FREE = 0.6;

  /** What a contig needs to know of the machine's cores. */
  interface Users<M> {
    /** For how long none has worked. */
    Duration idleTime();

    /** Drops their references to models that leave. */
    void forget(M models);
  }

  /** Knows its size. */
  interface Sized {
    /** On the heap and in files. */
    long bytes();
  }

  /** Makes a contig's models. */
  @FunctionalInterface
  interface Fitter<M> {
    M fit(int line, long heapBytes, TaskContext context) throws IOException;
  }

  /** Keeps a contig's models here. A reducer may hold only one, or it could wait for itself. */
  final class Lease implements AutoCloseable {
    private final Resident resident;
    private final M models;

    private Lease(Resident resident, M models) {
      this.resident = resident;
      this.models = models;
      if (resident.leases++ == 0) {
        heap.hold(resident.onHeap);
      }
    }

    M models() {
      return models;
    }

    /** The reducers that are on its contig now. */
    int holders() {
      synchronized (Residents.this) {
        return resident.leases;
      }
    }

    /** Call it once. */
    @Override
    public void close() {
      synchronized (Residents.this) {
        if (--resident.leases == 0) {
          heap.hold(-resident.onHeap);
        }
        Residents.this.notifyAll();
      }
    }
  }

  private final class Resident {
    /** Without a lease they also give way to other jobs. */
    final SoftReference<M> models;

    final long bytes;
    final long onHeap;
    int leases;

    Resident(M fitted, long room) {
      models = new SoftReference<>(fitted);
      bytes = fitted.bytes();
      onHeap = Math.min(bytes, room);
    }
  }

  private final long heapBytes;
  private final long expectedBytes;
  private final JobHeap heap;
  private final Fitter<M> fitter;
  private final Users<M> users;

  /** The one that was asked for longest ago comes first. */
  private final Map<Integer, Resident> byLine = new LinkedHashMap<>(16, 0.75f, true);

  private boolean fitting;

  /**
   * @param heapBytes the most for all contigs
   * @param expectedBytes what one is taken to need while it is fitted
   */
  Residents(long heapBytes, long expectedBytes, JobHeap heap, Fitter<M> fitter, Users<M> users) {
    this.heapBytes = heapBytes;
    this.expectedBytes = expectedBytes;
    this.heap = heap;
    this.fitter = fitter;
    this.users = users;
  }

  Lease lease(int line, TaskContext context) throws IOException {
    long room;
    synchronized (this) {
      while (true) {
        Lease known = leaseIfHere(line);
        if (known != null) {
          return known;
        }
        if (!fitting && (makeRoom() || users.idleTime().compareTo(STALLED) >= 0)) {
          break;
        }
        await(context);
      }
      fitting = true;
      room = Math.max(0, free());
      heap.hold(Math.min(room, expectedBytes));
    }
    try {
      return admit(line, fitter.fit(line, room, context), room);
    } finally {
      synchronized (this) {
        heap.hold(-Math.min(room, expectedBytes));
        fitting = false;
        notifyAll();
      }
    }
  }

  private @Nullable Lease leaseIfHere(int line) {
    Resident resident = byLine.get(line);
    M models = resident == null ? null : resident.models.get();
    if (resident == null || models == null) {
      return null;
    }
    if (resident.leases == 0 && resident.onHeap > heap.free()) {
      // Another job has been promised their room.
      byLine.remove(line);
      users.forget(models);
      return null;
    }
    return new Lease(resident, models);
  }

  private synchronized Lease admit(int line, M models, long room) {
    Resident resident = new Resident(models, room);
    byLine.put(line, resident);
    return new Lease(resident, models);
  }

  /** Returns whether there is enough, or as much as there can be. */
  private boolean makeRoom() {
    byLine.values().removeIf(resident -> resident.models.refersTo(null));
    long usual = byLine.values().stream().mapToLong(resident -> resident.bytes).max().orElse(0);
    double needed = (1 - MOST_IN_FILES) * usual;
    for (Iterator<Resident> all = byLine.values().iterator(); all.hasNext() && free() < needed; ) {
      Resident resident = all.next();
      M models = resident.models.get();
      if (resident.leases == 0) {
        all.remove();
        if (models != null) {
          users.forget(models);
        }
      }
    }
    return free() >= needed || byLine.isEmpty();
  }

  private long free() {
    long leased =
        byLine.values().stream().mapToLong(each -> each.leases > 0 ? each.onHeap : 0).sum();
    long most = Math.min(heapBytes, (long) (SHARE_OF_FREE * (heap.free() + leased)));
    return most - byLine.values().stream().mapToLong(resident -> resident.bytes).sum();
  }

  @SuppressWarnings("WaitNotInLoop") // Its caller has the loop.
  private void await(TaskContext context) throws InterruptedIOException {
    try {
      wait(PROGRESS_MILLIS);
    } catch (InterruptedException _) {
      throw new InterruptedIOException("Interrupted while it waited for its contig's models");
    }
    context.progress(); // Whoever it waits for is computing.
  }
}
