package roost.cohort;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.apache.commons.math3.distribution.BinomialDistribution;
import org.apache.commons.math3.linear.MatrixUtils;
import org.apache.commons.math3.linear.RealMatrix;

/**
 * Where the log₁₀ P of a SKEWED row may lie. Where no covariate has a say in a phenotype's spread,
 * it is that of a draw from all residuals, unless chance has given the row a narrower pool.
 */
record SkewedRange(double least, double greatest) {
  /** For other phenotypes, whose P depends on the strata that the scan has found. */
  static final SkewedRange ANY = new SkewedRange(Double.NEGATIVE_INFINITY, 0);

  /** Twice the stated accuracy, since chance can give a phenotype strata. */
  private static final double ERROR = 0.3;

  private static final double ERROR_SHARE = 0.06;

  /** A group that more carriers gather in has about everyone's residuals. */
  private static final int FEW = 64;

  static SkewedRange of(Called called) {
    boolean turned = called.altCopies() > called.size();
    double[] copies = Arrays.stream(called.g()).map(g -> turned ? 2 - g : g).toArray();
    double[] g = residualsOf(copies, called);
    double[] r = residualsOf(called.y(), called);
    double score = Math.abs(sum(called, i -> g[i] * r[i]));
    DrawnTail tail = new DrawnTail(g, r);
    double most = Arrays.stream(copies).max().orElseThrow();
    int[] carriers = IntStream.range(0, copies.length).filter(i -> copies[i] >= most / 4).toArray();
    // The carriers' own residuals are one of the draws.
    double least = Math.max(tail.log10P(1.01 * score), -carriers.length * Math.log10(r.length));
    double greatest =
        carriers.length <= FEW && (gather(carriers, called) || gatherWithPeers(carriers, r, called))
            ? 0
            : Math.max(tail.log10P(0.92 * score), byOwnSpread(g, r, called));
    return new SkewedRange((1 + ERROR_SHARE) * least - ERROR, (1 - ERROR_SHARE) * greatest + ERROR);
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
    return DoubleStream.of(1.35, 1.6)
        .mapToObj(
            times -> IntStream.range(0, r.length).filter(i -> times * Math.abs(r[i]) >= wildest))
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
