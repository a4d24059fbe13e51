package roost.meta.liveness;

import roost.consensus.View;
import roost.meta.Restoration;
import roost.meta.jobs.JobRecords;

/**
 * What the leader's decisions about storage need from the log, beside the topology.
 *
 * @param awaitsResume whether the log may have lost track of what the workers hold
 * @param resumedIndex the log's index at the last resume, or 0
 * @param oldestJob the id of the oldest running job, or the greatest value
 */
public record LogFacts(boolean awaitsResume, long resumedIndex, long oldestJob) {
  /**
   * Reads them.
   *
   * @param recovery the mark of the log's last one, or 0
   * @param lossToLog whether a worker has shown a loss of changes that the view may not have yet
   */
  public static LogFacts of(View view, long recovery, boolean lossToLog) {
    return new LogFacts(
        lossToLog || Restoration.awaitsResume(view, recovery),
        Restoration.resumedIndex(view),
        new JobRecords(view).oldestRunning());
  }
}
