package roost.scan.rows;

import static roost.scan.rows.Regression.dot;
import static roost.scan.rows.Regression.residual;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.TreeMap;
import java.util.function.DoublePredicate;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.math3.analysis.UnivariateFunction;
import org.apache.commons.math3.analysis.solvers.BrentSolver;
import org.apache.commons.math3.special.Erf;
import roost.scan.rows.CaseControlJudge.Effect;

/** The case/control results of one variant, from fits on all of its called samples. */
final class LogisticOracle {
  final double score;
  final double variance;

  private final Regression data;
  private final double[] logOdds;
  private final double[] chances;
  private final double[] adjusted;

  LogisticOracle(Regression data) {
    this.data = data;
    logOdds = level();
    for (double gain = 1; gain > 1e-12; ) {
      double[] weights = stepWeights();
      double[] step = projection(each(this::miss), orthonormal(data.x, weights));
      gain = dot(step, times(weights, step));
      move(logOdds, step);
    }
    chances = each(i -> expit(logOdds[i]));
    double[] weights = weights(logOdds);
    adjusted = rest(data.g, orthonormal(data.x, weights), weights);
    score = dot(adjusted, each(this::miss));
    variance = dot(adjusted, times(weights, adjusted));
  }

  /** A sample far on the wrong side has a residual and no weight, which would stall the steps. */
  private double[] stepWeights() {
    double[] weights = weights(logOdds);
    return each(i -> Math.abs(miss(i)) > 0.5 ? Math.max(weights[i], 1e-4) : weights[i]);
  }

  private double[] level() {
    double share = Arrays.stream(data.y).average().orElseThrow();
    return each(_ -> Math.log(share / (1 - share)));
  }

  private double[] each(IntToDoubleFunction value) {
    return IntStream.range(0, data.y.length).mapToDouble(value).toArray();
  }

  private double miss(int i) {
    return data.y[i] == 1 ? expit(-logOdds[i]) : -expit(logOdds[i]);
  }

  private static double expit(double x) {
    return 1 / (1 + Math.exp(-x));
  }

  private double[] weights(double[] etas) {
    return each(i -> Math.max(expit(etas[i]) * expit(-etas[i]), 1e-100));
  }

  private double[] times(double[] left, double[] right) {
    return each(i -> left[i] * right[i]);
  }

  private List<double[]> orthonormal(List<double[]> columns, double[] weights) {
    List<double[]> basis = new ArrayList<>();
    for (double[] column : columns) {
      double[] rest = rest(column, basis, weights);
      double length = Math.sqrt(dot(rest, times(weights, rest)));
      if (length > 1e-11 * Math.sqrt(dot(column, times(weights, column)))) {
        basis.add(each(i -> rest[i] / length));
      }
    }
    return basis;
  }

  private double[] rest(double[] vector, List<double[]> basis, double[] weights) {
    double[] rest = vector.clone();
    for (int pass = 0; pass < 2; pass++) {
      double[] known = projection(times(weights, rest), basis);
      Arrays.setAll(rest, i -> rest[i] - known[i]);
    }
    return rest;
  }

  private static double[] projection(double[] weighted, List<double[]> basis) {
    double[] sum = new double[weighted.length];
    for (double[] unit : basis) {
      double along = dot(unit, weighted);
      for (int i = 0; i < sum.length; i++) {
        sum[i] += along * unit[i];
      }
    }
    return sum;
  }

  private static void move(double[] logOdds, double[] step) {
    double largest =
        IntStream.range(0, step.length)
            .mapToDouble(i -> Math.abs(step[i]) / Math.max(2, Math.abs(logOdds[i]) / 3))
            .max()
            .orElseThrow();
    double share = Math.min(1, 1 / largest);
    Arrays.setAll(logOdds, i -> logOdds[i] + share * step[i]);
  }

  /** The most that the intercept of a level takes of V, as a share, among the levels with a say. */
  double shortfall() {
    double[] weights = weights(logOdds);
    double most = 0;
    for (double[] factor : data.factors) {
      double[] levels = Arrays.stream(factor).distinct().toArray();
      for (double level : levels) {
        double[] own = each(i -> factor[i] == level ? weights[i] : 0);
        double sum = Arrays.stream(own).sum();
        if (levels.length > 1 && dot(own, times(adjusted, adjusted)) > 0.01 * variance) {
          most = Math.max(most, dot(own, own) / (sum * sum));
        }
      }
    }
    return most;
  }

  boolean isSeparated() {
    return Arrays.stream(each(i -> Math.abs(miss(i)))).sum() < 1e-3;
  }

  double error() {
    return 1 / Math.sqrt(variance);
  }

  double z() {
    // Where only samples without weight have the allele, Z tends to 0 as the fit goes on.
    return variance < 1e-15 ? 0 : score / Math.sqrt(variance);
  }

  /**
   * Peaks of Firth's likelihood: uphill from the null fit, from no effects, and from an effect. The
   * last start holds that effect while the covariates settle.
   */
  Stream<Effect> firth(double effect) {
    double[] level = level();
    double[] alone = residual(data.g, data.x);
    return Stream.<Supplier<double[]>>of(
            logOdds::clone,
            level::clone,
            () -> each(i -> logOdds[i] + effect * adjusted[i]),
            () -> each(i -> level[i] + effect * adjusted[i]),
            () -> settle(each(i -> level[i] + effect * alone[i]), data.x))
        .map(start -> effectAt(settle(start.get(), withGenotype()), alone));
  }

  private List<double[]> withGenotype() {
    return Stream.concat(data.x.stream(), Stream.of(data.g)).toList();
  }

  private Effect effectAt(double[] fitted, double[] alone) {
    double[] weights = weights(fitted);
    double[] left = rest(data.g, orthonormal(data.x, weights), weights);
    double error = 1 / Math.sqrt(dot(left, times(weights, left)));
    return new Effect(dot(alone, fitted) / dot(alone, alone), error);
  }

  /** Climbs Firth's likelihood along some columns, in place. */
  private double[] settle(double[] fitted, List<double[]> free) {
    List<double[]> columns = withGenotype();
    for (int round = 0; ; round++) {
      double[] mu = each(i -> expit(fitted[i]));
      double[] weights = weights(fitted);
      double[] leverages = new double[mu.length];
      for (double[] unit : orthonormal(columns, weights)) {
        Arrays.setAll(leverages, i -> leverages[i] + weights[i] * unit[i] * unit[i]);
      }
      double[] larger = each(i -> weights[i] * (1 + leverages[i]));
      double[] step =
          projection(
              each(i -> data.y[i] - mu[i] + leverages[i] * (0.5 - mu[i])),
              orthonormal(free, larger));
      if (dot(step, times(larger, step)) < 1e-9 || round == 3000) {
        return fitted;
      }
      move(fitted, step);
    }
  }

  static double log10Normal(double z) {
    double x = Math.abs(z);
    return x < 30
        ? Math.log10(Erf.erfc(x / Math.sqrt(2)))
        : (-x * x / 2 - Math.log(x * Math.sqrt(Math.PI / 2))) / Math.log(10);
  }

  /** The least and the greatest log10 P of the methods that may be used in the tails. */
  double[] log10PRange() {
    boolean turned = Arrays.stream(data.g).average().orElseThrow() > 1;
    double[] minor = each(i -> turned ? 2 - data.g[i] : data.g[i]);
    int[] carriers = IntStream.range(0, minor.length).filter(i -> minor[i] > 0).toArray();
    boolean whole = Arrays.stream(minor).allMatch(copies -> copies == (int) copies);
    double[] weights = weights(logOdds);
    double weight = Arrays.stream(carriers).mapToDouble(i -> weights[i]).sum();
    double share = variance / dot(weights, each(i -> minor[i] * minor[i]));
    // A row at the edge of the rule may fall on either side of it.
    DoublePredicate isEnumerated =
        slack ->
            whole
                && (carriers.length <= 10
                    || (carriers.length <= 256 && weight <= 1 + slack && share >= 0.95 - slack));
    DoubleStream.Builder methods = DoubleStream.builder();
    if (isEnumerated.test(0.02)) {
      // The far tail may start at an outcome, and then a slightly different fit loses or gains it.
      methods.add(enumerate(minor, carriers, 1.03)).add(enumerate(minor, carriers, 0.97));
    }
    if (!isEnumerated.test(-0.02)) {
      methods.add(saddlepoint(whole));
    }
    DoubleSummaryStatistics range = methods.build().summaryStatistics();
    return new double[] {range.getMin(), range.getMax()};
  }

  private double saddlepoint(boolean whole) {
    double u = Math.abs(score);
    double[] a = withoutTheCertain();
    double[] weighted = each(i -> chances[i] * (1 - chances[i]) * a[i] * a[i]);
    double stride =
        dot(weighted, each(i -> a[i] * a[i])) / dot(weighted, each(i -> Math.abs(a[i])));
    boolean inTwos =
        IntStream.range(0, a.length)
            .allMatch(
                i -> chances[i] * (1 - chances[i]) < 1e-6 * variance || isNearlyEven(data.g[i]));
    double step = Math.min(inTwos ? 2 : 1, stride);
    if (!whole) {
      double[] towards = each(i -> Math.signum(score) * a[i]);
      double t = tilt(towards, Math.max(u - step / 2, u / 2));
      step =
          Double.isNaN(t) ? step : blurred(step, weights(each(i -> logOdds[i] + t * towards[i])));
    }
    double from = Math.max(u - step / 2, u / 2);
    double up = log10Tail(a, from, u - from);
    double down = log10Tail(each(i -> -a[i]), from, u - from);
    return Math.max(up, down) + Math.log10(1 + Math.pow(10, -Math.abs(up - down)));
  }

  /** What dosages with these weights leave of a step. DosageTailsTest holds the rule to account. */
  private double blurred(double step, double[] weights) {
    TreeMap<Double, Double> byDosage = new TreeMap<>();
    for (int i = 0; i < weights.length; i++) {
      byDosage.merge(Math.rint(200 * data.g[i]) / 200, weights[i], Double::sum);
    }
    ToDoubleFunction<DoubleUnaryOperator> sum =
        term ->
            byDosage.entrySet().stream()
                .mapToDouble(bin -> bin.getValue() * term.applyAsDouble(bin.getKey()))
                .sum();
    double total = sum.applyAsDouble(_ -> 1);
    double median =
        byDosage.keySet().stream()
            .filter(bound -> sum.applyAsDouble(g -> g <= bound ? 1 : 0) >= total / 2)
            .findFirst()
            .orElseThrow();
    double reach =
        sum.applyAsDouble(g -> Math.pow(g - median, 4))
            / sum.applyAsDouble(g -> Math.pow(Math.abs(g - median), 3));
    double most = reach > 0 ? 0 : step;
    for (double length = 1.3 * reach; length > 0.2 * reach; length /= 1.01) {
      double radians = 2 * Math.PI / length;
      double kept =
          Math.hypot(
              sum.applyAsDouble(g -> Math.cos(radians * g)),
              sum.applyAsDouble(g -> Math.sin(radians * g)));
      most = Math.max(most, Math.min(length, step) * Math.exp(2 * (kept - total)));
    }
    return most;
  }

  private static boolean isNearlyEven(double copies) {
    return Math.abs(Math.IEEEremainder(copies, 2)) < 0.10002;
  }

  /** A sample whose log odds go on growing has no chance of the other outcome in the limit. */
  private double[] withoutTheCertain() {
    double[] later = logOdds.clone();
    for (int round = 0; round < 5; round++) {
      double[] misses = each(i -> data.y[i] == 1 ? expit(-later[i]) : -expit(later[i]));
      move(later, projection(misses, orthonormal(data.x, weights(later))));
    }
    return each(i -> Math.abs(later[i] - logOdds[i]) > 0.01 ? 0 : adjusted[i]);
  }

  private double enumerate(double[] minor, int[] carriers, double farTail) {
    double seen =
        Arrays.stream(carriers).mapToDouble(i -> minor[i] * (data.y[i] - chances[i])).sum();
    double[] ofCopies = {1};
    for (int i : carriers) {
      double[] next = new double[ofCopies.length + (int) minor[i]];
      for (int copies = 0; copies < ofCopies.length; copies++) {
        next[copies] += ofCopies[copies] * (1 - chances[i]);
        next[copies + (int) minor[i]] += ofCopies[copies] * chances[i];
      }
      ofCopies = next;
    }
    double mean = dot(minor, chances);
    double p = 0;
    for (int copies = 0; copies < ofCopies.length; copies++) {
      double ratio = (copies - mean) / seen;
      p += ratio >= 1 - 1e-7 || ratio <= -farTail ? ofCopies[copies] : 0;
    }
    return Math.log10(p);
  }

  /** The saddlepoint, or NaN beyond the score's range. */
  private double tilt(double[] a, double u) {
    double mean = dot(a, chances);
    UnivariateFunction slope = t -> dot(a, each(i -> expit(logOdds[i] + t * a[i]))) - mean - u;
    double end = 0.5;
    for (; slope.value(end) <= 0; end *= 2) {
      if (end > 1e5) {
        return Double.NaN;
      }
    }
    return new BrentSolver(1e-8).solve(1000, slope, 0, end);
  }

  private double log10Tail(double[] a, double u, double halfStep) {
    double t = tilt(a, u);
    if (Double.isNaN(t)) {
      return Double.NEGATIVE_INFINITY;
    }
    double mean = dot(a, chances);
    double cumulant = 0;
    double curvature = 0;
    for (int i = 0; i < a.length; i++) {
      double tilted = logOdds[i] + t * a[i];
      cumulant += Math.max(tilted, 0) + Math.log1p(Math.exp(-Math.abs(tilted)));
      cumulant -= Math.max(logOdds[i], 0) + Math.log1p(Math.exp(-Math.abs(logOdds[i])));
      curvature += a[i] * a[i] * expit(tilted) * expit(-tilted);
    }
    double w = Math.sqrt(2 * (t * (u + mean) - cumulant));
    double ofSteps = halfStep > 0 ? Math.log10(t * halfStep / Math.sinh(t * halfStep)) : 0;
    return log10Normal(w + Math.log(t * Math.sqrt(curvature) / w) / w) - Math.log10(2) + ofSteps;
  }
}
