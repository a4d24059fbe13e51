package roost.scan.sums;

import java.util.HashMap;
import java.util.Map;

/** One thread's {@link WeightedSums} for the panels of a design. */
public final class Summers {
  private final Map<Integer, WeightedSums> byWidth = new HashMap<>();

  public WeightedSums of(Panel panel) {
    return byWidth.computeIfAbsent(panel.width(), width -> WeightedSums.of(panel.design(), width));
  }
}
