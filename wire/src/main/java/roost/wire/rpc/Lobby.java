package roost.wire.rpc;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/**
 * The connections that have shown no credential yet. A seat costs little. When all are taken the
 * oldest goes, so silent strangers can't keep a real caller out. A key exchange costs both ends
 * much, so it has a desk, which only its own silence can lose. Thread-safe.
 */
final class Lobby {
  static final int SEATS = 4096;
  static final int DESKS = 512;
  private static final Duration LONGEST_STAY = Duration.ofSeconds(30);
  private static final Duration LONGEST_SILENCE_AT_A_DESK = Duration.ofSeconds(5);

  private record Waiter(Link link, Semaphore called) {}

  private final Set<Link> seated = new LinkedHashSet<>();
  private final Set<Link> atDesks = new LinkedHashSet<>();

  /** The latest first, for the {@link Turnstile}'s reason. They keep their seats. */
  private final Deque<Waiter> line = new ArrayDeque<>();

  private final Watchdog.Watched watched = unused -> look();

  synchronized void enter(Link link) {
    link.limit(LONGEST_STAY);
    seated.add(link);
    if (seated.size() > SEATS) {
      Link oldest = seated.iterator().next();
      seated.remove(oldest);
      oldest.close();
    }
  }

  void awaitDesk(Link link) throws RoostException {
    join(link).acquireUninterruptibly();
    if (!link.isOpen()) {
      throw new RoostException(ErrorCode.CONNECTION_LOST, link.peer() + " got no turn in time");
    }
  }

  synchronized void leave(Link link) {
    link.liftLimit();
    seated.remove(link);
    if (atDesks.remove(link)) {
      moveUp();
    }
  }

  private synchronized Semaphore join(Link link) {
    Waiter waiter = new Waiter(link, new Semaphore(0));
    line.push(waiter);
    moveUp();
    if (!line.isEmpty()) {
      Watchdog.watch(watched);
    }
    return waiter.called;
  }

  private void moveUp() {
    while (!line.isEmpty() && atDesks.size() < DESKS) {
      Waiter next = line.pop();
      seated.remove(next.link);
      atDesks.add(next.link);
      next.called.release();
    }
  }

  private synchronized void look() {
    line.removeIf(Lobby::dismissIfClosed);
    Iterator<Link> desks = atDesks.iterator();
    for (int wanted = line.size(); wanted > 0 && desks.hasNext(); ) {
      Link link = desks.next();
      if (link.waitForBytes().compareTo(LONGEST_SILENCE_AT_A_DESK) > 0) {
        link.close();
        desks.remove();
        wanted--;
      }
    }
    moveUp();
    if (line.isEmpty()) {
      Watchdog.forget(watched);
    }
  }

  private static boolean dismissIfClosed(Waiter waiter) {
    boolean closed = !waiter.link.isOpen();
    if (closed) {
      waiter.called.release();
    }
    return closed;
  }
}
