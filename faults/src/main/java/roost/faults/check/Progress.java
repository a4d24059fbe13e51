package roost.faults.check;

import java.util.ArrayList;
import java.util.List;
import roost.faults.history.Op;
import roost.faults.history.Op.Kind;
import roost.faults.history.Op.Outcome;

/** What it means that service went on. */
public final class Progress {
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
}
