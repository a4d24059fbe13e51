package roost.faults.check;

import static java.util.stream.Collectors.toSet;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import roost.faults.check.Checker.Promise;
import roost.faults.check.Checker.Violation;
import roost.faults.history.Op;
import roost.faults.history.Op.Kind;
import roost.faults.history.Op.Outcome;

/**
 * The specification of a folder that is imported, perhaps several times, and at last removed. Its
 * files come one by one, so it is no single step of {@link Names}.
 */
final class Imports {
  private Imports() {}

  static Optional<Violation> violation(List<Op> area) {
    List<Op> imports = area.stream().filter(op -> op.kind() == Kind.IMPORT).toList();
    List<Op> removals = area.stream().filter(op -> op.kind() == Kind.REMOVE).toList();
    List<Op> reads =
        area.stream()
            .filter(op -> op.is(Kind.READ, Outcome.OK) || op.is(Kind.READ, Outcome.NOT_FOUND))
            .toList();
    Set<String> source = files(imports.getFirst());
    for (Op read : reads) {
      Set<String> seen = files(read);
      if (!source.containsAll(seen)) {
        return Optional.of(new Violation(Promise.EXACT_BYTES, "the source differs from " + read));
      }
      boolean kept = removals.stream().allMatch(removal -> removal.start() > read.end());
      for (Op earlier : area) {
        if (earlier.end() >= read.start() || !tellsState(earlier)) {
          continue;
        }
        Set<String> known = files(earlier);
        if (kept && !seen.containsAll(known)) {
          return Optional.of(new Violation(Promise.ONE_ORDER, read + " lacks files of " + earlier));
        }
        if (!known.containsAll(seen)
            && imports.stream().noneMatch(op -> mayAct(op, earlier.start(), read.end()))) {
          String evidence = "no import ran, yet " + read + " has more than " + earlier;
          return Optional.of(new Violation(Promise.NOTHING_CHANGED, evidence));
        }
      }
    }
    return Optional.empty();
  }

  private static boolean tellsState(Op op) {
    return op.outcome() == Outcome.OK || op.outcome() == Outcome.NOT_FOUND;
  }

  private static boolean mayAct(Op run, long from, long to) {
    return run.outcome() != Outcome.REFUSED
        && run.start() <= to
        && (run.end() >= from || run.outcome().uncertain());
  }

  private static Set<String> files(Op op) {
    return Arrays.stream(op.value().split(" ")).filter(file -> !file.isEmpty()).collect(toSet());
  }
}
