package roost.scan.sums;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Cuts lists down to a set of slots. Not thread-safe. */
final class SlotFilter {
  private final long[] words;
  private final int[] places;
  private final Slabs slabs = new Slabs();

  SlotFilter(BitSet set, int allSlots) {
    words = Arrays.copyOf(set.toLongArray(), allSlots / Long.SIZE + 1);
    places = new int[set.cardinality() + 1];
  }

  /** Valid until the next call. */
  List<Listed> apply(List<Listed> lists) {
    slabs.clear();
    return lists.stream().map(this::apply).toList();
  }

  private Listed apply(Listed list) {
    int[] slots = list.slots();
    int count = 0;
    for (int i = list.from(); i < list.to(); i++) {
      places[count] = i;
      count += (int) (words[slots[i] >>> 6] >>> slots[i]) & 1;
    }
    Listed kept = slabs.take(count);
    for (int i = 0; i < count; i++) {
      kept.slots()[kept.from() + i] = slots[places[i]];
      kept.units()[kept.from() + i] = list.units()[places[i]];
    }
    return kept;
  }
}
