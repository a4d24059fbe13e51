package roost.cohort;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.apache.commons.math3.distribution.BinomialDistribution;
import org.apache.commons.math3.linear.MatrixUtils;
import org.apache.commons.math3.linear.RealMatrix;
import org.apache.commons.math3.stat.regression.SimpleRegression;

/**
 * Where the log₁₀ P of a SKEWED row may lie. It is that of a draw from all residuals, unless chance
 * has given the row a narrower pool. If the phenotype's spread grows with its mean, the draw may
 * also be from residuals that are scaled by that.
 */
record SkewedRange(double least, double greatest) {
  /** Twice the stated accuracy, since chance can give a phenotype strata. */
  private static final double ERROR = 0.3;

  private static final double ERROR_SHARE = 0.06;

  /** A group that more carriers gather in has about everyone's residuals. */
  private static final int FEW = 64;

  /** In standard deviations. The scan takes all larger residuals for peers. */
  private static final double WILD = 5;

  /**
   * A group's or a stratum's residuals only come near the true spread, so a score may count less.
   */
  private static final double LEAST_IN_GROUPS = 0.8;

  /** A few carriers may all lie in one small stratum, whose spread is far less certain. */
  private static final double LEAST_OF_FEW = 0.65;

  private static final int SMALLEST_STRATUM = 20;

  /** No sample's spread is taken to be a smaller share of the mean one. */
  private static final double LEAST_SPREAD = 0.3;

  static SkewedRange of(Called called, boolean oneSpread) {
    boolean turned = called.altCopies() > called.size();
    double[] copies = Arrays.stream(called.g()).map(g -> turned ? 2 - g : g).toArray();
    double[] g = residualsOf(copies, called);
    double[] r = residualsOf(called.y(), called);
    double score = Math.abs(sum(called, i -> g[i] * r[i]));
    double most = Arrays.stream(copies).max().orElseThrow();
    int[] carriers = IntStream.range(0, copies.length).filter(i -> copies[i] >= most / 4).toArray();
    boolean areFew = carriers.length <= FEW;
    boolean gather = gather(Arrays.copyOf(carriers, Math.min(FEW, carriers.length)), called);
    DrawnTail tail = new DrawnTail(g, r);
    double least = tail.log10P(1.01 * score);
    double greatest =
        Math.max(tail.log10P((gather ? LEAST_IN_GROUPS : 0.92) * score), byOwnSpread(g, r, called));
    if (!oneSpread) {
      double[] spreads = spreadsOf(r, called);
      double[] even = each(called, i -> r[i] / spreads[i]);
      DrawnTail scaled = new DrawnTail(each(called, i -> g[i] * spreads[i]), even);
      least = Math.min(least, scaled.log10P(score / LEAST_IN_GROUPS));
      double more = areFew ? log10InSmallestStratum(carriers, even) : 0;
      double share = areFew ? LEAST_OF_FEW : LEAST_IN_GROUPS;
      greatest = Math.max(greatest, scaled.log10P(share * score) + more);
    }
    // The carriers' own residuals are one of the draws.
    least = Math.max(least, -carriers.length * Math.log10(r.length));
    if (areFew && (gather || gatherWithPeers(carriers, r, called))) {
      greatest = 0;
    }
    return new SkewedRange((1 + ERROR_SHARE) * least - ERROR, (1 - ERROR_SHARE) * greatest + ERROR);
  }

  /** How much likelier the wildest carrier's residual can be in her stratum than among all. */
  private static double log10InSmallestStratum(int[] carriers, double[] r) {
    double wildest = Arrays.stream(carriers).mapToDouble(i -> Math.abs(r[i])).max().orElse(0);
    long asWild = Arrays.stream(r).filter(each -> Math.abs(each) >= wildest).count();
    return Math.max(0, Math.log10((double) r.length / SMALLEST_STRATUM / asWild));
  }

  /** The regression of the residuals' sizes on the fitted values. */
  private static double[] spreadsOf(double[] r, Called called) {
    SimpleRegression sizes = new SimpleRegression();
    IntStream.range(0, r.length).forEach(i -> sizes.addData(called.y()[i] - r[i], Math.abs(r[i])));
    double least = LEAST_SPREAD * sum(called, i -> Math.abs(r[i])) / r.length;
    return each(called, i -> Math.max(least, sizes.predict(called.y()[i] - r[i])));
  }

  private static double[] each(Called called, IntToDoubleFunction value) {
    return IntStream.range(0, called.size()).mapToDouble(value).toArray();
  }

  private static double sum(Called called, IntToDoubleFunction term) {
    return IntStream.range(0, called.size()).mapToDouble(term).sum();
  }

  private static double[] residualsOf(double[] values, Called called) {
    int width = called.width();
    Products sums = new Products(width + 1);
    for (int i = 0; i < values.length; i++) {
      double[] row = Arrays.copyOf(called.x()[i], width + 1);
      row[width] = values[i];
      sums.add(row, 1);
    }
    RealMatrix products = sums.matrix();
    double[] slopes =
        MatrixUtils.inverse(products.getSubMatrix(0, width - 1, 0, width - 1))
            .operate(Arrays.copyOf(products.getColumn(width), width));
    double[] left = values.clone();
    for (int i = 0; i < left.length; i++) {
      for (int j = 0; j < width; j++) {
        left[i] -= slopes[j] * called.x()[i][j];
      }
    }
    return left;
  }

  /** With White's variance, which the scan may take for a common variant. */
  private static double byOwnSpread(double[] g, double[] r, Called called) {
    double score = sum(called, i -> g[i] * r[i]);
    double squares = sum(called, i -> g[i] * g[i]);
    double variance = sum(called, i -> Math.pow(g[i] * (r[i] - score / squares * g[i]), 2));
    return squares < 2 * FEW ? Double.NEGATIVE_INFINITY : Tails.normal(score / Math.sqrt(variance));
  }

  /** Whether some range of a covariate has so many of them that the scan may have cut there. */
  private static boolean gather(int[] carriers, Called called) {
    return IntStream.range(1, called.width())
        .anyMatch(
            j ->
                leastChance(carriers, Arrays.stream(called.x()).mapToDouble(x -> x[j]).toArray())
                        * called.width()
                    < 0.1);
  }

  /** The scan adds those with like wild values to a few carriers. Chance seldom cuts for more. */
  private static boolean gatherWithPeers(int[] carriers, double[] r, Called called) {
    double wildest = Arrays.stream(carriers).mapToDouble(i -> Math.abs(r[i])).max().orElse(0);
    double wild = WILD * Math.sqrt(Arrays.stream(r).map(each -> each * each).average().orElse(0));
    return DoubleStream.of(wildest / 1.35, wildest / 1.6, Math.min(wildest, wild))
        .mapToObj(least -> IntStream.range(0, r.length).filter(i -> Math.abs(r[i]) >= least))
        .map(peers -> IntStream.concat(Arrays.stream(carriers), peers).distinct().toArray())
        .anyMatch(all -> all.length <= FEW / 2 && gather(all, called));
  }

  /** Times about the number of such ranges. One that reaches neither end has at least 1% of all. */
  private static double leastChance(int[] carriers, double[] values) {
    double[] own = Arrays.stream(carriers).mapToDouble(i -> values[i]).sorted().toArray();
    double[] below =
        Arrays.stream(own)
            .map(edge -> Arrays.stream(values).filter(v -> v < edge).count())
            .toArray();
    double[] upTo =
        Arrays.stream(own)
            .map(edge -> Arrays.stream(values).filter(v -> v <= edge).count())
            .toArray();
    double tries = Math.min(8, Arrays.stream(values).limit(100).distinct().count());
    double least = 1;
    for (int first = 0; first < own.length; first++) {
      for (int last = first; last < own.length; last++) {
        double amid = Math.max(upTo[last] - below[first], values.length / 100.0);
        double size = Math.min(amid, Math.min(upTo[last], values.length - below[first]));
        BinomialDistribution count =
            new BinomialDistribution(null, own.length, size / values.length);
        least = Math.min(least, tries * (1 - count.cumulativeProbability(last - first)));
      }
    }
    return least;
  }
}
