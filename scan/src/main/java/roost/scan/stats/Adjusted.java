package roost.scan.stats;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.function.IntUnaryOperator;
import roost.scan.sums.Design;
import roost.scan.sums.Layout;

/**
 * The genotype g and the residual r of the called samples, each less its weighted regression on the
 * covariates. Both tests start from these. It is reused, and g is in copies.
 */
final class Adjusted {
  private static final double MONOMORPHIC = 1e-9;

  final Equations equations;

  /** L⁻¹Σrx and L⁻¹Σgwx. */
  final double[] residual;

  final double[] genotype;

  private final Layout layout;
  private final IntUnaryOperator residualsAt;
  private final IntUnaryOperator carriersAt;

  /** Σr, Σgw and Σg²w. */
  double residualSum;

  double firstMoment;
  double secondMoment;

  /** How much of Σgr the covariates explain. */
  double explainedScore;

  /** How much of Σr²/w they explain. */
  double explainedSquares;

  /** U = Σg̃r and V = Σwg̃². */
  double score;

  double variance;

  Adjusted(Design design) {
    layout = design.layout();
    equations = new Equations(design);
    residual = equations.newVector();
    genotype = equations.newVector();
    residualsAt = layout::residuals;
    carriersAt = layout::carriers;
  }

  /** Takes one phenotype's sums over the called samples, and over the carriers with g in units. */
  void set(double[] samples, double[] carriers) {
    equations.factor(samples);
    equations.whiten(samples, residualsAt, residual);
    equations.whiten(carriers, carriersAt, genotype);
    for (int i = 0; i < genotype.length; i++) {
      genotype[i] *= 1.0 / UNITS_PER_COPY;
    }
    residualSum = 0;
    firstMoment = 0;
    for (int level = 0; level < layout.levels(); level++) {
      residualSum += samples[layout.residuals(level)];
      firstMoment += carriers[layout.carriers(level)];
    }
    firstMoment /= UNITS_PER_COPY;
    secondMoment = carriers[Layout.SQUARES] / UNITS_PER_COPY / UNITS_PER_COPY;
    explainedScore = Equations.dot(genotype, residual);
    explainedSquares = Equations.dot(residual, residual);
    score = carriers[Layout.SCORE] / UNITS_PER_COPY - explainedScore;
    variance = secondMoment - Equations.dot(genotype, genotype);
  }

  /** Whether the covariates leave nothing of g but rounding. */
  boolean isMonomorphic() {
    return !(variance > MONOMORPHIC * secondMoment) || secondMoment <= 0;
  }
}
