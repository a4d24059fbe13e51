package roost.meta.node;

import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import roost.meta.blocks.MaintenanceRecords;
import roost.meta.state.MetaState;
import roost.meta.stored.MemberMaintenance;
import roost.wire.proto.SetMaintenance;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerState;

/**
 * One leader's knowledge of who holds each maintenance, and of which metadata node is in it. From
 * format 8 the log has both, and a new leader goes on from there. Thread-safe.
 */
final class Holds {
  /** Held from an order's check until it is noted. */
  final Lock ordering = new ReentrantLock();

  private final MetaState state;
  private final InstantSource clock;
  private final Map<String, Long> holdersOfWorkers = new HashMap<>();
  private Optional<MemberMaintenance> ordered = Optional.empty();

  Holds(MetaState state, InstantSource clock) {
    this.state = state;
    this.clock = clock;
  }

  /** For an order that has taken effect. */
  synchronized void note(SetMaintenance order) {
    order.getWorkersList().forEach(name -> holdersOfWorkers.put(name, order.getHolder()));
    if (order.getMembersCount() > 0) {
      ordered =
          Optional.of(MaintenanceRecords.after(order, latest(), clock.millis()))
              .filter(_ -> !areLogged());
    }
  }

  boolean areLogged() {
    return state.activeFormat() >= MaintenanceRecords.MEMBERS_SINCE_FORMAT;
  }

  private MemberMaintenance latest() {
    return ordered.orElseGet(state.cluster()::getMemberMaintenance);
  }

  private synchronized Optional<MemberMaintenance> member() {
    return Optional.of(latest()).filter(record -> record.getUntilMillis() > clock.millis());
  }

  /** The order that would put what is left of a metadata node's maintenance into the log. */
  synchronized Optional<SetMaintenance> unlogged() {
    return member()
        .filter(_ -> ordered.isPresent())
        .map(
            record ->
                SetMaintenance.newBuilder()
                    .addMembers(record.getMember())
                    .setMillis(Math.max(1, record.getUntilMillis() - clock.millis()))
                    .setHolder(record.getHolder())
                    .build());
  }

  /** By node, as far as they are known. */
  synchronized Map<String, Long> holders(WorkerList workers) {
    Map<String, Long> holders = new HashMap<>();
    member().ifPresent(record -> holders.put(record.getMember(), record.getHolder()));
    for (WorkerState worker : workers.getWorkersList()) {
      String name = worker.getWorker().getName();
      if (worker.getInMaintenance() && holdersOfWorkers.containsKey(name)) {
        holders.put(name, holdersOfWorkers.get(name));
      } else if (worker.getInMaintenance() && areLogged()) {
        holders.put(name, state.topology().worker(name).getMaintenanceHolder());
      }
    }
    return holders;
  }

  /** The nodes of a roll's order that somebody else has put in maintenance. */
  List<String> heldByOthers(SetMaintenance order, WorkerList workers) {
    List<String> nodes = new ArrayList<>(order.getMembersList());
    nodes.addAll(order.getWorkersList());
    Map<String, Long> holders = holders(workers);
    long own = order.getHolder();
    nodes.removeIf(name -> own == 0 || holders.getOrDefault(name, own) == own);
    return nodes;
  }

  /** Another in maintenance may stop at any moment, without asking again. */
  List<String> objectionsToStopping(List<String> members) {
    return member().map(MemberMaintenance::getMember).stream()
        .filter(name -> !members.isEmpty() && !members.contains(name))
        .map("%1$s is in maintenance, until `roost maintain --end %1$s`"::formatted)
        .toList();
  }
}
