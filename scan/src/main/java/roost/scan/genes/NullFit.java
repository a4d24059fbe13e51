package roost.scan.genes;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;
import roost.scan.fit.Binary;
import roost.scan.stats.RawCovariates;
import roost.scan.text.DoubleStore;

/** One phenotype's model without genotypes, on all of its samples or a gene's. Thread-safe. */
final class NullFit {
  /**
   * The model on all samples, as the first stage leaves it.
   *
   * @param unit a residual of 1, on the phenotype's own scale
   * @param lostRank the columns that only its samples without genotypes keep from being redundant
   * @param values by slot: the residual, or for a disease the {@link Odds}. NaN where not usable
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Fitted(double unit, int lostRank, SampleSums sums, float[] values) {
    void write(DataOutput out) throws IOException {
      out.writeDouble(unit);
      out.writeInt(lostRank);
      sums.write(out);
      Binary.writeFloats(values, out);
    }
  }

  private record Pattern(long uncovered, boolean exact) {}

  /** A disease is fully predicted if its weights add up to less. */
  private static final double SEPARATED = 1e-3;

  /** A linear phenotype is, if less than this share of its residuals' squares is left. */
  private static final double PERFECT = 1e-10;

  /** A bound on a step's moves that is larger is worth a pass over the samples. */
  private static final double LOOSE_MOVE = 0.25;

  final int index;
  final boolean linear;
  final double unit;
  final DoubleStore.StoredFloats values;

  private final GeneStudy study;
  private final RawCovariates covariates;
  private final boolean predicted;
  private final Usable usable;
  private final int lostRank;
  private final SampleSums sums;
  private final SetFit whole;
  private final SequencedMap<Pattern, SetFit> recent = new LinkedHashMap<>(16, 0.75f, true);
  private final long mostRecent;

  /** Reads what {@link Fitted} wrote. */
  NullFit(GeneStudy study, int index, byte[] written, DoubleStore store, long cacheBytes)
      throws IOException {
    this.study = study;
    this.index = index;
    linear = study.traits().get(index).linear();
    usable = study.usables().get(study.traits().get(index).usable());
    covariates = study.covariates();
    predicted = study.isPredicted();
    DataInputStream in = new DataInputStream(new ByteArrayInputStream(written));
    unit = in.readDouble();
    lostRank = in.readInt();
    sums = new SampleSums(covariates.design(), in);
    values = store.add(Binary.readFloats(in));
    whole = SetFit.settled(sums, new double[0]);
    mostRecent =
        cacheBytes / (256 + (long) Double.BYTES * covariates.design().layout().sampleSums());
  }

  /** The fit on a gene's samples. For a disease it is one step towards that, which mostly does. */
  SetFit on(Gene gene, float[] fetched) {
    return gene.pattern() == 0 ? whole : cached(gene, false, () -> step(gene, fetched));
  }

  private SetFit step(Gene gene, float[] fetched) {
    BitSet gone = usable.slots();
    gone.and(gene.uncovered());
    return SetFit.stepFrom(
        2 * gone.cardinality() > sums.samples
            ? sumsOf(slotsOf(gene), fetched)
            : new SampleSums(sums, sumsOf(gone.stream().toArray(), fetched)),
        shift -> linear ? 0 : farthestMove(gene, shift));
  }

  private double farthestMove(Gene gene, double[] shift) {
    double bound = study.mostPredicted(shift);
    return bound <= LOOSE_MOVE
        ? bound
        : Arrays.stream(slotsOf(gene))
            .mapToDouble(slot -> Math.abs(covariates.design().predict(slot, shift)))
            .max()
            .orElse(0);
  }

  private SampleSums sumsOf(int[] slots, float[] fetched) {
    return new Regressions(covariates, slots).sums(linear, picked(slots, fetched));
  }

  private static double[] picked(int[] slots, float[] fetched) {
    return Arrays.stream(slots).mapToDouble(slot -> fetched[slot]).toArray();
  }

  /** A disease's full fit on a gene's samples. */
  SetFit exactlyOn(Gene gene, float[] fetched) {
    return gene.pattern() == 0 ? whole : cached(gene, true, () -> refit(slotsOf(gene), fetched));
  }

  private SetFit refit(int[] slots, float[] fetched) {
    Regressions regressions = new Regressions(covariates, slots);
    double[] odds = picked(slots, fetched);
    double[] before = Arrays.stream(odds).map(Odds::logOf).toArray();
    double[] moves = regressions.logOdds(odds, i -> before[i], whole.equations.rank());
    for (int i = 0; i < slots.length; i++) {
      odds[i] = Odds.of(odds[i] > 0, moves[i]);
      moves[i] -= before[i];
    }
    return SetFit.settled(regressions.sums(false, odds), regressions.leastSquares(moves).shift);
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

  /** What the covariates leave of some slots' log odds, which serves any fit as its predictions. */
  IntToDoubleFunction offsets(int[] slots, float[] fetched) {
    if (!predicted) {
      return _ -> 0;
    }
    Regressions regressions = new Regressions(covariates, slots);
    double[] left = Arrays.stream(picked(slots, fetched)).map(Odds::logOf).toArray();
    regressions.subtractFit(left);
    double[] bySlot = regressions.bySlot(i -> left[i]);
    return slot -> bySlot[slot];
  }

  /** The covariates that the fit on all samples keeps. */
  int slopes() {
    return whole.equations.keptSlopes();
  }

  boolean isPerfect(SetFit fit) {
    return linear ? !(fit.squares > PERFECT * sums.squares) : fit.weight < SEPARATED;
  }

  boolean hasRedundantCovariates(SetFit fit) {
    return lostRank > 0 || fit.equations.rank() < whole.equations.rank();
  }
}
