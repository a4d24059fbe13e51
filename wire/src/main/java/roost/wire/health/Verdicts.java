package roost.wire.health;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import roost.wire.WorkerStanding;
import roost.wire.proto.Heartbeat;

/** Words each change of a worker's health for the leader's log, with what showed it. */
final class Verdicts {
  private final Map<String, WorkerStanding> announced = new HashMap<>();

  List<String> changes(Collection<Vitals> workers, Links links, long nowMillis) {
    List<String> lines = new ArrayList<>();
    for (Vitals worker : workers) {
      Status status = worker.status(nowMillis);
      WorkerStanding verdict =
          status == Status.LIVE ? onLive(worker, links) : WorkerStanding.SILENT;
      if (status != Status.AWAITED
          && verdict != announced.getOrDefault(worker.name(), WorkerStanding.READY)) {
        announced.put(worker.name(), verdict);
        String evidence =
            switch (verdict) {
              case SILENT -> "no report for " + (nowMillis - worker.reportMillis()) + " ms";
              case HUNG -> worker.report().getWhyHung();
              case CUT_OFF -> lostLinks(worker, links.accusersOf(worker.name()));
              default -> "it reports, and its disks and links work";
            };
        lines.add("Worker %s is %s: %s".formatted(worker.name(), verdict.word(), evidence));
      }
    }
    return lines;
  }

  private static WorkerStanding onLive(Vitals worker, Links links) {
    if (worker.report().getHung()) {
      return WorkerStanding.HUNG;
    }
    return links.cutOff().contains(worker.name()) ? WorkerStanding.CUT_OFF : WorkerStanding.READY;
  }

  private static String lostLinks(Vitals worker, List<Vitals> accusers) {
    Vitals witness = accusers.isEmpty() ? worker : accusers.get(0);
    Heartbeat report = witness.report();
    return "it can't reach %d nodes, and %d can't reach it. %s says of %s: %s"
        .formatted(
            worker.report().getOutOfReachCount(),
            accusers.size(),
            witness.name(),
            report.getOutOfReachList().stream().findFirst().orElse("none"),
            report.getWhyOutOfReach());
  }
}
