package roost.scheduler.space;

import roost.wire.SpaceUses;

/**
 * Says when a job's homes should drop all and pull it again. They pull while maps run, so their
 * runs also hold the records of every attempt that failed, and each refused try adds more.
 *
 * <p>It takes a reason to hope each time, or a map that fits nowhere would be tried for ever.
 */
public final class Litter {
  /** Less than one part in so many of the job's room is not worth pulling all again. */
  private static final int LEAST_SHARE = 20;

  private static final double GROWTH = 1.15;

  private final Ledgers ledgers;
  private final long run;
  private long leastReach = Long.MAX_VALUE;
  private long grownReach;
  private long clearedBytes;
  private boolean hopeful;

  public Litter(Ledgers ledgers, long run) {
    this.ledgers = ledgers;
    this.run = run;
  }

  public void gotFurther() {
    hopeful = true;
  }

  /**
   * Call it at each refusal. Returns whether others have left the job more room than it has had.
   */
  public boolean noteReach() {
    long reach = reach();
    boolean grew = reach > GROWTH * Math.max(leastReach, grownReach);
    grownReach = grew ? reach : grownReach;
    leastReach = Math.min(leastReach, reach);
    hopeful |= grew;
    return grew;
  }

  /**
   * If this returns true, the caller must have the homes emptied.
   *
   * @param wastedBytes what all attempts have shuffled whose output doesn't count
   * @param expectedBytes as in {@link FullHomes#plan}
   */
  public boolean takeTurnToClear(long wastedBytes, long expectedBytes) {
    long reach = reach();
    if (!hopeful
        || wastedBytes - clearedBytes <= reach / LEAST_SHARE
        || 2 * expectedBytes > reach) {
      return false;
    }
    hopeful = false;
    clearedBytes = wastedBytes;
    return true;
  }

  /** The room that the job has, with what it has taken of it. */
  private long reach() {
    return ledgers.roomBytes() + SpaceUses.total(ledgers.useOf(run));
  }
}
