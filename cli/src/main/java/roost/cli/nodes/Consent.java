package roost.cli.nodes;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

/** Asks the cluster whether nodes may stop, and keeps workers' places while they do. */
final class Consent {
  static final Duration POLL = Duration.ofMillis(250);

  /** A question to ask again and again. Its answer is empty if there is no objection. */
  interface Question {
    String objections() throws IOException;
  }

  private final Map<String, String> members;
  private final MetaClient meta;

  Consent(Map<String, String> members, MetaClient meta) {
    this.members = members;
    this.meta = meta;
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

  List<String> workersAmong(List<String> nodes) {
    return nodes.stream().filter(name -> !members.containsKey(name)).toList();
  }

  /**
   * Puts the workers among these nodes in maintenance, unless there are objections. It asks once
   * more afterwards, since blocks may have been on their way to them.
   */
  String reserve(List<String> nodes, Duration time) throws IOException {
    String before = objections(nodes);
    if (!before.isEmpty() || workersAmong(nodes).isEmpty()) {
      return before;
    }
    List<String> newcomers =
        workers().getWorkersList().stream()
            .filter(worker -> !worker.getInMaintenance())
            .map(worker -> worker.getWorker().getName())
            .filter(nodes::contains)
            .toList();
    String refusal = order(workersAmong(nodes), time);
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
  String order(List<String> workers, Duration time) throws IOException {
    try {
      send(workers, time);
      return "";
    } catch (RoostException e) {
      if (e.code() != ErrorCode.UNAVAILABLE && e.code() != ErrorCode.OUTCOME_UNKNOWN) {
        throw e;
      }
      return String.valueOf(e.getMessage());
    }
  }

  void release(List<String> workers) throws IOException {
    if (!workers.isEmpty()) {
      send(workers, Duration.ZERO);
    }
  }

  private void send(List<String> workers, Duration time) throws IOException {
    meta.mutate(
        Command.newBuilder()
            .setSetMaintenance(
                SetMaintenance.newBuilder().addAllWorkers(workers).setMillis(time.toMillis())));
  }

  WorkerList workers() throws IOException {
    return meta.call(MetaMethods.WORKERS, Empty.getDefaultInstance());
  }

  /** In the order in which they could stop. */
  List<List<String>> waves(List<String> workers) throws IOException {
    return meta
        .call(MetaMethods.STOP_WAVES, WorkerNames.newBuilder().addAllNames(workers).build())
        .getWavesList()
        .stream()
        .map(wave -> List.copyOf(wave.getNamesList()))
        .toList();
  }

  /** Empty if there are none. */
  String objections(List<String> nodes) throws IOException {
    List<String> stopping = nodes.stream().filter(members::containsKey).distinct().toList();
    if (stopping.size() > 1) {
      throw new IllegalArgumentException(
          "Stop one metadata node at a time. With two away, one failure would stop the service.");
    }
    WorkerNames.Builder workers = WorkerNames.newBuilder();
    nodes.stream().filter(name -> !stopping.contains(name)).forEach(workers::addNames);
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
