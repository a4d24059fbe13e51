package roost.scan.sums;

import static java.util.Objects.requireNonNull;
import static roost.scan.sums.Products.LANES;
import static roost.scan.sums.Products.load;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import jdk.incubator.vector.DoubleVector;
import org.jspecify.annotations.Nullable;

/**
 * One phenotype's sums over the samples of whole lists, which a machine's reducers share.
 *
 * <p>Variants mostly come from nearly the same lists, so a total is reached by a {@link Route}. A
 * list's sums are first rounded to the {@link Grid}, on which all totals are exact. So a total
 * depends on its lists alone, and not on the way there, or on what was cached.
 */
public final class ListSums {
  private static final int AT_ONCE = 4 * LANES;

  /** The routes of a block's variants, which all phenotypes share. */
  public static final class Routes {
    private final List<BitSet> starts;

    /** A start after those is the variant before. Variants with spans have no route. */
    private final List<@Nullable Route> routes = new ArrayList<>();

    public Routes(SampleLists lists, List<Calls> block) {
      // Over lists that share samples, a total might leave the range in which the grid is exact.
      starts =
          Route.starts(lists, block.stream().filter(calls -> calls.spans() == null).toList())
              .stream()
              .map(set -> lists.areDisjoint(set) ? set : block.getFirst().lists())
              .toList();
      List<BitSet> known = new ArrayList<>(starts);
      known.add(new BitSet());
      for (Calls calls : block) {
        if (calls.spans() == null) {
          routes.add(Route.from(known, calls.lists()));
          known.set(starts.size(), calls.lists());
        } else {
          routes.add(null);
        }
      }
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Total(BitSet lists, double[] sums) {}

  private final SampleLists lists;
  private final int length;
  private final AtomicLong room;
  private final boolean keepsLast;
  private final AtomicReferenceArray<double[]> cached;

  /** No sum passes the number of slots. */
  private final Grid grid;

  /** Those of the last block's starts. */
  private volatile List<Total> last;

  /**
   * Makes nothing until it is asked.
   *
   * @param room the bytes that caches may still take
   */
  public ListSums(SampleLists lists, Layout layout, AtomicLong room) {
    this.lists = lists;
    this.room = room;
    length = layout.sampleSums();
    cached = new AtomicReferenceArray<>(lists.size());
    grid = new Grid(lists.slots());
    keepsLast = reserve(2);
    last = List.of();
  }

  /** The room that one takes if it keeps every list's sums. */
  public static long mostBytes(SampleLists lists, Layout layout) {
    return Double.BYTES * (lists.size() + 2L) * layout.sampleSums();
  }

  private boolean reserve(int totals) {
    long bytes = (long) Double.BYTES * length * totals;
    return room.getAndUpdate(left -> left >= bytes ? left - bytes : left) >= bytes;
  }

  /** Sums the lists now, as far as so many bytes go, so that the reducers need not each do it. */
  public void prepare(Panel alone, long bytes) {
    NarrowSums summer = new NarrowSums(alone.design());
    long most = Math.min(lists.size(), bytes / Double.BYTES / length);
    // Lists may repeat their samples in other orders, which few reducers meet.
    long slotsLeft = lists.slots();
    for (int list = 0; list < most && slotsLeft > 0 && reserve(1); list++) {
      cached.set(list, sum(list, alone, 0, summer));
      slotsLeft -= lists.slotCount(list);
    }
  }

  /** Totals for one thread and block. */
  public Totals start(Routes routes, Panel panel, int lane, NarrowSums summer) {
    return new Totals(routes, list -> sum(list, panel, lane, summer));
  }

  /** Follows a block's routes. */
  public final class Totals {
    private final Routes routes;
    private final IntFunction<double[]> summer;
    private final List<double[]> starts = new ArrayList<>();
    private final double[] latest = Layout.allocate(length);

    /** The lists that wait to be added, and their signs. */
    private final double[][] parts = new double[Math.min(lists.size(), 32)][];

    private final double[] signs = new double[parts.length];

    private Totals(Routes routes, IntFunction<double[]> summer) {
      this.routes = routes;
      this.summer = summer;
      starts.add(Layout.allocate(length));
      List<Total> known = new ArrayList<>(last);
      known.add(new Total(new BitSet(), starts.getFirst()));
      for (BitSet set : routes.starts.subList(1, routes.starts.size())) {
        Route route = Route.from(known.stream().map(Total::lists).toList(), set);
        starts.add(known.get(route.start()).sums().clone());
        follow(route, starts.getLast(), false);
        known.add(new Total(set, starts.getLast()));
      }
      if (keepsLast && !known.getLast().lists().isEmpty()) {
        last = List.copyOf(known.subList(known.size() - 2, known.size()));
      }
      starts.add(latest);
    }

    /**
     * The sums of a variant without spans, until the next is asked for. Each must be, in order.
     * They may not be changed.
     */
    public double[] of(int variant) {
      Route route = requireNonNull(routes.routes.get(variant));
      System.arraycopy(starts.get(route.start()), 0, latest, 0, length);
      follow(route, latest, true);
      return latest;
    }

    /** Only a list that some variant lacks will be needed again. */
    private void follow(Route route, double[] sums, boolean varies) {
      int count = 0;
      for (int list : route.changed()) {
        boolean comes = route.lists().get(list);
        double[] part = cached.get(list);
        if (part == null) {
          part = summer.apply(list);
          if ((varies || !comes) && reserve(1)) {
            cached.set(list, part);
          }
        }
        parts[count] = part;
        signs[count++] = comes ? 1 : -1;
        if (count == parts.length) {
          addParts(count, sums);
          count = 0;
        }
      }
      addParts(count, sums);
    }

    private void addParts(int count, double[] sums) {
      for (int at = 0; count > 0 && at < length; at += AT_ONCE) {
        addStretch(count, sums, at);
      }
    }

    private void addStretch(int count, double[] sums, int at) {
      DoubleVector a = load(sums, at);
      DoubleVector b = load(sums, at + LANES);
      DoubleVector c = load(sums, at + 2 * LANES);
      DoubleVector d = load(sums, at + 3 * LANES);
      for (int i = 0; i < count; i++) {
        DoubleVector sign = DoubleVector.broadcast(Products.DOUBLES, signs[i]);
        a = load(parts[i], at).fma(sign, a);
        b = load(parts[i], at + LANES).fma(sign, b);
        c = load(parts[i], at + 2 * LANES).fma(sign, c);
        d = load(parts[i], at + 3 * LANES).fma(sign, d);
      }
      a.intoArray(sums, at);
      b.intoArray(sums, at + LANES);
      c.intoArray(sums, at + 2 * LANES);
      d.intoArray(sums, at + 3 * LANES);
    }
  }

  private double[] sum(int list, Panel panel, int lane, NarrowSums summer) {
    double[] sums = Layout.allocate(length);
    summer.sumSamples(panel, lane, Listed.of(lists.slotsOf(list)), sums);
    for (int i = 0; i < length; i++) {
      sums[i] = grid.round(sums[i]);
    }
    return sums;
  }
}
