package roost.scheduler.slots;

/** The room on a worker that an attempt takes. Lanes never wait for one another. */
public enum Lane {
  /** One of the worker's slots, or the queue for them. */
  SLOT,
  /**
   * Beside the slots: for lost maps, and short tasks that another job's long ones would hold up.
   */
  EXPRESS,
  /** Beside the slots: for an attempt that has given up its slot, but goes on. */
  SPARED
}
