package roost.meta.liveness;

import java.time.Duration;
import roost.meta.blocks.Drains;
import roost.meta.blocks.Topology;
import roost.meta.stored.GroupRecord;
import roost.wire.health.Status;
import roost.wire.proto.Upkeep;
import roost.wire.proto.WorkerInfo;

/** Finds the groups that have no blocks, and the silent workers that are in no group. */
public final class Forgetting {
  /** An hour by default, so that a death stays in sight after its repair. A drained one waits 1. */
  public static final int DELAYS_FOR_THE_DEAD = 30;

  private static final int MOST_GROUPS_PER_ENTRY = 2000;

  private Forgetting() {}

  public static void plan(
      Topology topology,
      Roster roster,
      Departures departures,
      Duration repairDelay,
      int format,
      Upkeep.Builder upkeep) {
    topology.groups(Topology.Attention.EMPTY).stream()
        .limit(MOST_GROUPS_PER_ENTRY)
        .map(GroupRecord::getId)
        .forEach(upkeep::addForgetGroups);
    for (WorkerInfo worker : topology.workers()) {
      String name = worker.getName();
      // Read first, so that a restart in between voids the order.
      long incarnation = roster.incarnation(name);
      if (!staysOnRecord(worker, format)
          && isGone(worker, topology, roster, departures, repairDelay, format)) {
        upkeep.putForgetWorkers(name, incarnation).setKeepMounts(true);
      }
    }
  }

  /** Whether forgetting the worker would end its drain. */
  private static boolean staysOnRecord(WorkerInfo worker, int format) {
    return worker.getDraining() && format < Drains.LASTING_SINCE_FORMAT;
  }

  /** Whether nothing needs a worker, and it has been silent for long enough to leave the list. */
  public static boolean isGone(
      WorkerInfo worker,
      Topology topology,
      Roster roster,
      Departures departures,
      Duration repairDelay,
      int format) {
    String name = worker.getName();
    int delays = worker.getDraining() ? 1 : DELAYS_FOR_THE_DEAD;
    // Or each new leader would list it for another delay.
    boolean mayHaveLeftBefore = staysOnRecord(worker, format) && !roster.hasReported(name);
    return roster.status(name) == Status.SILENT
        && (mayHaveLeftBefore || roster.quietMillis(name) >= delays * repairDelay.toMillis())
        && topology.groupsOf(name).isEmpty()
        && departures.whyNeeded(name).isEmpty();
  }
}
