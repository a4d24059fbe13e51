package roost.scan.sums;

import java.util.Arrays;

/**
 * Bounds what floats have done to one row's sums over its uncalled samples, and over the carriers
 * that lack its phenotype. It is reused. The proof
 * is in journal/linear-rows.md.
 */
public final class FloatError {
  /** Of one rounding, with room for the products of those that {@link #SMALL} allows. */
  private static final double UNIT = 1.03 * 0x1p-24;

  /** The bounds hold while the covariates' products are right to this share. */
  private static final double SMALL = 0.01;

  /** Runs in floats are so short that a row should have about this error, as a share of SE. */
  private static final double EXPECTED = 3e-6;

  /** Shorter runs are no quicker than doubles, and longer ones leave the first cache. */
  static final int SHORTEST_RUN = 12;

  private static final int LONGEST_RUN = 160;

  /**
   * Bounds √Σ(|v|·|x|)² over those samples, for coefficients v.
   *
   * @param slopes the slopes' part
   * @param levels the intercepts' part
   */
  public record Reach(double slopes, double levels) {
    double whole() {
      return slopes + levels;
    }
  }

  /** Each covariate's squares, and each level's number, over all that was summed in floats. */
  final double[] squares;

  final double[] counts;

  /** Σr² over the uncalled samples. */
  double outcome;

  /** The most samples whose products with r were added up in floats. */
  int run;

  /** The most times that a product of two covariates has been rounded. */
  int roundings;

  /** Of the samples whose genotypes were summed in floats: each covariate's √Σx², and √Σg². */
  double[] carrierLengths = {};

  double genotypeLength;

  /** The most of them that were added up in floats, or 0. */
  int carrierRun;

  private final Layout layout;

  /** Starts as that of sums without floats. */
  public FloatError(Layout layout) {
    this.layout = layout;
    squares = new double[layout.slopes()];
    counts = new double[layout.levels()];
  }

  /**
   * How many of a variant's uncalled samples may have their products with r added up in floats, or
   * 0. It expects {@link #ofResiduals} from the sums over all slots, so no phenotype has a say.
   *
   * @param carriers those sums, in the usual layout
   */
  static int runFor(Layout layout, double[] carriers, int uncalled, int called) {
    double size = Math.abs(carriers[Layout.COPIES]);
    for (int j = 1; j < layout.columns(); j++) {
      double product = 0;
      for (int level = 0; level < layout.levels(); level++) {
        product += carriers[layout.carriers(level) + j];
      }
      size += Math.abs(product);
    }
    double copies = carriers[Layout.COPIES];
    double squares = carriers[Layout.SQUARES] - copies * copies / called;
    double run = EXPECTED * Math.sqrt(squares) * called / (UNIT * size * uncalled);
    return run >= SHORTEST_RUN ? (int) Math.min(run, LONGEST_RUN) : 0;
  }

  void clear() {
    Arrays.fill(squares, 0);
    Arrays.fill(counts, 0);
    outcome = 0;
    run = 0;
    roundings = 0;
  }

  /** Whether nothing was summed in floats. */
  public boolean isNone() {
    return roundings == 0 && outcome == 0 && !hasCarriers();
  }

  public boolean hasCarriers() {
    return carrierRun > 0;
  }

  /** The coefficients are the slopes, and then the intercepts. */
  public Reach reach(double[] coefficients) {
    double slopes = 0;
    for (int j = 0; j < squares.length; j++) {
      slopes += Math.abs(coefficients[j]) * Math.sqrt(squares[j]);
    }
    double levels = 0;
    for (int level = 0; level < counts.length; level++) {
      double intercept = coefficients[squares.length + level];
      levels += intercept * intercept * counts[level];
    }
    return new Reach(slopes, Math.sqrt(levels));
  }

  /**
   * The most that vᵀHv can have changed for any v, as a share of it, or NaN if that is not small.
   *
   * @param amplification bounds (Σ|v|)² / vᵀHv for slopes v
   * @param farthestMean the largest size of a covariate's mean in a level
   * @param called the sums over the called samples
   */
  public double share(double amplification, double farthestMean, double[] called) {
    double all = 0;
    double ratio = 0;
    for (int level = 0; level < counts.length; level++) {
      double left = called[layout.weights(level)];
      all += counts[level];
      ratio = Math.max(ratio, left > 0 ? counts[level] / left : 0);
    }
    double reach =
        Math.sqrt(amplification) * (Math.sqrt(mostSquares()) + farthestMean * Math.sqrt(all))
            + Math.sqrt(ratio);
    double share = roundings * UNIT * reach * reach;
    return Math.max(share, roundings * UNIT) <= SMALL ? share : Double.NaN;
  }

  private double mostSquares() {
    double most = 0;
    for (double each : squares) {
      most = Math.max(most, each);
    }
    return most;
  }

  /** In any one sum of products of two covariates. */
  public double ofOneProduct() {
    return roundings * UNIT * mostSquares();
  }

  /** In uᵀHv, from the covariates' products. The counts among them are exact. */
  public double ofProducts(Reach u, Reach v, double share) {
    return roundings * UNIT * ((1 + 2 * share) * u.whole() * v.whole() - u.levels() * v.levels());
  }

  /** In v·Σrx. */
  public double ofResiduals(Reach v, double share) {
    return (1 + 4 * share) * UNIT * Math.sqrt(outcome) * ((2 + run) * v.slopes() + (1 + run) * v.levels());
  }

  /** In v·Σgx, with g in copies. Σg is exact. */
  public double ofCarriers(double[] coefficients, double share) {
    double reach = 0;
    for (int j = 0; hasCarriers() && j < carrierLengths.length; j++) {
      reach += Math.abs(coefficients[j]) * carrierLengths[j];
    }
    return (1 + 4 * share) * (1 + carrierRun) * UNIT * genotypeLength * reach;
  }

  /**
   * The square of what that can do to L⁻¹Σgx, which is V's error of the second order.
   *
   * @param amplification as for {@link #share}
   */
  public double ofCarriersSquared(double amplification) {
    double longest = 0;
    for (int j = 0; hasCarriers() && j < carrierLengths.length; j++) {
      longest = Math.max(longest, carrierLengths[j]);
    }
    double most = (1 + carrierRun) * UNIT * genotypeLength * longest;
    return 2 * amplification * most * most;
  }

  /** In Σg². */
  public double ofCarriersSquares() {
    return carrierRun * UNIT * genotypeLength * genotypeLength;
  }

  /** In Σr². */
  public double ofOutcome() {
    return (2 + run) * UNIT * outcome;
  }
}
