package roost.scan.sums;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * One phenotype's sums over the {@link Spans} of each variant of a block. One pass keeps running
 * sums from the first slot on, and a span's are the difference of those at its bounds. So they
 * depend on no other variant, and hold only the rounding of the span's own slots and bounds. It is
 * reused.
 */
public final class SpanSums {
  /** The running sums that are kept side by side stay within a core's second cache. */
  private static final int KEPT_DOUBLES = 32 << 10;

  /** Sums that take slot after slot. Where they are stopped must not change their bits. */
  @FunctionalInterface
  public interface Running {
    /** Adds the next slots, and gives the sums of all so far. */
    void advance(int from, int to, double[] sums);
  }

  /** The bounds of a block's spans, which all phenotypes share. */
  public static final class Stops {
    private final int[] slots;

    /** For each variant that has spans, the places of its bounds among those slots. */
    private final List<int[]> places = new ArrayList<>();

    /** By variant: how many before it have spans. */
    private final int[] numbers;

    public Stops(List<Calls> block) {
      BitSet all = new BitSet();
      numbers = new int[block.size()];
      for (int variant = 0; variant < numbers.length; variant++) {
        numbers[variant] = places.size();
        if (block.get(variant).spans() instanceof Spans(int[] bounds)) {
          places.add(bounds.clone());
          Arrays.stream(bounds).forEach(all::set);
        }
      }
      slots = all.stream().toArray();
      int[] placeOfSlot = new int[all.length()];
      for (int place = 0; place < slots.length; place++) {
        placeOfSlot[slots[place]] = place;
      }
      places.forEach(own -> Arrays.setAll(own, i -> placeOfSlot[own[i]]));
    }
  }

  private final int length;
  private final List<double[]> totals = new ArrayList<>();
  private int[] numbers = {};

  /** Takes the number of sums. */
  public SpanSums(int length) {
    this.length = length;
  }

  public void sum(Stops stops, Running running) {
    numbers = stops.numbers;
    int[] passed = new int[stops.places.size()];
    while (totals.size() < passed.length) {
      totals.add(new double[length]);
    }
    totals.subList(0, passed.length).forEach(total -> Arrays.fill(total, 0));
    int[] slots = stops.slots;
    double[][] kept = new double[Math.min(slots.length, KEPT_DOUBLES / length + 1)][length];
    for (int first = 0; first < slots.length; first += kept.length) {
      for (int stop = first; stop < Math.min(slots.length, first + kept.length); stop++) {
        running.advance(stop == 0 ? 0 : slots[stop - 1], slots[stop], kept[stop - first]);
      }
      for (int i = 0; i < passed.length; i++) {
        int[] own = stops.places.get(i);
        for (; passed[i] < own.length && own[passed[i]] < first + kept.length; passed[i]++) {
          add(totals.get(i), passed[i] % 2 == 0 ? -1 : 1, kept[own[passed[i]] - first]);
        }
      }
    }
  }

  private static void add(double[] total, double sign, double[] part) {
    for (int i = 0; i < total.length; i++) {
      total[i] += sign * part[i];
    }
  }

  /** Those of a variant that has spans. They must not be changed. */
  public double[] of(int variant) {
    return totals.get(numbers[variant]);
  }
}
