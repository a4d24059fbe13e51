package roost.meta.state;

import roost.consensus.Transaction;
import roost.meta.blocks.Blocks;
import roost.meta.blocks.Groups;
import roost.meta.blocks.MaintenanceRecords;
import roost.meta.blocks.Relocation;
import roost.meta.blocks.Topology;
import roost.meta.cluster.Clusters;
import roost.meta.cluster.Formats;
import roost.meta.jobs.JobRecords;
import roost.meta.jobs.Jobs;
import roost.meta.namespace.Actor;
import roost.meta.stored.ClusterRecord;
import roost.meta.tables.Table;
import roost.wire.RoostException;
import roost.wire.Versions;
import roost.wire.proto.EndJob;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobState;

/** Makes a backup the start of a new history, which is {@link Trust#FROZEN}. */
public final class Restoration {
  private Restoration() {}

  /** Ends the jobs that were running: what their tasks had saved may have been freed since. */
  public static void freeze(long raftIndex, Transaction state) throws RoostException {
    ClusterRecord cluster = Clusters.read(state);
    if (cluster.getFormat() > Versions.format()) {
      throw new RoostException(
          ErrorCode.INVALID, "A newer Roost made this backup. Restore it with that one");
    }
    int format = Formats.active(cluster.getFormat());
    long index = raftIndex + cluster.getIndexOffset();
    Topology topology = Topology.load(state);
    Groups groups = new Groups(topology, index);
    MaintenanceRecords.endAll(topology, groups);
    groups.publish();
    Blocks blocks = new Blocks(state, groups);
    Jobs jobs =
        new Jobs(state, 0, index, blocks, new Actor("", true, cluster.getStampMillis(), format));
    for (JobRecord job : new JobRecords(state).running()) {
      EndJob.Builder end = EndJob.newBuilder().setJob(job.getId()).setState(JobState.CANCELLED);
      end.getReportBuilder()
          .setError("The metadata was restored from a backup made while this job ran");
      jobs.end(end.build(), cluster.getStampMillis());
    }
    new Relocation(topology, groups).fenceWorkers();
    blocks.save();
    groups.save(state);
    cluster =
        cluster.toBuilder().setFormat(format).setFrozen(true).clearMemberMaintenance().build();
    state.put(Table.CLUSTER.key(), cluster.toByteArray());
  }
}
