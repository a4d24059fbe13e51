package roost.wire.rpc;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The connections that have shown no credential yet. When it is full the oldest goes, so silent
 * strangers can't keep a real caller out. Thread-safe.
 */
final class Lobby {
  static final int SEATS = 1024;
  private static final Duration LONGEST_STAY = Duration.ofSeconds(30);

  private final SequencedSet<Link> waiting = new LinkedHashSet<>();

  synchronized void enter(Link link) {
    link.limit(LONGEST_STAY);
    waiting.add(link);
    if (waiting.size() > SEATS) {
      waiting.removeFirst().close();
    }
  }

  synchronized void leave(Link link) {
    link.liftLimit();
    waiting.remove(link);
  }
}
