package roost.scan.genes;

import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import roost.scan.stats.Basis;
import roost.scan.stats.RawCovariates;
import roost.scan.sums.Design;

/**
 * The copies that a gap stands for: what the calls of its {@link Batches#groupOf group} predict
 * from the sample's covariates. A rare variant mostly belongs to one ancestry, so the group's plain
 * mean would be far off. Thread-safe.
 */
final class CalledMeans {
  /** A regression of a group. The table's levels are left out first. */
  private record Choice(int group, boolean withLevels) {}

  private final RawCovariates covariates;
  private final Batches batches;
  private final int[][] slotsOfGroup;

  /** By slot: its place in its group. */
  private final int[] places;

  /** Made on first use, since many groups never lack a call. */
  private final Map<Choice, GroupRegression> regressions = new ConcurrentHashMap<>();

  CalledMeans(RawCovariates covariates, Batches batches) {
    this.covariates = covariates;
    this.batches = batches;
    slotsOfGroup = Arrays.stream(batches.groupSizes()).mapToObj(int[]::new).toArray(int[][]::new);
    places = new int[covariates.design().slots()];
    int[] found = new int[slotsOfGroup.length];
    for (int slot = 0; slot < places.length; slot++) {
      places[slot] = found[batches.groupOf(slot)]++;
      slotsOfGroup[batches.groupOf(slot)][places[slot]] = slot;
    }
  }

  /** A variant's carriers and gaps in one group, by their places there. */
  private static final class Calls {
    int[] gaps = {};
    int[] carriers = {};
    double[] copies = {};
    int gapCount;
    int carrierCount;
  }

  /** For each of the slots that lack a variant. A group without calls gets the mean of all. */
  double[] of(Member variant, int[] lacking) {
    Calls[] byGroup = sortOut(variant, lacking);
    double ofAll =
        variant.copies() / (variant.listed(covariates.lists()) - variant.missing().length);
    double[][] means = new double[byGroup.length][];
    Arrays.setAll(means, group -> meansOf(group, byGroup[group], ofAll));
    int[] next = new int[means.length];
    double[] all = new double[lacking.length];
    for (int i = 0; i < all.length; i++) {
      int group = batches.groupOf(lacking[i]);
      all[i] = means[group][next[group]++];
    }
    return all;
  }

  private Calls[] sortOut(Member variant, int[] lacking) {
    Calls[] byGroup = new Calls[slotsOfGroup.length];
    Arrays.setAll(byGroup, _ -> new Calls());
    for (int slot : lacking) {
      Calls own = byGroup[batches.groupOf(slot)];
      if (own.gapCount == own.gaps.length) {
        own.gaps = Arrays.copyOf(own.gaps, 2 * own.gapCount + 4);
      }
      own.gaps[own.gapCount++] = places[slot];
    }
    for (Sparse.Cursor entry = variant.carriers().cursor(); entry.next(); ) {
      Calls own = byGroup[batches.groupOf(entry.place)];
      if (own.carrierCount == own.carriers.length) {
        own.carriers = Arrays.copyOf(own.carriers, 2 * own.carrierCount + 4);
        own.copies = Arrays.copyOf(own.copies, own.carriers.length);
      }
      own.copies[own.carrierCount] = entry.copies();
      own.carriers[own.carrierCount++] = places[entry.place];
    }
    return byGroup;
  }

  private double[] meansOf(int group, Calls calls, double ofAll) {
    int called = slotsOfGroup[group].length - calls.gapCount;
    double copies = 0;
    for (int i = 0; i < calls.carrierCount; i++) {
      copies += calls.copies[i];
    }
    int choices =
        calls.gapCount > 0 && copies > 0 ? Math.min(2, covariates.design().layout().levels()) : 0;
    for (int choice = 0; choice < choices; choice++) {
      GroupRegression regression =
          regressions.computeIfAbsent(new Choice(group, choice == 0), this::regressionOf);
      if (regression.isWorthFitting(called)) {
        return regression.predict(
            Arrays.copyOf(calls.gaps, calls.gapCount),
            Arrays.copyOf(calls.carriers, calls.carrierCount),
            calls.copies,
            copies / called);
      }
    }
    double[] means = new double[calls.gapCount];
    Arrays.fill(means, called > 0 ? copies / called : ofAll);
    return means;
  }

  private GroupRegression regressionOf(Choice choice) {
    Design all = covariates.design();
    int[] slots = slotsOfGroup[choice.group()];
    if (choice.withLevels() && slots.length == all.slots()) {
      return new GroupRegression(all);
    }
    char[] levels = new char[slots.length];
    for (int i = 1; choice.withLevels() && i < slots.length; i++) {
      levels[i] = (char) (levels[i - 1] + (all.level(slots[i]) == all.level(slots[i - 1]) ? 0 : 1));
    }
    Basis basis = new Basis(levels);
    for (int column = 0; column < covariates.columns(); column++) {
      basis.add(covariates.column(column).of(slots));
    }
    return new GroupRegression(basis.design());
  }
}
