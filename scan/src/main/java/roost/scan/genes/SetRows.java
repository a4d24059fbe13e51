package roost.scan.genes;

import static java.util.Objects.requireNonNull;

import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.scan.added.LeakMender;
import roost.scan.genes.Columns.Tested;
import roost.scan.genes.GroupSums.Score;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Outcome;

/** One subject's rows under one model, which share their columns. */
final class SetRows {
  private record Column(Tested tested, double cotangent) {
    double log10P() {
      return tested.result().log10P();
    }
  }

  /** A fifth of the stated accuracies of SKAT's log₁₀ P. */
  private static final double LINEAR_SKAT_ERROR = 0.002;

  private static final double DISEASE_SKAT_ERROR = 0.02;

  private final Subject subject;
  private final Gene gene;
  private final Columns model;
  private final List<Score> scores;
  private final SetTester tester;
  private final @Nullable Column[] columns;
  private final Map<List<Object>, RowResult> results = new HashMap<>();
  private final @Nullable LeakMender leak;
  private final BitSet burdens = new BitSet();

  /**
   * @param scores those of the shared model, which give the columns' correlations under any
   */
  SetRows(Subject subject, Columns model, List<Score> scores, SetTester tester) {
    this.subject = subject;
    this.model = model;
    this.scores = scores;
    this.tester = tester;
    gene = subject.gene();
    NullFit fit = subject.model();
    if (fit.leak == null) {
      leak = null;
    } else {
      BitSet called = new BitSet();
      fit.bitsOf(gene).stream().forEach(slot -> called.set(fit.frame.studySlotOf(slot)));
      leak = fit.leak.among(called);
    }
    columns = new Column[scores.size()];
    gene.rows().forEach(row -> burdens.set(row.burden()));
  }

  /** Rows with the same columns are tested once. */
  RowResult resultOf(Gene.Row row) {
    List<Object> key = List.of(row.burden(), IntBuffer.wrap(row.parts()), tester.carriersOf(row));
    return results.computeIfAbsent(key, _ -> test(row));
  }

  private boolean varies(int place) {
    return scores.get(place).varies() && model.varies(place);
  }

  private RowResult test(Gene.Row row) {
    int carriers = tester.carriersOf(row);
    int[] live = Arrays.stream(row.parts()).filter(this::varies).toArray();
    Outcome why = model.whyUntestable();
    if (why != null || !varies(row.burden()) || live.length == 0) {
      boolean isConstant = why == null || (why == Outcome.PERFECT_FIT && !varies(row.burden()));
      return RowResult.untested(isConstant ? Outcome.MONOMORPHIC : requireNonNull(why), carriers);
    }
    Tested burden = column(row.burden()).tested();
    if (burden.outcome() != Outcome.TESTED) {
      return RowResult.untested(burden.outcome(), carriers);
    }
    double skat = live.length == 1 ? column(live[0]).log10P() : skat(row, live);
    double acatV = acatV(live);
    Result effect = burden.result();
    double scale = subject.model().unit * (Gene.isHalved(gene.contig()) ? 2 : 1);
    return new RowResult(
        Outcome.TESTED,
        carriers,
        scale * effect.beta(),
        scale * effect.standardError(),
        effect.log10P(),
        skat,
        acatV,
        new Cauchy().add(effect.log10P()).add(skat).add(acatV).log10P(),
        effect.skewed());
  }

  private Column column(int place) {
    if (columns[place] == null) {
      Tested tested = withoutLeak(place, model.test(place, burdens.get(place)));
      columns[place] = new Column(tested, Cauchy.cotangentOf(tested.result().log10P()));
    }
    return requireNonNull(columns[place]);
  }

  /** Even a column that is far from significant counts in SKAT. */
  private Tested withoutLeak(int place, Tested tested) {
    if (leak == null || tested.outcome() != Outcome.TESTED) {
      return tested;
    }
    Frame frame = subject.model().frame;
    SortedMap<Integer, Double> bySlot = new TreeMap<>();
    gene.forCarriers(
        gene.columns().get(place),
        (carrier, g) -> bySlot.put(frame.studySlotOf(gene.slots()[carrier]), g));
    int[] carriers = bySlot.keySet().stream().mapToInt(slot -> slot).toArray();
    List<Double> copies = List.copyOf(bySlot.values());
    double share =
        leak.mend(
            tested.score() / Math.sqrt(tested.variance()), carriers, copies::get, tested.result());
    return new Tested(
        Outcome.TESTED, tested.result(), share * tested.score(), tested.variance(), tested.kept());
  }

  private double acatV(int[] live) {
    Cauchy combined = new Cauchy();
    for (int place : live) {
      double frequency = gene.columns().get(place).frequency();
      double weight = gene.columns().get(place).weight();
      combined.add(
          column(place).log10P(),
          column(place).cotangent(),
          weight * weight * frequency * (1 - frequency));
    }
    return combined.log10P();
  }

  private double skat(Gene.Row row, int[] live) {
    List<Sparse> parts = IntStream.of(live).mapToObj(i -> gene.columns().get(i).byGroup()).toList();
    double[] covariance =
        tester.covarianceOf(parts, IntStream.of(live).mapToObj(scores::get).toList());
    double[] factors = new double[live.length];
    double[] variances = new double[live.length];
    double[] kept = new double[live.length];
    double statistic = 0;
    for (int j = 0, at = 0; j < live.length; j++) {
      Tested tested = column(live[j]).tested();
      double weight = gene.columns().get(live[j]).weight();
      statistic += weight * weight * tested.score() * tested.score();
      variances[j] = weight * weight * tested.variance();
      kept[j] = weight * weight * tested.kept();
      factors[j] = Math.sqrt(variances[j] / scores.get(live[j]).variance());
      for (int k = 0; k <= j; k++) {
        covariance[at++] *= factors[j] * factors[k];
      }
    }
    double allowed = subject.model().linear ? LINEAR_SKAT_ERROR : DISEASE_SKAT_ERROR;
    DoubleUnaryOperator normal = sum -> Skat.log10P(sum, covariance, live.length, allowed);
    double log10P = normal.applyAsDouble(statistic);
    Draws draws = log10P > SkatTail.LOG10_FROM ? null : model.drawsOf(row);
    return draws == null
        ? log10P
        : new SkatTail(statistic, covariance, live.length, normal)
            .log10P(
                log10P,
                new DrawnScores(gene, parts, variances, kept, draws),
                seed(),
                tester.progress);
  }

  /** Nothing but the set and the phenotype has a say in the draws. */
  private long seed() {
    return CarrierGroups.mixed(gene.cells().toString().hashCode())
        + subject.model().name().hashCode();
  }
}
