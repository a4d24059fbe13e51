package roost.meta.blocks;

import java.time.Duration;
import roost.meta.stored.WorkerRecord;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.SetMaintenance;

/**
 * Records which workers are in maintenance, so that it outlasts a leader. The log has only the
 * length that was granted. Each leader counts it down on its own clock, and logs its end.
 */
public final class MaintenanceRecords {
  public static final int SINCE_FORMAT = 7;

  /** Data has only two copies meanwhile. A drain suits a longer absence. */
  private static final Duration LONGEST = Duration.ofDays(1);

  private MaintenanceRecords() {}

  public static void checkLimits(SetMaintenance order) throws RoostException {
    if (order.getMillis() < 0 || order.getMillis() > LONGEST.toMillis()) {
      throw new RoostException(
          ErrorCode.INVALID, "Maintenance lasts a day at most. For longer, use `roost drain`");
    }
  }

  public static void apply(SetMaintenance order, Topology topology, Groups groups, long index)
      throws RoostException {
    for (String name : order.getWorkersList()) {
      set(topology.require(name), order.getMillis() > 0 ? index : 0, order.getMillis(), groups);
    }
  }

  /** Ends the maintenance that began at {@code since}, and no later one. */
  public static void expire(String name, long since, Topology topology, Groups groups) {
    WorkerRecord worker = topology.findWorker(name);
    if (worker != null && worker.getMaintenanceSince() == since) {
      set(worker, 0, 0, groups);
    }
  }

  /** After lost changes, any of them may have ended. Repair must not wait for such a worker. */
  public static void endAll(Topology topology, Groups groups) {
    topology.workers().stream()
        .map(info -> topology.worker(info.getName()))
        .filter(worker -> worker.getMaintenanceSince() != 0)
        .toList()
        .forEach(worker -> set(worker, 0, 0, groups));
  }

  private static void set(WorkerRecord worker, long since, long millis, Groups groups) {
    groups.update(
        worker.toBuilder().setMaintenanceSince(since).setMaintenanceMillis(millis).build());
  }
}
