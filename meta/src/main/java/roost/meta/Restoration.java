package roost.meta;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import roost.consensus.Transaction;
import roost.consensus.View;
import roost.consensus.backup.Seed;
import roost.meta.blocks.Blocks;
import roost.meta.blocks.Groups;
import roost.meta.blocks.Relocation;
import roost.meta.blocks.Topology;
import roost.meta.jobs.JobRecords;
import roost.meta.jobs.Jobs;
import roost.meta.namespace.Actor;
import roost.meta.stored.ClusterRecord;
import roost.meta.tables.Table;
import roost.wire.RoostException;
import roost.wire.Versions;
import roost.wire.proto.Command;
import roost.wire.proto.EndJob;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobState;
import roost.wire.proto.Relocate;

/**
 * Going on from a backup. Restored metadata is older than the workers' disks, and would call all
 * newer bytes garbage. So the cluster is <em>frozen</em> until an admin resumes it: files can be
 * read but not changed, and workers delete nothing.
 *
 * <p>Metadata that has {@link IdGuard lost changes} is older than the disks too. It takes new
 * changes, but workers delete nothing until the same resume.
 */
public final class Restoration {
  public static final String WHY_FROZEN =
      "The metadata was restored from a backup, and nothing can change until an admin runs"
          + " `roost meta resume`";

  public static final String WHY_NOTHING_IS_DELETED =
      "The metadata was recovered, or has lost changes. The workers may hold lost files, so they"
          + " delete nothing until an admin runs `roost meta resume`";

  private Restoration() {}

  /** Fills the empty folder of one metadata node. */
  public static void restore(Path backup, Path nodeFolder, Collection<String> members)
      throws IOException {
    Seed.plant(backup, MetaNode.memberFolder(nodeFolder), members, Restoration::freeze);
  }

  public static boolean isFrozen(View state) {
    return MetaState.cluster(state).getFrozen();
  }

  /**
   * No worker need know of the last changes that a recovery lost, so every recovery counts.
   *
   * @param recovery the mark of the log's last one, or 0
   */
  public static boolean mayHaveLostChanges(View state, long recovery) {
    return mayHaveLostChanges(MetaState.cluster(state), recovery);
  }

  private static boolean mayHaveLostChanges(ClusterRecord cluster, long recovery) {
    return cluster.getChangesLost()
        || cluster.getHeldForStrays()
        || (recovery != 0 && recovery != cluster.getResumedRecovery());
  }

  /** Whether the workers must keep all that they have, since the log may not know what that is. */
  public static boolean awaitsResume(View state, long recovery) {
    return isFrozen(state) || mayHaveLostChanges(state, recovery);
  }

  /** The log's index at the last resume, or 0. */
  public static long resumedIndex(View state) {
    return MetaState.cluster(state).getResumedIndex();
  }

  /** Whether a resume is over, and none is due. A worker may have missed it. */
  public static boolean hasResumed(View state, long recovery) {
    return resumedIndex(state) > 0 && !awaitsResume(state, recovery);
  }

  /** Whether a missing block was found outside its group, and some block has been missing since. */
  public static boolean isHeldForStrays(View state) {
    return MetaState.cluster(state).getHeldForStrays();
  }

  /** Ends the jobs that were running: what their tasks had saved may have been freed since. */
  private static void freeze(long raftIndex, Transaction state) throws RoostException {
    ClusterRecord cluster = MetaState.cluster(state);
    if (cluster.getFormat() > Versions.format()) {
      throw new RoostException(
          ErrorCode.INVALID, "A newer Roost made this backup. Restore it with that one");
    }
    int format = Formats.active(cluster.getFormat());
    long index = raftIndex + cluster.getIndexOffset();
    Topology topology = Topology.load(state);
    Groups groups = new Groups(topology, index);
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
    cluster = cluster.toBuilder().setFormat(format).setFrozen(true).build();
    state.put(Table.CLUSTER.key(), cluster.toByteArray());
  }

  /** Refuses a command that doesn't suit the cluster's being frozen or not. */
  static void admit(Command command, ClusterRecord cluster) throws RoostException {
    if (command.hasRelocate()
        && !cluster.getFrozen()
        && !mayHaveLostChanges(cluster, command.getRecovery())) {
      throw new RoostException(
          ErrorCode.INVALID,
          "This cluster has resumed already, or was not restored and has lost no changes");
    }
    // What was withdrawn since the backup must be withdrawn again before the cluster goes on.
    boolean ofRights =
        command.hasShare()
            || command.hasChangeGroup()
            || command.hasWithdraw()
            || command.hasRecordAudit();
    if (cluster.getFrozen()
        && !(command.hasRelocate()
            || command.hasRegisterWorker()
            || command.hasUpkeep()
            || ofRights)) {
      throw new RoostException(ErrorCode.DENIED, WHY_FROZEN);
    }
  }

  /** The cluster once a command has succeeded. */
  static ClusterRecord after(Command command, ClusterRecord cluster) {
    if (command.hasRedoOpenWork()) {
      return cluster.toBuilder()
          .setChangesLost(true)
          .setRedoneRecovery(command.getRecovery())
          .build();
    }
    if (command.getUpkeep().getChangesLost()) {
      return cluster.toBuilder().setChangesLost(true).build();
    }
    if (command.getUpkeep().hasHeldForStrays()) {
      return cluster.toBuilder().setHeldForStrays(command.getUpkeep().getHeldForStrays()).build();
    }
    Relocate relocate = command.getRelocate();
    if (!relocate.getResume()) {
      // The admin has begun to find the blocks, and will end the hold.
      return command.hasRelocate() && cluster.getHeldForStrays()
          ? cluster.toBuilder().clearHeldForStrays().setChangesLost(true).build()
          : cluster;
    }
    ClusterRecord.Builder resumed =
        cluster.toBuilder()
            .clearFrozen()
            .clearChangesLost()
            .clearHeldForStrays()
            .setResumedRecovery(command.getRecovery());
    // The entries of earlier releases have none.
    if (relocate.getBlockHorizon() > 0) {
      resumed.setResumedIndex(cluster.getLastIndex()).setResumedBlock(relocate.getBlockHorizon());
    }
    return resumed.build();
  }
}
