package roost.shuffle;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import roost.shuffle.held.Holdings;
import roost.shuffle.held.OutputId;

/**
 * The slices on their way here, so that a push and a fetch don't both bring one. Not thread-safe.
 */
final class Arrivals {
  private final Holdings holdings;
  private final Map<OutputId, BitSet> claimed = new HashMap<>();

  Arrivals(Holdings holdings) {
    this.holdings = holdings;
  }

  /** Returns those of the partitions whose slice is neither here nor on its way. */
  BitSet unclaimed(OutputId output, BitSet partitions) {
    BitSet lacking = holdings.lacking(output, partitions);
    BitSet coming = claimed.get(output);
    if (coming != null) {
      lacking.andNot(coming);
    }
    return lacking;
  }

  /** Claims and returns the smallest set that covers what is unclaimed of these slices. */
  Slices claim(Slices offered) {
    List<OutputId> outputs = new ArrayList<>();
    BitSet partitions = new BitSet();
    for (OutputId output : offered.outputs()) {
      BitSet unclaimed = unclaimed(output, offered.partitions());
      if (!unclaimed.isEmpty()) {
        outputs.add(output);
        partitions.or(unclaimed);
      }
    }
    outputs.forEach(output -> claimed.computeIfAbsent(output, _ -> new BitSet()).or(partitions));
    return new Slices(outputs, partitions);
  }

  void release(Slices slices) {
    for (OutputId output : slices.outputs()) {
      claimed.computeIfPresent(
          output,
          (_, coming) -> {
            coming.andNot(slices.partitions());
            return coming.isEmpty() ? null : coming;
          });
    }
  }
}
