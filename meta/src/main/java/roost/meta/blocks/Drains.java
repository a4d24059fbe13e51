package roost.meta.blocks;

import java.util.List;
import roost.meta.stored.GroupRecord;
import roost.meta.stored.WorkerRecord;
import roost.wire.RoostException;
import roost.wire.proto.Drain;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.GroupStep;
import roost.wire.proto.SetDraining;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerState;

/**
 * Applies an operator's order to drain workers, or to put them back in service. From the entry on,
 * a draining worker has no open block and joins no group, so what it holds can only shrink.
 */
public final class Drains {
  private Drains() {}

  public static void apply(SetDraining order, Topology topology, Groups groups, long index)
      throws RoostException {
    boolean draining = order.getDraining();
    for (String name : order.getWorkersList()) {
      WorkerRecord worker = topology.require(name);
      if (worker.getInfo().getDraining() != draining) {
        groups.update(
            worker.toBuilder()
                .setInfo(worker.getInfo().toBuilder().setDraining(draining))
                .setDrainingSince(draining ? index : 0)
                .build());
        topology.groupsOf(name).forEach(group -> adjust(group, name, draining, groups));
      }
    }
    if (draining) {
      requireEnoughLeft(order.getWorkersList(), topology);
    }
  }

  /**
   * A job that began before a drain may keep map output and reducers on the worker, so the drain is
   * not done until that job ends. Later jobs never use the worker. Nor is it done before a resume,
   * since the worker may hold copies that the log has lost track of.
   */
  public static WorkerList heldUpBy(long oldestJob, boolean frozen, WorkerList workers) {
    WorkerList.Builder list = workers.toBuilder();
    for (WorkerState.Builder state : list.getWorkersBuilderList()) {
      Drain drain = state.getDrain();
      if (!state.hasDrain() || drain.getGroupsLeft() > 0) {
        continue;
      }
      if (frozen || !workers.getDeletionObstacle().isEmpty()) {
        holdUp(state, "it may have the only copies of moved data. Run `roost meta resume`");
      } else if (drain.getDone()
          && oldestJob < drain.getSince()
          && !state.getWorker().getSilent()) {
        holdUp(state, "job " + oldestJob + " began before the drain, and may have work here");
      }
    }
    return list.build();
  }

  private static void holdUp(WorkerState.Builder worker, String blocker) {
    worker.getDrainBuilder().setDone(false).setBlocker(blocker);
  }

  private static void adjust(GroupRecord group, String worker, boolean draining, Groups groups) {
    if (draining) {
      group.getOpenList().forEach(groups::seal);
    }
    if (worker.equals(draining ? group.getJoining() : group.getRelieving())) {
      groups.step(
          GroupStep.newBuilder().setGroup(group.getId()).setEpoch(group.getEpoch()).build());
    }
  }

  private static void requireEnoughLeft(List<String> leaving, Topology topology)
      throws RoostException {
    long machines =
        topology.workers().stream()
            .filter(worker -> !worker.getDraining() && !leaving.contains(worker.getName()))
            .map(WorkerInfo::getMachine)
            .distinct()
            .count();
    if (machines < Groups.COPIES) {
      throw new RoostException(
          ErrorCode.UNAVAILABLE,
          """
          Cannot drain %s: data needs %d machines, and %d would stay. Nothing was changed. Add \
          workers first\
          """
              .formatted(String.join(", ", leaving), Groups.COPIES, machines));
    }
  }
}
