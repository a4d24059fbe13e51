package roost.cli.local;

import java.util.ArrayList;
import java.util.List;
import roost.wire.members.Census;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.WorkerState;

/**
 * How one node of a local cluster is doing.
 *
 * @param pid 0 if it is down
 * @param waitingFor what keeps it from serving; empty if nothing does
 */
record NodeStatus(
    NodeProcess process, long pid, boolean leader, boolean caughtUp, String waitingFor) {
  static List<NodeStatus> of(List<NodeProcess> processes, Census census) {
    List<NodeStatus> statuses = new ArrayList<>();
    for (NodeProcess process : processes) {
      long pid = process.running().map(ProcessHandle::pid).orElse(0L);
      MemberStatus member = census.members().get(process.node().name());
      WorkerState worker = census.workers().get(process.node().name());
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
}
