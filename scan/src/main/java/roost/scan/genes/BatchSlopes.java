package roost.scan.genes;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import roost.scan.stats.RawCovariates;
import roost.scan.stats.Vectors;
import roost.scan.tails.Spread;

/**
 * Gives each batch its own slope on a covariate whose effect clearly differs between them. A batch
 * that lacks the variants of one ancestry would otherwise pass that difference to their scores. The
 * slopes are fitted once, and are the offsets of a second model. See
 * journal/gaps-given-covariates.md.
 */
final class BatchSlopes {
  /** A normal deviate that chance passes once in 30,000 times. */
  private static final double CLEAR = 4;

  /** Fewer samples get no slope of their own. */
  private static final int LEAST_SAMPLES = 16;

  private static final int ROUNDS = 4;

  /** No step moves a disease's log odds further, since a small group may have only one outcome. */
  private static final double LONGEST_STEP = 2;

  /** Columns that are 0 outside one group each. The arrays follow the usable slots. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Term(int[] groups, int count, double[] values) {}

  private final boolean linear;
  private final double[] model;
  private final double[] moves;
  private final double[] residuals;
  private final double[] weights;

  private BatchSlopes(boolean linear, double[] model) {
    this.linear = linear;
    this.model = model;
    moves = new double[model.length];
    residuals = new double[model.length];
    weights = new double[model.length];
    update();
  }

  /**
   * What to add to each fitted value or log odds, or nothing if no slope is needed.
   *
   * @param model the slots' residuals or {@link Odds} under a fit that has the batches' intercepts
   */
  static double[] offsets(
      RawCovariates covariates, Strata batches, int[] slots, boolean linear, double[] model) {
    if (batches.count() < 2) {
      return new double[0];
    }
    int[] batchOf = Arrays.stream(slots).map(batches::of).toArray();
    double[] ones = new double[slots.length];
    Arrays.fill(ones, 1);
    BatchSlopes fit = new BatchSlopes(linear, model);
    Term intercepts = new Term(batchOf, batches.count(), ones);
    List<Supplier<Term>> terms = new ArrayList<>();
    for (int column = 0; column < covariates.columns(); column++) {
      RawCovariates.Column own = covariates.column(column);
      terms.add(() -> fit.centred(new Term(batchOf, batches.count(), own.of(slots))));
    }
    int levels = covariates.design().layout().levels();
    if (levels > 1) {
      Strata cells =
          new Strata(slots.length, i -> batchOf[i] * levels + covariates.design().level(slots[i]));
      int[] cellOf = IntStream.range(0, slots.length).map(cells::of).toArray();
      terms.add(() -> new Term(cellOf, cells.count(), ones));
    }
    terms.removeIf(term -> !fit.differs(term.get()));
    for (int round = 0; round < ROUNDS && !terms.isEmpty(); round++) {
      terms.forEach(term -> fit.step(term.get()));
      fit.step(intercepts);
    }
    return terms.isEmpty() ? new double[0] : fit.moves;
  }

  private void update() {
    for (int i = 0; i < model.length; i++) {
      double odds = linear ? 0 : Odds.moved(model[i], moves[i]);
      residuals[i] = linear ? model[i] - moves[i] : Odds.residual(odds);
      weights[i] = linear ? 1 : Odds.weight(odds);
    }
  }

  /** Changes its values. A batch in which they are alike gets exactly 0. */
  private Term centred(Term term) {
    double[] firsts = new double[term.count];
    for (int i = term.values.length - 1; i >= 0; i--) {
      firsts[term.groups[i]] = term.values[i];
    }
    double[] sums = new double[term.count];
    double[] totals = new double[term.count];
    for (int i = 0; i < term.values.length; i++) {
      term.values[i] -= firsts[term.groups[i]];
      sums[term.groups[i]] += weights[i] * term.values[i];
      totals[term.groups[i]] += weights[i];
    }
    for (int i = 0; i < term.values.length; i++) {
      term.values[i] -= sums[term.groups[i]] / totals[term.groups[i]];
    }
    return term;
  }

  /** By group: Σxr, Σx²w, Σx²r², the largest |x|, and how many they are. */
  private final class Sums {
    final double[] scores;
    final double[] expected;
    final double[] observed;
    final double[] largest;
    final int[] sizes;

    Sums(Term term) {
      scores = new double[term.count];
      expected = new double[term.count];
      observed = new double[term.count];
      largest = new double[term.count];
      sizes = new int[term.count];
      for (int i = 0; i < residuals.length; i++) {
        int group = term.groups[i];
        double x = term.values[i];
        scores[group] += x * residuals[i];
        expected[group] += x * x * weights[i];
        observed[group] += x * x * residuals[i] * residuals[i];
        largest[group] = Math.max(largest[group], Math.abs(x));
        sizes[group]++;
      }
    }

    boolean counts(int group) {
      return sizes[group] >= LEAST_SAMPLES && expected[group] > 0;
    }
  }

  /**
   * A score's variance is the larger of two, since few cases or wild values may make either small.
   */
  private boolean differs(Term term) {
    Sums sums = new Sums(term);
    double variance = linear ? Vectors.dot(residuals, residuals) / residuals.length : 1;
    double chiSquare = 0;
    int freedom = -1;
    for (int group = 0; group < term.count; group++) {
      if (sums.counts(group)) {
        double noise = Math.max(sums.observed[group], variance * sums.expected[group]);
        chiSquare += sums.scores[group] * sums.scores[group] / noise;
        freedom++;
      }
    }
    return freedom > 0 && Spread.deviate(chiSquare / freedom, freedom) > CLEAR;
  }

  private void step(Term term) {
    Sums sums = new Sums(term);
    double[] slopes = new double[term.count];
    for (int group = 0; group < term.count; group++) {
      if (sums.counts(group)) {
        double most = linear ? Double.MAX_VALUE : LONGEST_STEP / sums.largest[group];
        slopes[group] = Math.clamp(sums.scores[group] / sums.expected[group], -most, most);
      }
    }
    for (int i = 0; i < moves.length; i++) {
      moves[i] += slopes[term.groups[i]] * term.values[i];
    }
    update();
  }
}
