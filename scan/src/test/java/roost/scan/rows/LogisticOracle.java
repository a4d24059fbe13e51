package roost.scan.rows;

import static roost.scan.rows.Regression.dot;
import static roost.scan.rows.Regression.orthonormal;
import static roost.scan.rows.Regression.residual;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.apache.commons.math3.analysis.UnivariateFunction;
import org.apache.commons.math3.analysis.solvers.BrentSolver;
import org.apache.commons.math3.special.Erf;

/** The case/control results of one variant, from fits on all of its called samples. */
final class LogisticOracle {
  record Effect(double beta, double error) {}

  final double score;
  final double variance;

  private final Regression data;
  private final double[] logOdds;
  private final double[] chances;
  private final double[] adjusted;

  LogisticOracle(Regression data) {
    this.data = data;
    double share = Arrays.stream(data.y).average().orElseThrow();
    logOdds = each(_ -> Math.log(share / (1 - share)));
    for (double gain = 1; gain > 1e-9; ) {
      double[] mu = each(i -> expit(logOdds[i]));
      double[] roots = roots(mu);
      double[] step = projection(each(i -> (data.y[i] - mu[i]) / roots[i]), data.x, roots);
      gain = dot(step, step);
      move(logOdds, each(i -> step[i] / roots[i]));
    }
    chances = each(i -> expit(logOdds[i]));
    double[] roots = roots(chances);
    double[] rest = residual(each(i -> data.g[i] * roots[i]), weighted(data.x, roots));
    adjusted = each(i -> rest[i] / roots[i]);
    score = dot(adjusted, each(i -> data.y[i] - chances[i]));
    variance = dot(rest, rest);
  }

  private double[] each(IntToDoubleFunction value) {
    return IntStream.range(0, data.y.length).mapToDouble(value).toArray();
  }

  private static double expit(double x) {
    return 1 / (1 + Math.exp(-x));
  }

  private double[] roots(double[] mu) {
    return each(i -> Math.sqrt(Math.max(mu[i] * (1 - mu[i]), 1e-18)));
  }

  private List<double[]> weighted(List<double[]> columns, double[] roots) {
    return orthonormal(columns.stream().map(column -> each(i -> column[i] * roots[i])).toList());
  }

  private double[] projection(double[] vector, List<double[]> columns, double[] roots) {
    double[] rest = residual(vector, weighted(columns, roots));
    return each(i -> vector[i] - rest[i]);
  }

  /** Returns the share of the step that it took. */
  private static double move(double[] logOdds, double[] step) {
    double share = Math.min(1, 3 / Arrays.stream(step).map(Math::abs).max().orElseThrow());
    Arrays.setAll(logOdds, i -> logOdds[i] + share * step[i]);
    return share;
  }

  double z() {
    return score / Math.sqrt(variance);
  }

  /** The peak of Firth's likelihood that lies uphill from an effect. */
  Effect firth(double start) {
    double[] fitted = each(i -> logOdds[i] + start * adjusted[i]);
    List<double[]> columns = new ArrayList<>(data.x);
    columns.add(data.g);
    double[] alone = residual(data.g, data.x);
    for (int round = 0; ; round++) {
      double[] mu = each(i -> expit(fitted[i]));
      double[] roots = roots(mu);
      List<double[]> basis = weighted(columns, roots);
      double[] leverages = new double[mu.length];
      basis.forEach(unit -> Arrays.setAll(leverages, i -> leverages[i] + unit[i] * unit[i]));
      double[] larger = each(i -> roots[i] * Math.sqrt(1 + leverages[i]));
      double[] step =
          projection(
              each(i -> (data.y[i] - mu[i] + leverages[i] * (0.5 - mu[i])) / larger[i]),
              columns,
              larger);
      if (dot(step, step) < 1e-7 || round == 1000) {
        double information = dot(basis.getLast(), each(i -> data.g[i] * roots[i]));
        return new Effect(dot(alone, fitted) / dot(alone, alone), 1 / Math.abs(information));
      }
      move(fitted, each(i -> step[i] / larger[i]));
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
    if (whole && carriers.length <= 10) {
      // The far tail may start at an outcome, and then a slightly different fit loses or gains it.
      return new double[] {enumerate(minor, carriers, 1.03), enumerate(minor, carriers, 0.97)};
    }
    double u = Math.abs(score);
    return new double[] {saddlepoint(u), saddlepoint(whole ? u : Math.max(u - 0.5, u / 2))};
  }

  private double enumerate(double[] minor, int[] carriers, double farTail) {
    double seen =
        Arrays.stream(carriers).mapToDouble(i -> minor[i] * (data.y[i] - chances[i])).sum();
    double p = 0;
    for (int cases = 0; cases < 1 << carriers.length; cases++) {
      double chance = 1;
      double sum = 0;
      for (int j = 0; j < carriers.length; j++) {
        int y = (cases >> j) & 1;
        chance *= y == 1 ? chances[carriers[j]] : 1 - chances[carriers[j]];
        sum += minor[carriers[j]] * (y - chances[carriers[j]]);
      }
      p += sum / seen >= 1 - 1e-7 || sum / seen <= -farTail ? chance : 0;
    }
    return Math.log10(p);
  }

  private double saddlepoint(double u) {
    double up = log10Tail(adjusted, u);
    double down = log10Tail(each(i -> -adjusted[i]), u);
    return Math.max(up, down) + Math.log10(1 + Math.pow(10, -Math.abs(up - down)));
  }

  private double log10Tail(double[] a, double u) {
    double mean = dot(a, chances);
    UnivariateFunction slope = t -> dot(a, each(i -> expit(logOdds[i] + t * a[i]))) - mean - u;
    double end = 0.5;
    for (; slope.value(end) <= 0; end *= 2) {
      if (end > 1e5) {
        return Double.NEGATIVE_INFINITY;
      }
    }
    double t = new BrentSolver(1e-8).solve(1000, slope, 0, end);
    double cumulant = 0;
    double curvature = 0;
    for (int i = 0; i < a.length; i++) {
      double tilted = logOdds[i] + t * a[i];
      cumulant += Math.max(tilted, 0) + Math.log1p(Math.exp(-Math.abs(tilted)));
      cumulant += Math.log1p(-chances[i]);
      curvature += a[i] * a[i] * expit(tilted) * expit(-tilted);
    }
    double w = Math.sqrt(2 * (t * (u + mean) - cumulant));
    return log10Normal(w + Math.log(t * Math.sqrt(curvature) / w) / w) - Math.log10(2);
  }
}
