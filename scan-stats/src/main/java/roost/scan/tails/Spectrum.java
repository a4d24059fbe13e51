package roost.scan.tails;

import roost.scan.stats.Exponential;

/**
 * The characteristic function of a sum of independent terms, at evenly spaced frequencies from 0.
 */
final class Spectrum {
  /** A value with less chance than this, among all who draw, is taken as 0. */
  private static final double UNSEEN = 1e-8;

  private final double step;
  private final double[] real;
  private final double[] imaginary;

  /** Those of one term. */
  private final double[] ownReal;

  private final double[] ownImaginary;
  private final Waves waves;

  /** Starts with a normal term. */
  Spectrum(int points, double step, double mean, double variance) {
    this.step = step;
    real = new double[points];
    imaginary = new double[points];
    ownReal = new double[points];
    ownImaginary = new double[points];
    waves = new Waves(points);
    waves.add(step * mean, 1);
    waves.takeSums(ownReal, ownImaginary);
    for (int k = 0; k < points; k++) {
      double damping = Exponential.of(-variance * (k * step) * (k * step) / 2);
      real[k] = damping * ownReal[k];
      imaginary[k] = damping * ownImaginary[k];
    }
  }

  /** Adds so many draws from some values, times a sign, to the sum. */
  void multiply(double[] values, double sign, double[] chances, int count) {
    double unseen = 0;
    for (int i = 0; i < values.length; i++) {
      if (chances[i] * count > UNSEEN) {
        waves.add(sign * step * values[i], chances[i]);
      } else {
        unseen += chances[i];
      }
    }
    waves.add(0, unseen);
    waves.takeSums(ownReal, ownImaginary);
    for (int left = count; left > 0; left >>= 1) {
      if ((left & 1) == 1) {
        multiply(real, imaginary, ownReal, ownImaginary);
      }
      multiply(ownReal, ownImaginary, ownReal, ownImaginary);
    }
  }

  private static void multiply(double[] real, double[] imaginary, double[] byReal, double[] by) {
    for (int k = 0; k < real.length; k++) {
      double next = real[k] * byReal[k] - imaginary[k] * by[k];
      imaginary[k] = real[k] * by[k] + imaginary[k] * byReal[k];
      real[k] = next;
    }
  }

  /** The real part of ∫ φ(ω) / (t + iω) dω from 0 on. */
  double integralOver(double t) {
    double sum = real[0] / t / 2;
    for (int k = 1; k < real.length; k++) {
      double frequency = k * step;
      sum += (real[k] * t + imaginary[k] * frequency) / (t * t + frequency * frequency);
    }
    return sum * step;
  }
}
