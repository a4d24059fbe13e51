package roost.scan.casecontrol;

import roost.scan.stats.Exponential;

/**
 * A row's quadratic part takes μ to change by w(constant + slope·Δ) when the log odds move by Δ.
 * Any line gives the right answer, and the nearest leaves the least to chance.
 */
record Tangent(double constant, double slope) {
  /** For a sample with some chance, at some Δ. */
  static Tangent at(double chance, double shift) {
    double growth = Exponential.of(shift);
    double inverse = 1 / (1 + chance * (growth - 1));
    double slope = growth * inverse * inverse;
    return new Tangent((growth - 1) * inverse - slope * shift, slope);
  }
}
