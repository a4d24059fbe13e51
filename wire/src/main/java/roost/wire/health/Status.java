package roost.wire.health;

/** Whether a worker's reports get through to this leader. */
public enum Status {
  /** It has not reported yet, and has had little time to. */
  AWAITED,
  LIVE,
  SILENT
}
