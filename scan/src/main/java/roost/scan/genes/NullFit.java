package roost.scan.genes;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.scan.stats.LogisticFit;
import roost.scan.stats.RawCovariates;
import roost.scan.sums.Design;
import roost.scan.table.Phenotype;
import roost.scan.table.Predictions;
import roost.scan.text.DoubleStore;

/**
 * One phenotype's model without genotypes, on all of its samples. It holds a float for each slot:
 * the residual, or for a disease the {@link Odds}, and NaN where it is not usable. Thread-safe.
 */
final class NullFit {
  private record Pattern(long uncovered, boolean exact) {}

  /** A fit is perfect if it leaves less than this share of the phenotype's squares. */
  private static final double PERFECT = 1e-22;

  /** A disease is fully predicted if its weights add up to less. */
  private static final double SEPARATED = 1e-3;

  final int index;
  final boolean linear;
  final Phenotype phenotype;
  final DoubleStore.StoredFloats values;

  /** A residual of 1, on the phenotype's own scale. */
  final double unit;

  private final RawCovariates covariates;
  private final Design design;
  private final int[] rowOfSlot;
  private final Usable usable;
  private final IntToDoubleFunction offsets;
  private final SampleSums sums;
  private final SetFit whole;

  /** The covariates and levels that its samples without genotypes alone keep from redundancy. */
  private final int lostRank;

  private final SequencedMap<Pattern, SetFit> recent = new LinkedHashMap<>(16, 0.75f, true);
  private final long mostRecent;

  NullFit(
      GeneStudy study,
      int index,
      Predictions.@Nullable Line predictions,
      DoubleStore store,
      long cacheBytes)
      throws IOException {
    this.index = index;
    phenotype = study.phenotypes().get(index);
    linear = phenotype.kind() == Phenotype.Kind.LINEAR;
    covariates = study.covariates();
    design = covariates.design();
    rowOfSlot = study.rowOfSlot();
    usable = study.usables().get(study.usableOf(index));
    offsets = predictions == null ? _ -> 0 : predictions.byPlaceIn(rowOfSlot);
    mostRecent = cacheBytes / (256 + (long) Double.BYTES * design.layout().sampleSums());

    int[] slots = usable.slots().stream().toArray();
    double[] outcomes = phenotype.values(rowOfSlot);
    double[] own = Arrays.stream(slots).mapToDouble(slot -> outcomes[slot]).toArray();
    SetFit plain = SetFit.stepFrom(unweighted(slots, own));
    refuseLostDigits(plain, slots);
    lostRank = phenotype.rank() - plain.equations.rank();
    if (linear) {
      unit = toResiduals(slots, own, plain, predictions != null);
    } else {
      unit = 1;
      double[] logOdds = logOddsOf(slots, outcomes);
      Arrays.setAll(own, i -> Odds.of(own[i] > 0, logOdds[i]));
    }

    float[] bySlot = new float[design.slots()];
    Arrays.fill(bySlot, Float.NaN);
    for (int i = 0; i < slots.length; i++) {
      bySlot[slots[i]] = (float) own[i];
    }
    sums = sumsOf(slots, slot -> bySlot[slot]);
    whole = SetFit.settled(sums, new double[0]);
    values = store.add(bySlot);
  }

  private SampleSums unweighted(int[] slots, double[] residuals) {
    double[] ones = new double[slots.length];
    Arrays.fill(ones, 1);
    return new SampleSums(design, slots, ones, residuals);
  }

  /** Sums can't tell a covariate that hardly varies from one that is redundant. */
  private void refuseLostDigits(SetFit plain, int[] slots) throws BadInputException {
    int kept = plain.equations.keptSlopes();
    if (slots.length > 0
        && kept < covariates.columns()
        && plain.equations.rank() < phenotype.rank()
        && kept < covariates.slopesAmong(slots, () -> {})) {
      throw new BadInputException(
          "A covariate varies thousands of times more among the samples that lack %s than among those that have it, so gene tests can't adjust for it. Make its far-out values missing."
              .formatted(phenotype.name()));
    }
  }

  /** Replaces the values by residuals with a variance of 1, or 0 for a perfect fit. */
  private double toResiduals(int[] slots, double[] own, SetFit plain, boolean predicted) {
    double least = PERFECT * Arrays.stream(own).map(value -> value * value).sum();
    subtractFit(slots, own, plain);
    int freedom = Math.max(1, slots.length - plain.equations.rank());
    SetFit again = SetFit.stepFrom(unweighted(slots, own));
    if (!(again.squares > least)) {
      Arrays.fill(own, 0);
      return 1;
    }
    subtractFit(slots, own, again);
    double spread = Math.sqrt(again.squares / freedom);
    Arrays.setAll(own, i -> own[i] / spread - offsets.applyAsDouble(slots[i]));
    if (predicted) {
      subtractFit(slots, own, SetFit.stepFrom(unweighted(slots, own)));
    }
    return spread;
  }

  private void subtractFit(int[] slots, double[] own, SetFit fit) {
    Arrays.setAll(own, i -> own[i] - design.predict(slots[i], fit.shift));
  }

  private double[] logOddsOf(int[] slots, double[] outcomes) {
    long cases = Arrays.stream(slots).filter(slot -> outcomes[slot] > 0).count();
    return cases == 0 || cases == slots.length
        ? new double[slots.length]
        : LogisticFit.fitPhenotype(covariates, slots, phenotype.rank(), outcomes, offsets, () -> {})
            .logOdds();
  }

  private SampleSums sumsOf(int[] slots, IntToDoubleFunction valueOfSlot) {
    double[] weights = new double[slots.length];
    double[] residuals = new double[slots.length];
    for (int i = 0; i < slots.length; i++) {
      double value = valueOfSlot.applyAsDouble(slots[i]);
      weights[i] = linear ? 1 : Odds.weight(value);
      residuals[i] = linear ? value : Odds.residual(value);
    }
    return new SampleSums(design, slots, weights, residuals);
  }

  /** The fit on a gene's samples. For a disease it is one step towards that, which mostly does. */
  SetFit on(Gene gene, float[] fetched) {
    return gene.pattern() == 0 ? whole : cached(gene, false, () -> step(gene, fetched));
  }

  private SetFit step(Gene gene, float[] fetched) {
    BitSet gone = usable.slots();
    gone.and(gene.uncovered());
    if (2 * gone.cardinality() > sums.samples) {
      return SetFit.stepFrom(sumsOf(slotsOf(gene), slot -> fetched[slot]));
    }
    SampleSums less = sumsOf(gone.stream().toArray(), slot -> fetched[slot]);
    return SetFit.stepFrom(new SampleSums(sums, less));
  }

  /** A disease's full fit on a gene's samples. */
  SetFit exactlyOn(Gene gene, float[] fetched) {
    return gene.pattern() == 0 ? whole : cached(gene, true, () -> refit(slotsOf(gene), fetched));
  }

  private SetFit refit(int[] slots, float[] fetched) {
    double[] outcomes = phenotype.values(rowOfSlot);
    double[] moves = logOddsOf(slots, outcomes);
    double[] odds = new double[design.slots()];
    for (int i = 0; i < slots.length; i++) {
      odds[slots[i]] = Odds.of(outcomes[slots[i]] > 0, moves[i]);
      moves[i] = StrictMath.log(odds[slots[i]] / fetched[slots[i]]);
    }
    // Both fits are sums of the covariates, and so is their difference.
    double[] shift = SetFit.stepFrom(unweighted(slots, moves)).shift;
    return SetFit.settled(sumsOf(slots, slot -> odds[slot]), shift);
  }

  /** Which of them a machine has kept changes no result. */
  private SetFit cached(Gene gene, boolean exact, Supplier<SetFit> make) {
    Pattern pattern = new Pattern(gene.pattern(), exact);
    synchronized (recent) {
      SetFit known = recent.get(pattern);
      if (known != null) {
        return known;
      }
    }
    SetFit made = make.get();
    synchronized (recent) {
      recent.put(pattern, made);
      if (recent.size() > Math.max(2, mostRecent)) {
        recent.pollFirstEntry();
      }
    }
    return made;
  }

  /** The usable ones among a gene's samples. */
  int[] slotsOf(Gene gene) {
    BitSet slots = usable.slots();
    slots.andNot(gene.uncovered());
    return slots.stream().toArray();
  }

  double offset(int slot) {
    return offsets.applyAsDouble(slot);
  }

  boolean isPerfect(SetFit fit) {
    return linear ? !(fit.squares > 1e-10 * sums.squares) : fit.weight < SEPARATED;
  }

  boolean hasRedundantCovariates(SetFit fit) {
    return lostRank > 0 || fit.equations.rank() < whole.equations.rank();
  }
}
