package roost.scan.casecontrol;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import roost.scan.sums.Calls;
import roost.scan.sums.Route;

/**
 * The shortest way to each variant's totals in a block: from those of no list, of all, or of the
 * lists that nearly all of the variants have.
 */
final class ListRoutes {
  /** One disease's totals. */
  @FunctionalInterface
  interface Totals {
    /** Sets those of the variant at a place of the block. */
    void set(int variant, ListTotals into);
  }

  private record Way(int start, BitSet changed, ListTotals.Change change) {}

  private final Samples samples;
  private final List<Way> toStarts;
  private final List<Way> ways;
  private final ListTotals ofOneList;

  ListRoutes(Samples samples, List<Calls> block) {
    this.samples = samples;
    ofOneList = new ListTotals(samples);
    List<BitSet> sets = Route.starts(samples.lists, block);
    toStarts =
        List.of(wayTo(sets.get(1), sets.subList(0, 1)), wayTo(sets.get(2), sets.subList(0, 2)));
    ways = block.stream().map(calls -> wayTo(calls.lists(), sets)).toList();
  }

  private Way wayTo(BitSet lists, List<BitSet> starts) {
    Route route = Route.from(starts, lists);
    BitSet changed = (BitSet) lists.clone();
    changed.xor(starts.get(route.start()));
    return new Way(route.start(), changed, new ListTotals.Change(samples, route.changed(), lists));
  }

  /** The lists whose sums a range of the variants needs. */
  BitSet changedBy(int from, int to) {
    BitSet any = new BitSet();
    ways.subList(from, to).forEach(way -> any.or(way.changed()));
    return any;
  }

  Totals of(ListTotals.Source listSums) {
    List<ListTotals> starts = new ArrayList<>(List.of(new ListTotals(samples)));
    for (Way way : toStarts) {
      starts.add(follow(way, starts, listSums, new ListTotals(samples)));
    }
    return (variant, into) -> follow(ways.get(variant), starts, listSums, into);
  }

  private ListTotals follow(
      Way way, List<ListTotals> starts, ListTotals.Source listSums, ListTotals into) {
    into.set(starts.get(way.start()));
    into.change(way.change(), listSums, ofOneList);
    return into;
  }
}
