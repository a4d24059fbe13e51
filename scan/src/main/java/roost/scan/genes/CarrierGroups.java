package roost.scan.genes;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import roost.scan.rows.WholeCalls.Joined;

/** Sorts a set's carriers into groups whose genotypes no row tells apart. */
final class CarrierGroups {
  /**
   * A variant's carriers.
   *
   * @param kind the same for variants that every row treats alike, and merges
   */
  record Carried(int kind, Joined calls) {}

  /** Takes the entries of a sparse column. */
  @FunctionalInterface
  interface Entries {
    void add(int group, int value);
  }

  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** The carriers, group after group, and in order within each. */
  final int[] slots;

  final int[] ends;

  /** For the first member of each group, one more than the group's number. Otherwise 0. */
  private final int[] led;

  /** Takes room with a 0 for each slot, which {@link #release} leaves so. */
  CarrierGroups(List<Carried> variants, long[] signatures, int[] led) {
    this.led = led;
    int[] carriers = sign(variants, signatures);
    Map<Long, Integer> numbers = new HashMap<>();
    int[] groupOf = new int[carriers.length];
    for (int i = 0; i < carriers.length; i++) {
      groupOf[i] = numbers.computeIfAbsent(signatures[carriers[i]], _ -> numbers.size());
      signatures[carriers[i]] = 0;
    }

    ends = new int[numbers.size()];
    for (int group : groupOf) {
      ends[group]++;
    }
    for (int group = 0, start = 0; group < ends.length; group++) {
      int size = ends[group];
      ends[group] = start;
      start += size;
    }
    slots = new int[carriers.length];
    for (int i = 0; i < carriers.length; i++) {
      slots[ends[groupOf[i]]++] = carriers[i];
    }
    for (int group = 0; group < ends.length; group++) {
      led[slots[start(group)]] = group + 1;
    }
  }

  /** Gives each carrier a hash of its calls, and returns them in order. */
  private static int[] sign(List<Carried> variants, long[] signatures) {
    int[] carriers = new int[16];
    int count = 0;
    for (Carried variant : variants) {
      int[] own = variant.calls().carriers();
      if (count + own.length > carriers.length) {
        carriers = Arrays.copyOf(carriers, 2 * (count + own.length));
      }
      for (int i = 0; i < own.length; i++) {
        carriers[count] = own[i];
        count += signatures[own[i]] == 0 ? 1 : 0;
        signatures[own[i]] += mixed(2L * variant.kind() + variant.calls().copies()[i]);
      }
    }
    Arrays.sort(carriers, 0, count);
    return Arrays.copyOf(carriers, count);
  }

  static long mixed(long value) {
    long hash = value * GOLDEN_RATIO;
    hash = (hash ^ hash >>> 32) * GOLDEN_RATIO;
    hash = (hash ^ hash >>> 29) * GOLDEN_RATIO;
    return hash ^ hash >>> 32;
  }

  private int start(int group) {
    return group == 0 ? 0 : ends[group - 1];
  }

  int size(int group) {
    return ends[group] - start(group);
  }

  /** The calls of each group's first member, who stands for all. */
  void entriesOf(Joined calls, Entries entries) {
    for (int i = 0; i < calls.carriers().length; i++) {
      int leads = led[calls.carriers()[i]];
      if (leads > 0) {
        entries.add(leads - 1, calls.copies()[i]);
      }
    }
  }

  void release() {
    for (int group = 0; group < ends.length; group++) {
      led[slots[start(group)]] = 0;
    }
  }
}
