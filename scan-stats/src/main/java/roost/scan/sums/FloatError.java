package roost.scan.sums;

import java.util.Arrays;

/**
 * Bounds what floats have done to one row's sums over its uncalled samples. It is reused. The proof
 * is in journal/linear-rows.md, and for runs in journal/linear-rows-on-real-people.md.
 */
public final class FloatError {
  /** Of one rounding, with room for the products of those that {@link #SMALL} allows. */
  private static final double UNIT = 1.03 * 0x1p-24;

  /** The bounds hold while the covariates' products are right to this share. */
  private static final double SMALL = 0.01;

  /** Runs in floats are so short that a row should have about this error, as a share of SE. */
  private static final double EXPECTED = 3e-6;

  /** Shorter runs are no quicker than doubles, and longer ones leave the first cache. */
  private static final int SHORTEST_RUN = 12;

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
    if (uncalled < LONGEST_RUN) {
      // So few take no time worth a digit.
      return 0;
    }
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
    return roundings == 0 && outcome == 0;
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
    return (1 + 4 * share)
        * UNIT
        * Math.sqrt(outcome)
        * ((2 + run) * v.slopes() + (1 + run) * v.levels());
  }

  /** In Σr². */
  public double ofOutcome() {
    return (2 + run) * UNIT * outcome;
  }
}
