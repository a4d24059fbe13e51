package roost.wire.rpc;

import java.util.concurrent.atomic.AtomicInteger;
import roost.wire.Threads;

/**
 * Keeps busy connections from starving new ones. A carrier of virtual threads stays with one queue
 * until that is empty, and the queue of woken sockets may never be. A thread that yields moves to
 * another. See journal/bugs/busy-node-takes-no-connection.md.
 */
final class Starvation {
  /** Threads in those other queues. The carriers are the process's, and so is this. */
  private static final AtomicInteger WAITING = new AtomicInteger();

  private Starvation() {}

  static void startSoon(Runnable work) {
    WAITING.incrementAndGet();
    Threads.start(
        () -> {
          WAITING.decrementAndGet();
          work.run();
        });
  }

  /** Call it after a wait for a socket. */
  static void letOthersRun() {
    if (WAITING.get() > 0) {
      giveWay();
    }
  }

  /** A platform thread would only give its core away. */
  @SuppressWarnings("ThreadPriorityCheck") // No other call moves a thread to another queue.
  static void giveWay() {
    if (Threads.currentIsVirtual()) {
      WAITING.incrementAndGet();
      Thread.yield();
      WAITING.decrementAndGet();
    }
  }
}
