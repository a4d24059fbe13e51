package roost.scan.sums;

import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The shortest way to the totals over some sample lists, from those over one of a few other sets.
 *
 * @param start a place among those sets
 * @param changed the lists in which the two differ
 */
@SuppressWarnings("ArrayRecordComponent")
public record Route(int start, int[] changed, BitSet lists) {
  /** For a block: no list, the lists that nearly all variants have, and those that any has. */
  public static List<BitSet> starts(SampleLists lists, List<Calls> block) {
    int[] uses = new int[lists.size()];
    block.forEach(calls -> calls.lists().stream().forEach(list -> uses[list]++));
    BitSet usual = new BitSet();
    BitSet all = new BitSet();
    for (int list = 0; list < uses.length; list++) {
      usual.set(list, 10 * uses[list] > 9 * block.size());
      all.set(list, uses[list] > 0);
    }
    return List.of(new BitSet(), usual, all);
  }

  public static Route from(List<BitSet> starts, BitSet lists) {
    List<BitSet> changes = starts.stream().map(start -> changes(start, lists)).toList();
    BitSet least = Collections.min(changes, Comparator.comparingInt(BitSet::cardinality));
    return new Route(changes.indexOf(least), least.stream().toArray(), lists);
  }

  private static BitSet changes(BitSet start, BitSet lists) {
    BitSet changed = (BitSet) start.clone();
    changed.xor(lists);
    return changed;
  }
}
