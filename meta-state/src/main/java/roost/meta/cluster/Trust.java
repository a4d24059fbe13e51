package roost.meta.cluster;

import roost.consensus.View;
import roost.meta.stored.ClusterRecord;
import roost.wire.proto.Relocate;
import roost.wire.proto.Upkeep;

/**
 * How far the metadata can be trusted to know what the workers hold. Metadata that is older than
 * their disks would call all newer bytes garbage.
 *
 * <pre>
 * NORMAL, STRAYS  -- no witness reports to a new leader ------ UNWITNESSED
 * UNWITNESSED     -- one does, and shows no loss ------------- as before
 * any             -- a restore ------------------------------- FROZEN
 * all but FROZEN  -- a recovery, or a worker knows of more --- SUSPECT
 * NORMAL          -- a missing block turns up after a resume - STRAYS
 * STRAYS          -- no block is missing any more ------------ NORMAL
 * STRAYS          -- resume --check -------------------------- SUSPECT
 * all but NORMAL  -- resume ---------------------------------- NORMAL
 * </pre>
 *
 * The states are in order, the most trusted first. This is the logged half. A leader's {@code
 * LossWatch} finds out which step is due.
 */
public enum Trust {
  NORMAL,

  /** A worker has a missing block of a group that it is not in. Its holders may only be late. */
  STRAYS,

  /** The only workers that would know of a loss of the last changes are all away. */
  UNWITNESSED,

  /** Changes may have been lost. New ones are taken. */
  SUSPECT,

  /** Restored from a backup. Files can be read, and only an admin can take them away. */
  FROZEN;

  public static final String WHY_FROZEN =
      "The metadata was restored from a backup, and nothing can change until an admin runs"
          + " `roost meta resume`";

  private static final String WHY_NOTHING_IS_DELETED =
      "The metadata was recovered, or has lost changes. The workers may hold lost files, so they"
          + " delete nothing until an admin runs `roost meta resume`";

  private static final String WHY_WITNESSES_ARE_AWAITED =
      "Three silent workers witnessed the metadata's last changes. Nothing is deleted until one of"
          + " them is back, or an admin runs `roost meta resume --anyway`";

  /**
   * As far as it is logged. No worker need know of what a recovery lost, so every one counts.
   *
   * @param recovery the mark of the log's last one, or 0
   */
  public static Trust of(View state, long recovery) {
    return of(Clusters.read(state), recovery);
  }

  public static Trust of(ClusterRecord cluster, long recovery) {
    if (cluster.getFrozen()) {
      return FROZEN;
    }
    if (cluster.getChangesLost() || isUnresumed(recovery, cluster)) {
      return SUSPECT;
    }
    if (cluster.getHeldForWitnesses()) {
      return UNWITNESSED;
    }
    return cluster.getHeldForStrays() ? STRAYS : NORMAL;
  }

  /** At any time, whether or not it has resumed since. */
  public static boolean mayHaveLostChanges(ClusterRecord cluster, long recovery) {
    return of(cluster, recovery) != NORMAL || cluster.getResumedIndex() > 0;
  }

  public static boolean isUnresumed(long recovery, ClusterRecord cluster) {
    return recovery != 0 && recovery != cluster.getResumedRecovery();
  }

  /** The log's index at the last resume, or 0. */
  public static long resumedIndex(View state) {
    return Clusters.read(state).getResumedIndex();
  }

  /**
   * The one rule for giving up bytes: whether workers may delete, drains end, silent workers be
   * forgotten, and removals be purged early.
   */
  public boolean mayDelete() {
    return this == NORMAL;
  }

  /** Why no space returns though changes are taken, or empty. */
  public String deletionObstacle() {
    return switch (this) {
      case NORMAL, FROZEN -> "";
      case UNWITNESSED -> WHY_WITNESSES_ARE_AWAITED;
      case STRAYS, SUSPECT -> WHY_NOTHING_IS_DELETED;
    };
  }

  public static ClusterRecord.Builder afterRedo(ClusterRecord cluster, long recovery) {
    return cluster.toBuilder().setChangesLost(true).setRedoneRecovery(recovery);
  }

  public static ClusterRecord.Builder afterUpkeep(ClusterRecord cluster, Upkeep upkeep) {
    ClusterRecord.Builder next = cluster.toBuilder();
    if (upkeep.getChangesLost()) {
      return next.setChangesLost(true);
    }
    if (upkeep.hasHeldForWitnesses()) {
      next.setHeldForWitnesses(upkeep.getHeldForWitnesses());
    }
    return upkeep.hasHeldForStrays() ? next.setHeldForStrays(upkeep.getHeldForStrays()) : next;
  }

  public static ClusterRecord.Builder afterRelocation(
      ClusterRecord cluster, Relocate relocate, long recovery) {
    ClusterRecord.Builder next = cluster.toBuilder().clearHeldForStrays();
    if (!relocate.getResume()) {
      // The admin has begun to find the blocks, and will end the hold.
      return cluster.getHeldForStrays() ? next.setChangesLost(true) : next;
    }
    next.clearFrozen().clearChangesLost().setResumedRecovery(recovery);
    next.clearWitnesses().clearHeldForWitnesses();
    // The entries of earlier releases have none.
    if (relocate.getBlockHorizon() > 0) {
      next.setResumedIndex(cluster.getLastIndex()).setResumedBlock(relocate.getBlockHorizon());
    }
    return next;
  }
}
