package roost.scheduler.space;

import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.Set;

/** A running job, as the {@link Arbiter} sees it. */
public interface Tenant {
  long run();

  /** Higher for a higher priority. */
  int priority();

  Refusals refusals();

  Prospects prospects();

  Reservations reservations();

  /** All copies of what it has written to files, with those of running and refused attempts. */
  long storedBytes();

  /** The same without those of attempts that have ended in vain. */
  long usefulBytes();

  /**
   * All copies of its {@link StoppedOutput}, if its parts so far show that it would fit without
   * them. Otherwise 0.
   */
  long stoppedBytesInItsWay(long roomBytes);

  /** An estimate of what its unfinished parts will write, without the copies. */
  OptionalDouble outputToCome();

  /** The most that an attempt has written which now waits for room. Empty if none does. */
  OptionalLong waitingOutputBytes();

  /** How many of its tasks have ever been done. */
  int tasksDone();

  boolean hasAttempts();

  /** Whether it may yet find room by itself, though a part of it is stuck. */
  boolean helpsItself();

  /** The workers that are away or cut off, and may soon return to it with their room. */
  Set<String> awaitedWorkers();

  void askTheTrash(long heldBytes);

  /** Gives all its space back, and begins again once the other has ended. */
  void yieldTo(Tenant other);

  void failForSpace();
}
