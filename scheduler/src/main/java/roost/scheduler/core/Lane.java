package roost.scheduler.core;

/** The room on a worker that an attempt takes. Lanes never wait for one another. */
enum Lane {
  /** One of the worker's slots, or the queue for them. */
  SLOT,
  /** For lost maps, which the reducers in the slots may be waiting for. */
  RESCUE,
  /** For short tasks of jobs that would otherwise wait for another job's long ones. */
  EXPRESS
}
