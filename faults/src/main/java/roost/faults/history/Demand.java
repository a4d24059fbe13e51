package roost.faults.history;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a fault that Roost must work through may cost.
 *
 * @param stallSeconds how long it may hold up any one call about files
 * @param rerunPercent how many of a job's finished maps may run again, for each 100 that it has
 */
public record Demand(int stallSeconds, int rerunPercent) {
  /** Up to two machines or a rack are lost, perhaps the leader among them. */
  public static final Demand LOSS = new Demand(20, 100);

  /** One machine or rack has lost some of its links. */
  public static final Demand PARTIAL_CUT = new Demand(10, 100);

  /** Machines are slow or have hung disks, which takes longer to tell than a death. */
  public static final Demand SLOWNESS = new Demand(45, 100);

  /** Nothing is broken, and calls only queue. */
  public static final Demand LOAD = new Demand(60, 0);

  /** One analyst asks for too much, and the calls are those of others. */
  public static final Demand CROWD = new Demand(20, 0);

  private static final Pattern TEXT = Pattern.compile("stall (\\d+) s, rerun (\\d+)%");

  /** Empty unless the operation is a fault with a demand. */
  public static Optional<Demand> of(Op op) {
    Matcher found = TEXT.matcher(op.value());
    return op.kind() == Op.Kind.FAULT && found.matches()
        ? Optional.of(
            new Demand(Integer.parseInt(found.group(1)), Integer.parseInt(found.group(2))))
        : Optional.empty();
  }

  @Override
  public String toString() {
    return "stall " + stallSeconds + " s, rerun " + rerunPercent + "%";
  }
}
