package roost.scheduler.slots;

/** An attempt, as the slots see it. */
public interface Occupant {
  /** Its job's. */
  Entitlement entitlement();

  long elapsed(long now);

  /** Leaves out the time so far, which it spent in a queue. */
  void restartClock(long now);

  /** Whether it makes lost output again, for which others are waiting. */
  boolean isRerun();

  /** Whether an earlier attempt of its task was told to {@link #giveWay}. */
  boolean hasGivenWay();

  /** Stops it, at no cost in its task's tries. That removes it from its slots. */
  void giveWay();
}
