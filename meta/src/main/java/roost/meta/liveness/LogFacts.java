package roost.meta.liveness;

import roost.consensus.View;
import roost.meta.cluster.Clusters;
import roost.meta.cluster.Formats;
import roost.meta.cluster.Trust;
import roost.meta.jobs.JobRecords;

/**
 * What the leader's decisions about storage need from the log, beside the topology.
 *
 * @param oldestJob the id of the oldest running job, or the greatest value
 * @param format the active one
 */
public record LogFacts(Trust trust, long oldestJob, int format) {
  public static LogFacts of(View view, Trust trust) {
    return new LogFacts(
        trust,
        new JobRecords(view).oldestRunning(),
        Formats.active(Clusters.read(view).getFormat()));
  }
}
