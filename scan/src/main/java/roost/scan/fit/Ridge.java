package roost.scan.fit;

/** The constants of REGENIE's method. */
final class Ridge {
  static final int FOLDS = 5;

  /** How many shares of variance are tried at each level. */
  static final int SHARES = 5;

  /** The variants of a full block. */
  static final int BLOCK = 1000;

  static final int MOST_VARIANTS = 1_000_000;

  /** The model's variants lie on contigs 1 to this. */
  static final int CONTIGS = 22;

  private static final double[] VALUES = {0.01, 0.25, 0.5, 0.75, 0.99};

  private Ridge() {}

  static double share(int index) {
    return VALUES[index];
  }

  static double penalty(int predictors, int share) {
    return predictors * (1 - VALUES[share]) / VALUES[share];
  }
}
