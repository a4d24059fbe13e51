package roost.consensus.raft;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** Tells whether a member has yet to reach an entry that was committed a while ago. Thread-safe. */
final class Arrears {
  private static final int NOTES_PER_PATIENCE = 16;

  private record Note(long committed, long nanos) {}

  private final long patienceNanos;
  private final Deque<Note> notYetDue = new ArrayDeque<>();
  private long due = -1;

  Arrears(Duration patience) {
    patienceNanos = patience.toNanos();
  }

  /** Asked again and again. An entry's time runs from the first call that names it. */
  synchronized boolean areOverdue(long reached, long committed, long nowNanos) {
    while (!notYetDue.isEmpty() && nowNanos - notYetDue.getFirst().nanos > patienceNanos) {
      due = notYetDue.removeFirst().committed;
    }
    if (notYetDue.isEmpty()
        || nowNanos - notYetDue.getLast().nanos > patienceNanos / NOTES_PER_PATIENCE) {
      notYetDue.addLast(new Note(committed, nowNanos));
    }
    // A recovery can take the commit index back.
    return reached < Math.min(due, committed);
  }
}
