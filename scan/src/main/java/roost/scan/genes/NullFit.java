package roost.scan.genes;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import roost.scan.added.Leak;
import roost.scan.stats.Equations;
import roost.scan.stats.RawCovariates;
import roost.scan.stats.Trait;
import roost.scan.stats.Vectors;
import roost.scan.tails.Shape;

/** One phenotype's model without genotypes, on all of its samples or a gene's. Thread-safe. */
final class NullFit {
  private enum Kind {
    STEP,
    EXACT,
    UNWEIGHTED
  }

  private record Pattern(long uncovered, Kind kind) {}

  /** A disease is fully predicted if its weights add up to less. */
  static final double SEPARATED = 1e-3;

  /** A linear phenotype is, if less than this share of its residuals' squares is left. */
  private static final double PERFECT = 1e-10;

  /** A bound on a step's moves that is larger is worth a pass over the samples. */
  private static final double LOOSE_MOVE = 0.25;

  final int index;
  final boolean linear;
  final double unit;
  final Frame frame;

  /** Null for a disease, and if Student's P is to stand in every row. */
  final @Nullable Shape shape;

  /** By the study's slots. Null unless the scan has added covariates to its model's. */
  final @Nullable Leak leak;

  private final GeneStudy study;
  private final RawCovariates covariates;

  /** Whether its fitted values hold predictions or {@link BatchSlopes}. */
  private final boolean hasOffsets;

  private final Usable usable;
  private final int rank;
  private final int lostRank;
  private final SampleSums sums;
  private final SetFit whole;
  private final SequencedMap<Pattern, SetFit> recent = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<Long, Integer> slopesByPattern = new ConcurrentHashMap<>();
  private final Map<Long, Integer> strataByPattern = new ConcurrentHashMap<>();
  private final long mostRecent;

  /** It doesn't hold the values. */
  NullFit(
      GeneStudy study,
      int index,
      Frame frame,
      Fitted fitted,
      boolean hasOffsets,
      @Nullable Shape shape,
      @Nullable Leak leak,
      long cacheBytes) {
    this.leak = leak;
    this.shape = shape;
    this.frame = frame;
    this.study = study;
    this.index = index;
    linear = study.traits().get(index).linear();
    usable = study.usables().get(study.traits().get(index).usable());
    covariates = frame.covariates;
    this.hasOffsets = hasOffsets;
    unit = fitted.unit();
    rank = fitted.rank();
    lostRank = fitted.lostRank();
    sums = fitted.sums();
    whole = SetFit.settled(sums, new double[0]);
    mostRecent =
        cacheBytes / (256 + (long) Double.BYTES * covariates.design().layout().sampleSums());
  }

  String name() {
    return study.traits().get(index).name();
  }

  /** The same phenotype's model in a frame with finer strata. */
  Model adjustedTo(Frame finer, float[] fetched) {
    Fitted fitted =
        Fitted.adjusted(linear, unit, lostRank, finer, finer.valuesFrom(frame, fetched));
    Shape own =
        shape == null ? null : fitted.with(finer.bytesFrom(frame, shape.strata())).shape(finer);
    return new Model(
        new NullFit(study, index, finer, fitted, hasOffsets, own, leak, 0), fitted.values());
  }

  /** The fit on a gene's samples. For a disease it is one step towards that, which mostly does. */
  SetFit on(Gene gene, float[] fetched) {
    return gene.pattern() == 0 ? whole : cached(gene, Kind.STEP, () -> step(gene, fetched));
  }

  private SetFit step(Gene gene, float[] fetched) {
    BitSet gone = frame.slotsOf(usable);
    gone.and(gene.uncovered());
    return SetFit.stepFrom(
        2 * gone.cardinality() > sums.samples
            ? sumsOf(slotsOf(gene), fetched)
            : new SampleSums(sums, sumsOf(gone.stream().toArray(), fetched)),
        shift -> linear ? 0 : farthestMove(gene, fetched, shift));
  }

  private double farthestMove(Gene gene, float[] fetched, double[] shift) {
    double bound = frame.mostPredicted(shift);
    return bound <= LOOSE_MOVE
        ? bound
        : Arrays.stream(slotsOf(gene))
            .mapToDouble(slot -> moveOf(fetched[slot], covariates.design().predict(slot, shift)))
            .max()
            .orElse(0);
  }

  /** Every step moves a batch without cases, which has no say in any test. */
  private static double moveOf(double odds, double move) {
    return Odds.varies(odds) || Odds.varies(Odds.moved(odds, move)) ? Math.abs(move) : 0;
  }

  private SampleSums sumsOf(int[] slots, float[] fetched) {
    return new Regressions(covariates, slots).sums(linear, picked(slots, fetched));
  }

  static double[] picked(int[] slots, float[] fetched) {
    return Arrays.stream(slots).mapToDouble(slot -> fetched[slot]).toArray();
  }

  /** A disease's full fit on a gene's samples. */
  SetFit exactlyOn(Gene gene, float[] fetched) {
    return gene.pattern() == 0
        ? whole
        : cached(gene, Kind.EXACT, () -> refit(slotsOf(gene), fetched));
  }

  private SetFit refit(int[] slots, float[] fetched) {
    Regressions regressions = new Regressions(covariates, slots);
    double[] odds = picked(slots, fetched);
    double[] before = Arrays.stream(odds).map(Odds::logOf).toArray();
    double[] moves = regressions.logOdds(odds, i -> before[i], rank);
    for (int i = 0; i < slots.length; i++) {
      odds[i] = Odds.of(odds[i] > 0, moves[i]);
      moves[i] -= before[i];
    }
    return SetFit.settled(regressions.sums(false, odds), regressions.leastSquares(moves).shift);
  }

  /**
   * The values by slot after a full fit on a gene's samples, which a linear phenotype doesn't need.
   */
  float[] valuesOn(Gene gene, float[] fetched) {
    if (linear || gene.pattern() == 0) {
      return fetched;
    }
    int[] slots = slotsOf(gene);
    double[] odds = picked(slots, fetched);
    double[] logOdds =
        new Regressions(covariates, slots).logOdds(odds, i -> Odds.logOf(odds[i]), rank);
    float[] refitted = fetched.clone();
    for (int i = 0; i < slots.length; i++) {
      refitted[slots[i]] = (float) Odds.of(odds[i] > 0, logOdds[i]);
    }
    return refitted;
  }

  /** The normal equations of a gene's samples, without weights. */
  Equations unweightedOn(Gene gene) {
    return cached(
            gene,
            Kind.UNWEIGHTED,
            () -> {
              int[] slots = slotsOf(gene);
              return new Regressions(covariates, slots).leastSquares(new double[slots.length]);
            })
        .equations;
  }

  /** A slot's among a gene's samples, without weights. */
  double leverageOf(Gene gene, int slot) {
    Equations equations = unweightedOn(gene);
    double[] row = equations.newVector();
    addRow(slot, 1, row);
    equations.whiten(row);
    return Vectors.dot(row, row);
  }

  /** Adds a multiple of a slot's covariates and level to a vector of those equations. */
  void addRow(int slot, double times, double[] vector) {
    covariates.design().addRow(slot, times, vector);
  }

  /** Which of them a machine has kept changes no result. */
  private SetFit cached(Gene gene, Kind kind, Supplier<SetFit> make) {
    Pattern pattern = new Pattern(gene.pattern(), kind);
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
    return bitsOf(gene).stream().toArray();
  }

  BitSet bitsOf(Gene gene) {
    BitSet slots = frame.slotsOf(usable);
    slots.andNot(gene.uncovered());
    return slots;
  }

  /** This disease, for exact fits on a gene's samples. */
  SetDisease disease(Gene gene, float[] fetched) {
    return new SetDisease(
        Trait.ofDisease(index, name(), sums.samples, rank),
        covariates.columns(),
        fetched,
        bitsOf(gene),
        () -> hasOffsets ? offsets(slotsOf(gene), fetched) : new double[fetched.length]);
  }

  /** What the covariates leave of some slots' log odds, which serves any fit as its predictions. */
  private double[] offsets(int[] slots, float[] fetched) {
    Regressions regressions = new Regressions(covariates, slots);
    double[] left = Arrays.stream(picked(slots, fetched)).map(Odds::logOf).toArray();
    regressions.subtractFit(left);
    return regressions.bySlot(i -> left[i]);
  }

  /**
   * By the table's own values, the covariates that aren't redundant among the samples that have
   * weight.
   *
   * @param pattern as in {@link Gene}
   */
  int slopesWithout(BitSet uncovered, long pattern, float[] fetched, Runnable progress) {
    Integer slopes = slopesByPattern.get(pattern);
    if (slopes == null) {
      int[] slots =
          frame.slotsOf(usable).stream()
              .filter(slot -> !uncovered.get(slot) && (linear || Odds.varies(fetched[slot])))
              .toArray();
      slopes = covariates.slopesAmong(slots, progress);
      if (slopesByPattern.size() > Math.max(2, mostRecent)) {
        slopesByPattern.keySet().retainAll(Set.of(0L));
      }
      slopesByPattern.put(pattern, slopes);
    }
    return slopes;
  }

  boolean isPerfect(SetFit fit) {
    return linear ? !(fit.squares > PERFECT * sums.squares) : fit.weight < SEPARATED;
  }

  /** Whether a fit on a gene's samples left any of the table's covariates out. */
  boolean hasRedundantCovariates(Gene gene, SetFit fit) {
    int lost = whole.equations.rank() - fit.equations.rank();
    return lostRank > 0 || (lost > 0 && (frame.isPlain() || lost > strataWithout(gene)));
  }

  /** The same for a fit that has lost no digits. */
  boolean hasRedundantCovariatesExactly(Gene gene, SetFit fit) {
    return lostRank > 0
        || rank - fit.equations.rank() > (frame.isPlain() ? 0 : strataWithout(gene));
  }

  /** The strata of its samples that don't cover a gene. */
  private int strataWithout(Gene gene) {
    if (strataByPattern.size() > Math.max(2, mostRecent)) {
      strataByPattern.clear();
    }
    return strataByPattern.computeIfAbsent(
        gene.pattern(),
        _ -> {
          BitSet slots = frame.slotsOf(usable);
          int all = frame.strataAmong(slots);
          slots.andNot(gene.uncovered());
          return all - frame.strataAmong(slots);
        });
  }
}
