package roost.faults.check;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import roost.faults.history.Demand;
import roost.faults.history.Op;
import roost.faults.history.Op.Kind;
import roost.faults.history.Op.Outcome;

/** What it means that service went on. */
public final class Progress {
  private static final Set<Outcome> FAILURES = Set.of(Outcome.REFUSED, Outcome.UNKNOWN);

  private Progress() {}

  /**
   * What is lacking between two instants. A write, a read and a job must each have begun and
   * succeeded, and whatever was under way at the first must have ended.
   */
  public static List<String> lacking(List<Op> ops, long from, long to) {
    List<String> lacking = new ArrayList<>();
    for (Kind kind : List.of(Kind.WRITE, Kind.READ, Kind.JOB)) {
      if (ops.stream()
          .noneMatch(op -> op.is(kind, Outcome.OK) && op.start() >= from && op.end() <= to)) {
        lacking.add("no " + kind + " succeeded");
      }
    }
    ops.stream()
        .filter(op -> op.byClient() && op.start() < from && op.end() > to)
        .forEach(op -> lacking.add(op.kind() + " " + op.path() + " did not end"));
    return lacking;
  }

  /** What a fault cost beyond its demand: stalled calls, failed writes and work done again. */
  static List<String> excess(List<Op> ops, Op fault, Demand demand) {
    List<String> excess = new ArrayList<>();
    for (Op op : ops) {
      long held = Math.min(op.end(), fault.end()) - Math.max(op.start(), fault.start());
      boolean within = op.start() >= fault.start() && op.end() <= fault.end();
      if (op.isCall() && held > SECONDS.toMicros(demand.stallSeconds())) {
        excess.add("%s %s stalled for %.1f s".formatted(op.kind(), op.path(), held / 1e6));
      } else if (within && op.writes() && FAILURES.contains(op.outcome())) {
        excess.add(op.kind() + " " + op.path() + " failed: " + op.detail());
      } else if (within
          && op.kind() == Kind.RERUNS
          && Integer.parseInt(op.value()) > demand.rerunPercent()) {
        excess.add(op.path() + " ran " + op.value() + "% of its maps again");
      }
    }
    return excess;
  }
}
