package roost.scan.stats;

import java.util.Optional;

/**
 * The logistic model without a genotype, fitted by Newton's method. With w = μ(1 − μ), it keeps the
 * covariates times √w and the residuals over √w, whose plain products are the score test's sums.
 *
 * <p>Where a group has no cases, as at a site that sent only controls, its μ tends to 0 and its
 * weight with it. That limit is the right fit, so it is no error.
 */
public final class LogisticFit {
  private static final int MAX_STEPS = 100;
  private static final double CONVERGED = 1e-10;
  private static final double MIN_WEIGHT = 1e-16;

  /** A log-likelihood this near 0 means that every sample is predicted for certain. */
  private static final double SEPARATED = -1e-3;

  private final Basis weighted;
  private final double[] residuals;

  private LogisticFit(Basis covariates, double[] isCase, double[] logOdds) {
    double[] roots = new double[isCase.length];
    residuals = new double[isCase.length];
    for (int i = 0; i < isCase.length; i++) {
      double ifCase = 1 / (1 + StrictMath.exp(-logOdds[i]));
      double ifControl = 1 / (1 + StrictMath.exp(logOdds[i]));
      roots[i] = Math.sqrt(Math.max(ifCase * ifControl, MIN_WEIGHT));
      residuals[i] = (isCase[i] == 1 ? ifControl : -ifCase) / roots[i];
    }
    weighted = new Basis(roots);
    for (int j = 1; j < covariates.size(); j++) {
      double[] column = covariates.column(j).clone();
      for (int i = 0; i < column.length; i++) {
        column[i] *= roots[i];
      }
      // A column that only weightless samples tell from the others is rightly left out.
      weighted.add(column);
    }
  }

  /** Empty if the covariates separate the cases from the controls. */
  public static Optional<LogisticFit> of(Basis covariates, double[] isCase) {
    double[] logOdds = new double[isCase.length];
    double likelihood = logLikelihood(isCase, logOdds);
    for (int steps = 0; steps < MAX_STEPS && likelihood < SEPARATED; steps++) {
      LogisticFit fit = new LogisticFit(covariates, isCase, logOdds);
      double[] step = fit.residuals.clone();
      fit.weighted.removeFrom(step);
      double gain = 0;
      for (int i = 0; i < step.length; i++) {
        double projected = fit.residuals[i] - step[i];
        gain += projected * projected;
        step[i] = projected / fit.weighted.column(0)[i];
      }
      if (gain < CONVERGED) {
        return Optional.of(fit);
      }
      likelihood = climb(isCase, logOdds, step, likelihood);
    }
    return Optional.empty();
  }

  /** Takes the step, halved until the fit is no worse, and returns the new log-likelihood. */
  private static double climb(double[] isCase, double[] logOdds, double[] step, double before) {
    double[] start = logOdds.clone();
    double after = Double.NEGATIVE_INFINITY;
    for (double share = 1; share > 1e-9 && !(after >= before * (1 + 1e-9)); share /= 2) {
      for (int i = 0; i < start.length; i++) {
        logOdds[i] = start[i] + share * step[i];
      }
      after = logLikelihood(isCase, logOdds);
    }
    return after;
  }

  private static double logLikelihood(double[] isCase, double[] logOdds) {
    double sum = 0;
    for (int i = 0; i < isCase.length; i++) {
      sum -= StrictMath.log1p(StrictMath.exp(isCase[i] == 1 ? -logOdds[i] : logOdds[i]));
    }
    return sum;
  }

  public Basis weighted() {
    return weighted;
  }

  double[] residuals() {
    return residuals;
  }
}
