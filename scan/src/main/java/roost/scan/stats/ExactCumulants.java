package roost.scan.stats;

/** The cumulant function of U = Σa(Y − μ), with a term for every sample. */
final class ExactCumulants implements Saddlepoint.Cumulants {
  private final double[] adjusted;
  private final LogisticModel model;
  private final double stride;

  /** Takes each sample's a. */
  ExactCumulants(double[] adjusted, LogisticModel model) {
    this.adjusted = adjusted;
    this.model = model;
    double cubes = 0;
    double fourths = 0;
    for (int i = 0; i < adjusted.length; i++) {
      double a = Math.abs(adjusted[i]);
      cubes += model.weights[i] * a * a * a;
      fourths += model.weights[i] * a * a * a * a;
    }
    stride = Math.min(1, fourths / cubes);
  }

  @Override
  public double errorAt(double t) {
    return 0;
  }

  @Override
  public double stride() {
    return stride;
  }

  /** Each term is seen from its likelier outcome, so that tiny chances keep their digits. */
  @Override
  public Saddlepoint.Point at(double t) {
    LogSum logs = new LogSum();
    double value = 0;
    double slope = 0;
    double curvature = 0;
    for (int i = 0; i < adjusted.length; i++) {
      double a = model.logOdds[i] > 0 ? -adjusted[i] : adjusted[i];
      double miss = Math.abs(model.residuals[i]);
      double chance = miss <= 0.5 ? miss : model.weights[i] / miss;
      double tilted = t * a - Math.abs(model.logOdds[i]);
      double odds = Exponential.of(tilted);
      double inverse = 1 / (1 + odds);
      logs.addLogOf((1 + odds) * (1 - chance));
      value += Math.max(0, tilted - Exponential.LIMIT) - t * a * chance;
      slope += a * (odds * inverse - chance);
      curvature += a * a * (odds * inverse) * inverse;
    }
    return new Saddlepoint.Point(value + logs.value(), slope, curvature);
  }
}
