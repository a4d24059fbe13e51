package roost.meta.blocks;

import java.time.Duration;
import roost.meta.stored.MemberMaintenance;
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
  public static final int MEMBERS_SINCE_FORMAT = 8;

  /** Data has only two copies meanwhile. A drain suits a longer absence. */
  private static final Duration LONGEST = Duration.ofDays(1);

  private MaintenanceRecords() {}

  public static void checkLimits(SetMaintenance order) throws RoostException {
    if (order.getMillis() < 0 || order.getMillis() > LONGEST.toMillis()) {
      throw new RoostException(
          ErrorCode.INVALID, "Maintenance lasts a day at most. For longer, use `roost drain`");
    }
    if (order.getMillis() > 0 && order.getMembersCount() > 1) {
      throw new RoostException(ErrorCode.INVALID, "Stop one metadata node at a time");
    }
  }

  public static void apply(SetMaintenance order, Topology topology, Groups groups, long index)
      throws RoostException {
    for (String name : order.getWorkersList()) {
      set(topology.require(name), order, index, groups);
    }
  }

  /** The metadata nodes' one record after an order. It is empty if none is in maintenance. */
  public static MemberMaintenance after(
      SetMaintenance order, MemberMaintenance before, long nowMillis) {
    if (order.getMillis() == 0 || order.getMembersCount() == 0) {
      return order.getMembersList().contains(before.getMember())
          ? MemberMaintenance.getDefaultInstance()
          : before;
    }
    return MemberMaintenance.newBuilder()
        .setMember(order.getMembers(0))
        .setUntilMillis(nowMillis + order.getMillis())
        .setHolder(order.getHolder())
        .build();
  }

  /** Ends the maintenance that began at {@code since}, and no later one. */
  public static void expire(String name, long since, Topology topology, Groups groups) {
    WorkerRecord worker = topology.findWorker(name);
    if (worker != null && worker.getMaintenanceSince() == since) {
      end(worker, groups);
    }
  }

  /** After lost changes, any of them may have ended. Repair must not wait for such a worker. */
  public static void endAll(Topology topology, Groups groups) {
    topology.workers().stream()
        .map(info -> topology.worker(info.getName()))
        .filter(worker -> worker.getMaintenanceSince() != 0)
        .toList()
        .forEach(worker -> end(worker, groups));
  }

  private static void end(WorkerRecord worker, Groups groups) {
    set(worker, SetMaintenance.getDefaultInstance(), 0, groups);
  }

  private static void set(WorkerRecord worker, SetMaintenance order, long index, Groups groups) {
    boolean begins = order.getMillis() > 0;
    groups.update(
        worker.toBuilder()
            .setMaintenanceSince(begins ? index : 0)
            .setMaintenanceMillis(order.getMillis())
            .setMaintenanceHolder(begins ? order.getHolder() : 0)
            .build());
  }
}
