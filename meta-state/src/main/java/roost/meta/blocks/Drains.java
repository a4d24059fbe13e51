package roost.meta.blocks;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import roost.meta.stored.GroupRecord;
import roost.meta.stored.WorkerRecord;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.GroupStep;
import roost.wire.proto.SetDraining;
import roost.wire.proto.WorkerInfo;

/**
 * Applies an operator's order to drain workers, or to put them back in service. From the entry on,
 * a draining worker has no open block and joins a group only to give back its missing blocks.
 */
public final class Drains {
  /** From this format on, a drain outlasts the forgetting of its worker. */
  public static final int LASTING_SINCE_FORMAT = 6;

  private Drains() {}

  public static void apply(
      SetDraining order, Topology topology, Groups groups, long index, int format)
      throws RoostException {
    boolean draining = order.getDraining();
    for (String name : order.getWorkersList()) {
      WorkerRecord gone = departed(name, topology, format);
      WorkerRecord worker = gone != null ? gone : topology.require(name);
      if (worker.getInfo().getDraining() != draining) {
        groups.update(
            worker.toBuilder()
                .setInfo(worker.getInfo().toBuilder().setDraining(draining))
                .setDrainingSince(draining ? index : 0)
                .build());
        topology.groupsOf(name).forEach(group -> adjust(group, name, draining, groups));
      }
    }
    long machines = machinesLeft(order.getWorkersList(), topology, _ -> true);
    if (draining && machines < Frames.COPIES) {
      throw tooFew(order.getWorkersList(), machines, "Add workers first");
    }
  }

  /** The record with which a worker returns that was drained and then forgotten. */
  static @Nullable WorkerRecord departed(String name, Topology topology, int format) {
    WorkerRecord gone = format >= LASTING_SINCE_FORMAT ? topology.findForgotten(name) : null;
    return gone != null && gone.getInfo().getDraining()
        ? gone.toBuilder().clearForgotten().build()
        : null;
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

  /**
   * The leader's check, since the log doesn't know who is dead. Draining only dead or draining
   * workers takes nothing away.
   */
  public static void requireEnoughAlive(
      SetDraining order, Topology topology, Predicate<String> isAlive) throws RoostException {
    List<String> leaving = order.getWorkersList();
    long machines = machinesLeft(leaving, topology, isAlive);
    if (order.getDraining()
        && machines < Math.min(Frames.COPIES, machinesLeft(leaving, topology, _ -> true))
        && leaving.stream().filter(topology::isInService).anyMatch(isAlive)) {
      throw tooFew(leaving, machines, "Bring back the silent or hung workers, or add others");
    }
  }

  private static long machinesLeft(
      List<String> leaving, Topology topology, Predicate<String> isAlive) {
    return topology.workers().stream()
        .filter(worker -> !worker.getDraining() && !leaving.contains(worker.getName()))
        .filter(worker -> isAlive.test(worker.getName()))
        .map(WorkerInfo::getMachine)
        .distinct()
        .count();
  }

  private static RoostException tooFew(List<String> leaving, long machines, String advice) {
    return new RoostException(
        ErrorCode.UNAVAILABLE,
        "Cannot drain %s: data needs %d machines, and %d would stay. Nothing was changed. %s"
            .formatted(String.join(", ", leaving), Frames.COPIES, machines, advice));
  }
}
