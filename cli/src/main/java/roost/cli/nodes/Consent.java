package roost.cli.nodes;

import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import roost.cli.terminal.Terminal;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.members.Census;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Command;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.SetMaintenance;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerNames;

/** Asks the cluster whether nodes may stop, and keeps their places while they do. */
final class Consent {
  static final Duration POLL = Duration.ofMillis(250);

  /** A question to ask again and again. Its answer is empty if there is no objection. */
  interface Question {
    String objections() throws IOException;
  }

  private final Map<String, String> members;
  private final MetaClient meta;

  /** As in {@link SetMaintenance}. */
  private final long holder;

  /** The nodes for which it has sent an order that may have been taken, and no end. */
  private final Set<String> ordered = new HashSet<>();

  Consent(Map<String, String> members, MetaClient meta) {
    this(members, meta, 0);
  }

  private Consent(Map<String, String> members, MetaClient meta, long holder) {
    this.members = members;
    this.meta = meta;
    this.holder = holder;
  }

  /** One that neither changes nor ends a maintenance that somebody else has begun. */
  Consent forARoll() {
    return new Consent(members, meta, new SecureRandom().nextLong() | 1);
  }

  /** Fails as UNAVAILABLE at the first objection, unless it should wait. */
  static void require(List<String> nodes, boolean wait, Question question)
      throws IOException, InterruptedException {
    String shown = "";
    for (String reasons = question.objections();
        !reasons.isEmpty();
        reasons = question.objections()) {
      if (!wait) {
        throw new RoostException(
            ErrorCode.UNAVAILABLE,
            "Don't stop " + String.join(", ", nodes) + " now: " + reasons + ".");
      }
      if (!reasons.equals(shown)) {
        System.err.println(Terminal.printable("Waiting: " + reasons + "."));
        shown = reasons;
      }
      Thread.sleep(POLL);
    }
  }

  Census census() {
    return Census.take(members, meta.rpc());
  }

  private List<String> workersAmong(List<String> nodes) {
    return nodes.stream().filter(name -> !members.containsKey(name)).toList();
  }

  private List<String> membersAmong(List<String> nodes) {
    return nodes.stream().filter(members::containsKey).distinct().toList();
  }

  /** The leader of an earlier release puts no metadata node in maintenance. */
  List<String> reservable(List<String> nodes, WorkerList list) {
    return list.hasHolds() ? nodes : workersAmong(nodes);
  }

  static boolean isInMaintenance(String node, WorkerList list) {
    return list.getHolds().containsHolders(node)
        || list.getWorkersList().stream()
            .anyMatch(each -> each.getInMaintenance() && each.getWorker().getName().equals(node));
  }

  boolean isAnothers(String node, WorkerList list) {
    return list.getHolds().containsHolders(node)
        ? list.getHolds().getHoldersOrThrow(node) != holder
        : isInMaintenance(node, list) && !ordered.contains(node);
  }

  /**
   * Puts these nodes in maintenance, unless there are objections. It asks once more afterwards,
   * since blocks may have been on their way to them.
   */
  String reserve(List<String> nodes, Duration time) throws IOException {
    String before = objections(nodes);
    if (!before.isEmpty()) {
      return before;
    }
    WorkerList list = workers();
    List<String> newcomers = nodes.stream().filter(name -> !isInMaintenance(name, list)).toList();
    String refusal = order(nodes, time);
    if (!refusal.isEmpty()) {
      return refusal;
    }
    String after = objections(nodes);
    if (!after.isEmpty()) {
      release(newcomers);
    }
    return after;
  }

  /** Returns the objections, if the leader refuses. */
  String order(List<String> nodes, Duration time) throws IOException {
    try {
      send(nodes, time);
      ordered.addAll(nodes);
      return "";
    } catch (RoostException e) {
      if (e.code() == ErrorCode.OUTCOME_UNKNOWN) {
        ordered.addAll(nodes);
      } else if (e.code() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      return String.valueOf(e.getMessage());
    }
  }

  void release(List<String> nodes) throws IOException {
    send(nodes, Duration.ZERO);
    nodes.forEach(ordered::remove);
  }

  private void send(List<String> nodes, Duration time) throws IOException {
    WorkerList list = workers();
    if (reservable(nodes, list).isEmpty()) {
      return;
    }
    SetMaintenance.Builder order =
        SetMaintenance.newBuilder().addAllWorkers(workersAmong(nodes)).setMillis(time.toMillis());
    if (list.hasHolds()) {
      order.addAllMembers(membersAmong(nodes)).setHolder(holder);
    }
    try {
      meta.mutate(Command.newBuilder().setSetMaintenance(order));
    } catch (RoostException e) {
      boolean olderLeaderCame =
          e.code() == ErrorCode.INVALID && list.hasHolds() && !workers().hasHolds();
      if (!olderLeaderCame) {
        throw e;
      }
      send(nodes, time);
    }
  }

  WorkerList workers() throws IOException {
    return meta.call(MetaMethods.WORKERS, Empty.getDefaultInstance());
  }

  /** In the order in which they could stop. */
  List<List<String>> waves(List<String> workers) throws IOException {
    try {
      return meta
          .call(MetaMethods.STOP_WAVES, WorkerNames.newBuilder().addAllNames(workers).build())
          .getWavesList()
          .stream()
          .map(wave -> List.copyOf(wave.getNamesList()))
          .toList();
    } catch (RoostException e) {
      if (e.code() != ErrorCode.INVALID) {
        throw e;
      }
      // The leader of format 6 makes no plan.
      return workers.stream().map(List::of).toList();
    }
  }

  /** Whether the worker at this address takes a connection now. */
  boolean answers(String address) {
    return Knocks.answers(address, meta.rpc());
  }

  /** Empty if there are none. */
  String objections(List<String> nodes) throws IOException {
    List<String> stopping = membersAmong(nodes);
    if (stopping.size() > 1) {
      throw new IllegalArgumentException(
          "Stop one metadata node at a time. With two away, one failure would stop the service.");
    }
    WorkerNames.Builder workers =
        WorkerNames.newBuilder().addAllNames(workersAmong(nodes)).addAllMembers(stopping);
    List<String> reasons = new ArrayList<>();
    try {
      reasons.addAll(meta.call(MetaMethods.CAN_STOP, workers.build()).getReasonsList());
      if (reasons.isEmpty()) {
        Knocks.unanswered(workers(), nodes, meta.rpc())
            .forEach((name, address) -> reasons.add(name + " can't be reached at " + address));
      }
    } catch (RoostException e) {
      if (e.code() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      reasons.add("no metadata leader answers");
    }
    if (!stopping.isEmpty()) {
      reasons.addAll(membersAway(stopping.getFirst(), census()));
    }
    return String.join("; ", reasons);
  }

  private List<String> membersAway(String stopping, Census census) {
    List<String> reasons = new ArrayList<>();
    for (String name : members.keySet()) {
      MemberStatus member = census.members().get(name);
      if (!name.equals(stopping) && (member == null || !member.getCaughtUp())) {
        reasons.add(name + (member == null ? " is silent" : " is catching up"));
      }
    }
    return reasons;
  }
}
