package roost.cli.local;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import roost.wire.methods.MemberMethods;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.WorkerState;
import roost.wire.rpc.Rpc;

/**
 * How one node of a local cluster is doing.
 *
 * @param pid 0 if it is down
 * @param waitingFor what keeps it from serving; empty if nothing does
 */
record NodeStatus(
    NodeProcess process, long pid, boolean leader, boolean caughtUp, String waitingFor) {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Asks the metadata nodes directly, so that it answers without a quorum too. */
  static List<NodeStatus> of(List<NodeProcess> processes, Rpc rpc) {
    Map<String, MemberStatus> members = new ConcurrentHashMap<>();
    Map<String, WorkerState> workers = new ConcurrentHashMap<>();
    try (ExecutorService askers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (NodeProcess process : processes) {
        if (process.node().isMeta()) {
          askers.execute(() -> ask(process.node(), rpc, members, workers));
        }
      }
    }
    List<NodeStatus> statuses = new ArrayList<>();
    for (NodeProcess process : processes) {
      long pid = process.running().map(ProcessHandle::pid).orElse(0L);
      MemberStatus member = members.get(process.node().name());
      WorkerState worker = workers.get(process.node().name());
      if (pid != 0 && member != null) {
        String waitingFor = member.getCaughtUp() ? "" : "catching up: " + member.getWaitingFor();
        statuses.add(
            new NodeStatus(process, pid, member.getLeader(), member.getCaughtUp(), waitingFor));
      } else if (pid != 0 && worker != null && !worker.getWorker().getSilent()) {
        statuses.add(new NodeStatus(process, pid, false, worker.getCaughtUp(), ""));
      } else {
        statuses.add(
            new NodeStatus(process, pid, false, false, pid == 0 ? "down" : "not heard from"));
      }
    }
    return statuses;
  }

  private static void ask(
      Layout.Node node,
      Rpc rpc,
      Map<String, MemberStatus> members,
      Map<String, WorkerState> workers) {
    Empty nothing = Empty.getDefaultInstance();
    try {
      MemberStatus status = rpc.call(node.address(), MemberMethods.STATUS, nothing, TIMEOUT);
      members.put(node.name(), status);
      if (status.getLeader()) {
        rpc.call(node.address(), MetaMethods.WORKERS, nothing, TIMEOUT)
            .getWorkersList()
            .forEach(worker -> workers.put(worker.getWorker().getName(), worker));
      }
    } catch (IOException ignored) {
      // No answer is itself the status.
    }
  }
}
