package roost.scheduler;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells a session that a lossy link holds up from one whose worker is gone, by pinging the worker.
 * Thread-safe.
 */
final class QuietSessions {
  /** Several of a worker's signs of life. */
  private static final Duration PING_AFTER = Duration.ofMillis(700);

  private static final Duration JUST_ANSWERED = Duration.ofMillis(300);

  private record Contact(String address, long heardNanos) {}

  private final JobLedger ledger;
  private final Map<Long, Contact> contacts = new ConcurrentHashMap<>();

  QuietSessions(JobLedger ledger) {
    this.ledger = ledger;
  }

  void heard(long session, String address) {
    contacts.put(session, new Contact(address, System.nanoTime()));
  }

  /** A session that stays quiet ends by its connection's timeout. */
  void ended(long session) {
    contacts.remove(session);
  }

  /** The quiet sessions whose workers have just shown life. Call it at each tick. */
  List<Long> stillAlive() {
    long now = System.nanoTime();
    return contacts.entrySet().stream()
        .filter(session -> answers(session.getValue(), now))
        .map(Map.Entry::getKey)
        .toList();
  }

  private boolean answers(Contact contact, long now) {
    Duration quiet = Duration.ofNanos(now - contact.heardNanos);
    return quiet.compareTo(PING_AFTER) >= 0
        && ledger.silence(contact.address, quiet).compareTo(JUST_ANSWERED) < 0;
  }
}
