package roost.faults.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import roost.faults.history.Demand;
import roost.faults.history.Op;
import roost.faults.history.Op.Kind;
import roost.faults.history.Op.Outcome;

/** Checks a whole record. */
public final class Checker {
  /** The condition that the workload records once it has read everything back. */
  public static final String AUDIT = "everything can be read back";

  public enum Promise {
    /** A read gives bytes that were written in full, and closed. */
    EXACT_BYTES,
    /** A job's output is whole, and the same as that of a failure-free run. */
    JOB_OUTPUT,
    /** What was refused, abandoned or cancelled leaves no trace. */
    NOTHING_CHANGED,
    /** Names and rights are linearizable: nothing is lost, doubled, overwritten or stale. */
    ONE_ORDER,
    /** Faults of machines delay a job, and never fail it. */
    JOBS_SURVIVE,
    /** During tolerable faults no call stalls long and little is done twice. Every call returns. */
    PROGRESS,
    /** After a fault, the cluster heals. */
    RECOVERY
  }

  public record Violation(Promise promise, String evidence) {}

  private final List<Op> ops;
  private final List<Violation> violations = new ArrayList<>();

  private Checker(List<Op> ops) {
    this.ops = ops;
  }

  public static List<Violation> check(List<Op> ops) {
    Checker checker = new Checker(ops);
    ops.stream()
        .filter(Op::byClient)
        .collect(groupingBy(Op::area, TreeMap::new, toList()))
        .values()
        .forEach(checker::checkArea);
    ops.forEach(checker::checkOutcome);
    checker.reportLacking("the run", Progress.lacking(ops, Long.MIN_VALUE, Long.MAX_VALUE));
    if (ops.stream().noneMatch(op -> op.kind() == Kind.CONDITION && op.path().equals(AUDIT))) {
      checker.report(Promise.RECOVERY, "the record ends before its audit");
    }
    return checker.violations;
  }

  /** Prints the totals and the violations, and returns whether there were none. */
  public static boolean judge(List<Op> ops, PrintStream out) {
    Map<Kind, Map<Outcome, Long>> totals =
        ops.stream()
            .collect(
                groupingBy(
                    Op::kind, TreeMap::new, groupingBy(Op::outcome, TreeMap::new, counting())));
    totals.forEach((kind, outcomes) -> out.printf("%-11s%s%n", kind, outcomes));
    List<Violation> violations = check(ops);
    violations.forEach(v -> out.println("VIOLATED " + v.promise() + ": " + v.evidence()));
    out.println(violations.isEmpty() ? "PASSED" : "FAILED");
    return violations.isEmpty();
  }

  private void checkArea(List<Op> area) {
    if (area.stream().anyMatch(op -> op.kind() == Kind.IMPORT)) {
      Imports.violation(area).ifPresent(violations::add);
      return;
    }
    int before = violations.size();
    Map<String, List<Op>> makers =
        area.stream().filter(Names::creates).collect(groupingBy(Op::content));
    boolean output = area.stream().anyMatch(op -> op.kind() == Kind.JOB);
    for (Op op : area) {
      if (op.reads() && op.outcome() == Outcome.OK && violations.size() == before) {
        List<Op> sources = makers.getOrDefault(op.value(), List.of());
        if (sources.isEmpty()) {
          report(output ? Promise.JOB_OUTPUT : Promise.EXACT_BYTES, "nobody made " + op);
        } else if (sources.stream().noneMatch(Checker::mayHaveHappened)) {
          report(Promise.NOTHING_CHANGED, op + " shows " + sources.getFirst());
        }
      }
    }
    if (violations.size() == before) {
      Linearizability.violation(area).ifPresent(evidence -> report(Promise.ONE_ORDER, evidence));
    }
  }

  private static boolean mayHaveHappened(Op op) {
    return op.outcome() == Outcome.OK || op.outcome().uncertain();
  }

  private void checkOutcome(Op op) {
    Optional<Demand> demand = Demand.of(op);
    if (demand.isPresent()) {
      List<String> lacking = new ArrayList<>(Progress.lacking(ops, op.start(), op.end()));
      lacking.addAll(Progress.excess(ops, op, demand.get()));
      if (op.outcome() != Outcome.OK && lacking.isEmpty()) {
        lacking.add(op.detail());
      }
      reportLacking(op.path(), lacking);
    } else if (!op.byClient() && op.outcome() != Outcome.OK) {
      report(Promise.RECOVERY, "not true: " + op.path() + ": " + op.detail());
    } else if (op.outcome() == Outcome.HUNG) {
      report(Promise.PROGRESS, "never returned: " + op);
    } else if (op.is(Kind.JOB, Outcome.FAILED) || op.is(Kind.IMPORT, Outcome.FAILED)) {
      report(Promise.JOBS_SURVIVE, op.toString());
    }
  }

  private void reportLacking(String during, List<String> lacking) {
    if (!lacking.isEmpty()) {
      report(Promise.PROGRESS, "during " + during + ": " + String.join(", ", lacking));
    }
  }

  private void report(Promise promise, String evidence) {
    violations.add(new Violation(promise, evidence));
  }
}
