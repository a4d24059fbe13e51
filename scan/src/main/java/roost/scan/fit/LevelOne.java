package roost.scan.fit;

import static roost.scan.fit.Places.STRIP;
import static roost.scan.fit.Places.TILE;
import static roost.scan.fit.Ridge.FOLDS;
import static roost.scan.fit.Ridge.SHARES;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import roost.scan.stats.Vectors;

/**
 * One phenotype's ridge regressions on its columns, linear or logistic. The fits of all folds and
 * shares descend together, so a pass over the columns takes each of them a step. A share is dropped
 * once it can't be the best.
 */
final class LevelOne {
  /** The mean square by which predictions may miss. Floats allow little less. */
  private static final double TOLERANCE = 4e-10;

  private static final int MOST_PASSES = 1000;

  /**
   * The best share's fits.
   *
   * @param weights by fold, for the columns as they are stored once their means are taken off
   * @param gain the share of the held-out loss that the fit removes
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Fitted(int share, double[][] weights, double gain, int passes, boolean converged) {}

  /** One share's fits, by fold. */
  private final class Candidate {
    private final int share;
    private final Descent[] descents = new Descent[FOLDS];

    Candidate(int share) {
      this.share = share;
      Arrays.setAll(descents, _ -> new Descent(size));
    }

    double loss() {
      return Arrays.stream(descents).mapToDouble(each -> each.best().heldOut()).sum();
    }

    /** How far the loss may still move: by Cauchy and Schwarz, with room to spare. */
    double doubt() {
      return Arrays.stream(descents)
          .mapToDouble(Descent::decrement)
          .map(left -> left + 2 * Math.sqrt(left * places.samples() / FOLDS))
          .sum();
    }

    boolean isOpen() {
      return Arrays.stream(descents)
          .anyMatch(each -> each.decrement() > TOLERANCE * curvature.totalWeight());
    }
  }

  private final Places places;
  private final Columns columns;
  private final Outcome outcome;
  private final Curvature curvature;
  private final Runnable progress;
  private final int size;
  private final double[] means;
  private final double[] scales;

  LevelOne(
      Places places,
      Columns columns,
      Scaling scaling,
      Outcome outcome,
      Curvature curvature,
      Runnable progress) {
    this.places = places;
    this.columns = columns;
    this.outcome = outcome;
    this.curvature = curvature;
    this.progress = progress;
    size = columns.count();
    means = IntStream.range(0, size).mapToDouble(scaling::mean).toArray();
    scales = IntStream.range(0, size).mapToDouble(scaling::scale).toArray();
  }

  Fitted fit() throws IOException {
    List<Candidate> left =
        new ArrayList<>(IntStream.range(0, SHARES).mapToObj(Candidate::new).toList());
    new Pass(left).run();
    double withoutModel = left.getFirst().loss();
    int passes = 1;
    for (; passes < MOST_PASSES && left.stream().anyMatch(Candidate::isOpen); passes++) {
      new Pass(left.stream().filter(Candidate::isOpen).toList()).run();
      double most = left.stream().mapToDouble(c -> c.loss() + c.doubt()).min().orElseThrow();
      left.removeIf(candidate -> candidate.loss() - candidate.doubt() > most);
    }
    Candidate best = left.stream().min(Comparator.comparingDouble(Candidate::loss)).orElseThrow();
    double[][] weights = new double[FOLDS][];
    Arrays.setAll(weights, fold -> unscaled(best.descents[fold].best().at()));
    double gain = withoutModel > 0 ? 1 - best.loss() / withoutModel : 0;
    return new Fitted(best.share, weights, gain, passes, !best.isOpen());
  }

  private double[] unscaled(double[] coefficients) {
    return IntStream.range(0, size).mapToDouble(i -> coefficients[i] * scales[i]).toArray();
  }

  /** Evaluates some candidates' trials. Fit {@code FOLDS * i + fold} is the i-th one's. */
  private final class Pass {
    private final List<Candidate> candidates;
    private final int fits;
    private final double[][] trials;

    /** By candidate: for each column, each fold's weight. */
    private final float[][] weights;

    private final double[] constants;

    /** Each fit's training loss, and then each one's held-out loss. */
    private final Outcome.Losses losses;

    private final double[] slopeTotals;
    private final double[][] gradients;

    Pass(List<Candidate> candidates) {
      this.candidates = candidates;
      fits = FOLDS * candidates.size();
      trials = new double[fits][];
      weights = new float[candidates.size()][size * FOLDS];
      constants = new double[fits];
      losses = new Outcome.Losses(2 * fits);
      slopeTotals = new double[fits];
      gradients = new double[size][fits];
      for (int fit = 0; fit < fits; fit++) {
        trials[fit] = candidates.get(fit / FOLDS).descents[fit % FOLDS].trial();
        double[] unscaled = unscaled(trials[fit]);
        constants[fit] = -Vectors.dot(unscaled, means);
        for (int i = 0; i < size; i++) {
          weights[fit / FOLDS][i * FOLDS + fit % FOLDS] = (float) unscaled[i];
        }
      }
    }

    void run() throws IOException {
      float[] predicted = new float[fits * STRIP];
      float[] slopes = new float[STRIP * STRIP];
      float[] sums = new float[size * STRIP];
      for (int index = 0; index < columns.strips(); index++) {
        float[] strip = columns.strip(index);
        Arrays.fill(predicted, 0);
        for (int i = 0; i < weights.length; i++) {
          Kernels.add(weights[i], 0, 1, FOLDS, strip, 0, size, predicted, i * FOLDS * STRIP);
        }
        compare(index * STRIP, predicted, slopes);
        for (int at = 0; at < sums.length; at += Kernels.FLOAT_ROWS * STRIP) {
          Kernels.add(strip, at, STRIP, 1, slopes, 0, STRIP, sums, at);
        }
        if ((index + 1) * STRIP % TILE == 0) {
          for (int i = 0; i < size; i++) {
            Kernels.move(sums, i * STRIP, gradients[i], 0);
          }
          progress.run();
        }
      }
      for (int i = 0; i < candidates.size(); i++) {
        advance(candidates.get(i), i * FOLDS);
      }
    }

    /** Writes a row for each place of a strip, with the slope of its loss in each fit. */
    private void compare(int first, float[] predicted, float[] slopes) {
      Arrays.fill(slopes, 0);
      int fold = places.foldOf(first);
      for (int lane = 0; lane < STRIP; lane++) {
        for (int fit = 0; outcome.has(first + lane) && fit < fits; fit++) {
          boolean heldOut = fit % FOLDS == fold;
          double value = predicted[fit * STRIP + lane] + constants[fit];
          float slope =
              (float) outcome.slope(first + lane, value, losses, heldOut ? fits + fit : fit);
          if (!heldOut) {
            slopes[lane * STRIP + fit] = slope;
            slopeTotals[fit] += slope;
          }
        }
      }
    }

    private void advance(Candidate candidate, int first) {
      double penalty = outcome.penalty(size, candidate.share);
      double[][] own = new double[FOLDS][size];
      for (int fold = 0, fit = first; fold < FOLDS; fold++, fit++) {
        for (int i = 0; i < size; i++) {
          double centred = gradients[i][fit] - means[i] * slopeTotals[fit];
          own[fold][i] = centred * scales[i] + penalty * trials[fit][i];
        }
      }
      double[][] newton = curvature.solve(candidate.share, own);
      for (int fold = 0, fit = first; fold < FOLDS; fold++, fit++) {
        double value = losses.total(fit) + penalty * Vectors.dot(trials[fit], trials[fit]) / 2;
        candidate.descents[fold].take(
            new Descent.Point(
                trials[fit], value, own[fold], newton[fold], losses.total(fits + fit)));
      }
    }
  }
}
