package roost.wire.rpc;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The connections that have shown no credential yet. When it is full the oldest goes, so silent
 * strangers can't keep a real caller out. Thread-safe.
 */
final class Lobby {
  static final int SEATS = 1024;
  private static final Duration LONGEST_STAY = Duration.ofSeconds(30);

  private final Set<Link> waiting = new LinkedHashSet<>();

  synchronized void enter(Link link) {
    link.limit(LONGEST_STAY);
    waiting.add(link);
    if (waiting.size() > SEATS) {
      Link oldest = waiting.iterator().next();
      waiting.remove(oldest);
      oldest.close();
    }
  }

  synchronized void leave(Link link) {
    link.liftLimit();
    waiting.remove(link);
  }
}
