package roost.wire.rpc;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Semaphore;

/**
 * Lets a few threads at a time do a piece of work, the latest to come first. In a long queue the
 * earliest callers have given up, so serving in order would serve no one in time. Thread-safe.
 */
final class Turnstile {
  private final Deque<Semaphore> waiting = new ArrayDeque<>();
  private int free;

  Turnstile(int atOnce) {
    free = atOnce;
  }

  void pass(Runnable work) {
    enter().acquireUninterruptibly();
    try {
      work.run();
    } finally {
      leave();
    }
  }

  private synchronized Semaphore enter() {
    Semaphore turn = new Semaphore(0);
    if (free > 0) {
      free--;
      turn.release();
    } else {
      waiting.push(turn);
    }
    return turn;
  }

  private synchronized void leave() {
    if (waiting.isEmpty()) {
      free++;
    } else {
      waiting.pop().release();
    }
  }
}
