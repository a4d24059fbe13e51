package roost.wire.rpc;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Semaphore;

/**
 * Lets a few threads at a time do a piece of work, by rank, and the latest to come first. In a long
 * queue the earliest callers have given up, so serving in order would serve no one in time.
 * Thread-safe.
 */
final class Turnstile {
  private final Map<Rank, Deque<Semaphore>> waiting = new EnumMap<>(Rank.class);
  private int free;

  Turnstile(int atOnce) {
    free = atOnce;
  }

  void pass(Rank rank, Runnable work) {
    enter(rank).acquireUninterruptibly();
    try {
      work.run();
    } finally {
      leave();
    }
  }

  private synchronized Semaphore enter(Rank rank) {
    Semaphore turn = new Semaphore(0);
    if (free > 0) {
      free--;
      turn.release();
    } else {
      waiting.computeIfAbsent(rank, unused -> new ArrayDeque<>()).push(turn);
    }
    return turn;
  }

  private synchronized void leave() {
    for (Deque<Semaphore> line : waiting.values()) {
      if (!line.isEmpty()) {
        line.pop().release();
        return;
      }
    }
    free++;
  }
}
