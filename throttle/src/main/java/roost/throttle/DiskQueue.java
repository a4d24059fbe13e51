package roost.throttle;

import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import roost.wire.Priorities;
import roost.wire.proto.Traffic;

/**
 * One process's requests that wait for a disk, in the order that {@link DiskTurns} gives. A turn
 * passes within the process at once. Only the oldest request looks out for other processes.
 */
final class DiskQueue {
  /** Another process's turn may end at any time, and the disk idles until that is seen. */
  private static final long QUICK_LOOK_NANOS = 1_000_000;

  private static final long SLOW_LOOK_NANOS = 10_000_000;

  private final class Request {
    final Traffic traffic;
    final long bytes;
    final long arrival = System.nanoTime() - DiskTurns.headStartNanos(Priorities.ofThisThread());
    final Condition news = lock.newCondition();
    long lease = DiskTurns.FREE;

    Request(Traffic traffic, long bytes) {
      this.traffic = traffic;
      this.bytes = bytes;
    }
  }

  private final DiskTurns turns;
  private final Lock lock = new ReentrantLock();
  private final List<Request> waiting = new ArrayList<>();
  private int running;

  DiskQueue(DiskTurns turns) {
    this.turns = turns;
  }

  /** Waits for a turn, and returns the lease to {@link #leave} with. An interrupt stays set. */
  long enter(Traffic traffic, long bytes) throws InterruptedIOException {
    Request request = new Request(traffic, bytes);
    lock.lock();
    try {
      waiting.add(request);
      awaitTurn(request);
      return request.lease;
    } finally {
      waiting.remove(request);
      wakeOldest();
      lock.unlock();
    }
  }

  void leave(long lease, Traffic traffic, long bytes, long nanos) {
    lock.lock();
    try {
      running--;
      turns.finish(lease, traffic, bytes, nanos, System.nanoTime());
      dispatch();
      wakeOldest();
    } finally {
      lock.unlock();
    }
  }

  private void awaitTurn(Request request) throws InterruptedIOException {
    try {
      for (boolean ready = dispatch(); request.lease == DiskTurns.FREE; ready = dispatch()) {
        if (waiting.getFirst() == request) {
          long _ =
              request.news.awaitNanos(ready && running == 0 ? QUICK_LOOK_NANOS : SLOW_LOOK_NANOS);
        } else {
          wakeOldest();
          request.news.await();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      if (request.lease == DiskTurns.FREE) {
        throw new InterruptedIOException("Interrupted while waiting for a disk");
      }
    }
  }

  /** Gives the best request its turn, if it can be had. Returns whether any is ready for one. */
  private boolean dispatch() {
    long now = System.nanoTime();
    Request best = null;
    long bestRank = DiskTurns.NOT_YET;
    for (Request request : waiting) {
      long rank = turns.rank(request.traffic, request.bytes, request.arrival, now);
      if (rank < bestRank) {
        best = request;
        bestRank = rank;
      }
    }
    if (best == null) {
      return false;
    }
    best.lease = turns.tryTake(bestRank, best.bytes, now);
    if (best.lease != DiskTurns.FREE) {
      running++;
      waiting.remove(best);
      best.news.signal();
    }
    return true;
  }

  private void wakeOldest() {
    if (!waiting.isEmpty()) {
      waiting.getFirst().news.signal();
    }
  }
}
