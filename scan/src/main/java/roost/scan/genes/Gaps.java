package roost.scan.genes;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import roost.scan.sums.SampleLists;

/**
 * Finds the kits that no batch shows, because their files were merged or are tiny. Each leaves a
 * gap: many samples that have no call at some of a set's variants. Where batches list only what
 * they carry, every variant has another gap, and a kit shows in how much its samples lack.
 */
final class Gaps {
  /** A gap leaves out at least this share of the samples. */
  private static final double LEAST_SHARE = 0.02;

  /**
   * Two are one if they differ in under this share of their smaller side, by stray missing calls.
   */
  private static final double ALIKE = 0.5;

  private static final int MOST = 16;

  /** The samples are also cut at these quantiles of what they lack. */
  private static final double[] CUTS = {0.125, 0.25, 0.5, 0.75};

  /**
   * @param weight about the bias that it could cause
   */
  private record Gap(BitSet slots, double weight) {}

  private final SampleLists lists;
  private final BitSet pooled;
  private final int pooledSlots;
  private final List<Gap> gaps = new ArrayList<>();

  /** By slot: the copies that it would have on average in all of its gaps. */
  private float[] lacked = {};

  private boolean dropped;

  Gaps(SampleLists lists, Batches batches) {
    this.lists = lists;
    pooled = batches.pooled();
    pooledSlots = pooled.cardinality();
  }

  static double leastAmong(int samples) {
    return Math.max(Strata.TINY, LEAST_SHARE * samples);
  }

  void add(Member variant) {
    int listed = variant.listed(lists);
    double least = leastAmong(listed);
    if (variant.missing().length + pooledSlots < least) {
      return;
    }
    BitSet slots = (BitSet) pooled.clone();
    slots.andNot(lists.slotsOf(variant.lists()));
    for (int slot : variant.missing()) {
      slots.set(slot);
    }
    int size = slots.cardinality();
    if (size < least) {
      return;
    }
    int called = listed - variant.missing().length;
    float mean = (float) (variant.copies() / called);
    lacked = lacked.length == 0 ? new float[lists.slots()] : lacked;
    slots.stream().forEach(slot -> lacked[slot] += mean);
    int smaller = Math.min(size, called);
    if (smaller < Strata.TINY) {
      dropped = true;
    } else {
      add(new Gap(slots, (double) mean * smaller), smaller);
    }
  }

  private void add(Gap gap, int smallerSide) {
    for (int i = 0; i < gaps.size(); i++) {
      Gap known = gaps.get(i);
      BitSet differing = (BitSet) gap.slots().clone();
      differing.xor(known.slots());
      if (differing.cardinality() < ALIKE * smallerSide) {
        gap.slots().and(known.slots());
        gaps.set(i, new Gap(gap.slots(), gap.weight() + known.weight()));
        return;
      }
    }
    gaps.add(gap);
    gaps.sort(Comparator.comparingDouble(Gap::weight).reversed());
    if (gaps.size() > MOST) {
      gaps.removeLast();
      dropped = true;
    }
  }

  /** They stand for the gaps that were too many or too narrow to hold. */
  private Stream<BitSet> cuts(BitSet covered) {
    if (!dropped) {
      return Stream.empty();
    }
    double[] sorted =
        covered.stream()
            .mapToDouble(slot -> lacked[slot])
            .filter(own -> own > 0)
            .sorted()
            .toArray();
    return Arrays.stream(sorted.length == 0 ? new double[0] : CUTS)
        .map(share -> sorted[(int) (share * sorted.length)])
        .distinct()
        .mapToObj(
            bound -> {
              BitSet above = new BitSet();
              covered.stream().filter(slot -> lacked[slot] > bound).forEach(above::set);
              return above;
            });
  }

  /** Of each gap, the smaller side among the set's samples. */
  List<BitSet> among(BitSet covered) {
    List<BitSet> sides = new ArrayList<>();
    for (BitSet gap : Stream.concat(gaps.stream().map(Gap::slots), cuts(covered)).toList()) {
      BitSet side = (BitSet) gap.clone();
      side.and(covered);
      if (2 * side.cardinality() > covered.cardinality()) {
        side.xor(covered);
      }
      if (side.cardinality() >= Strata.TINY) {
        sides.add(side);
      }
    }
    return sides;
  }
}
