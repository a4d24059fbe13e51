package roost.scan.casecontrol;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import roost.scan.sums.Calls;
import roost.scan.sums.Route;

/**
 * The shortest way to each variant's totals in a block: from those of no list, of all, or of the
 * lists that nearly all of the variants have.
 */
final class ListRoutes {
  private final List<Route> toStarts;
  private final List<Route> routes;
  private final Samples samples;
  private final ListTotals totals;

  ListRoutes(Samples samples, List<Calls> block) {
    List<BitSet> sets = Route.starts(samples.lists, block);
    toStarts =
        List.of(
            Route.from(sets.subList(0, 1), sets.get(1)),
            Route.from(sets.subList(0, 2), sets.get(2)));
    routes = block.stream().map(calls -> Route.from(sets, calls.lists())).toList();
    totals = new ListTotals(samples);
    this.samples = samples;
  }

  /**
   * Gives a disease's totals by the variant's place. Each is valid until the next, of any disease.
   */
  IntFunction<ListTotals> of(ListTotals.Source listSums) {
    List<ListTotals> starts = new ArrayList<>(List.of(new ListTotals(samples)));
    for (Route route : toStarts) {
      starts.add(follow(route, starts, listSums, new ListTotals(samples)));
    }
    return variant -> follow(routes.get(variant), starts, listSums, totals);
  }

  private ListTotals follow(
      Route route, List<ListTotals> starts, ListTotals.Source listSums, ListTotals into) {
    into.set(starts.get(route.start()));
    into.change(route.changed(), route.lists(), listSums);
    return into;
  }
}
