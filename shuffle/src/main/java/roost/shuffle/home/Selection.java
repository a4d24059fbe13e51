package roost.shuffle.home;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import roost.shuffle.records.BitSets;
import roost.shuffle.records.Origin;
import roost.wire.proto.Claim;
import roost.wire.proto.Receipt;

/** The records that a job's reducers read: some outputs whole, and some cells of others. */
public final class Selection implements Predicate<Origin> {
  private final Set<Long> whole = new HashSet<>();
  private final Map<Long, BitSet> cells = new HashMap<>();

  /** Most outputs are adopted whole, so they share a few sets, which never change. */
  private final Map<BitSet, BitSet> distinct = new HashMap<>();

  void add(long output, List<Claim> claims) {
    whole.add(output);
    for (Claim claim : claims) {
      BitSet claimed = BitSets.ofRanges(claim.getCellsList());
      claimed.or(cells.getOrDefault(claim.getOutput(), claimed));
      cells.put(claim.getOutput(), distinct.computeIfAbsent(claimed, same -> same));
    }
  }

  public Set<Long> claimedOutputs() {
    return cells.keySet();
  }

  @Override
  public boolean test(Origin origin) {
    BitSet claimed = cells.get(origin.output());
    return claimed == null
        ? whole.contains(origin.output())
        : whole.contains(origin.output())
            || (origin.cell() != Origin.NO_CELL && claimed.get(origin.cell()));
  }

  boolean isCoveredBy(LongFunction<Receipt> receipts) {
    return whole.stream().allMatch(output -> receipts.apply(output).getWhole())
        && cells.entrySet().stream()
            .allMatch(claim -> covers(receipts.apply(claim.getKey()), claim.getValue()));
  }

  static boolean covers(Receipt receipt, BitSet claimed) {
    return receipt.getWhole() && !BitSets.of(receipt.getPurged()).intersects(claimed);
  }
}
