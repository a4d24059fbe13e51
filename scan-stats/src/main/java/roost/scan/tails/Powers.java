package roost.scan.tails;

/** Sums of products of g and r, to all of which a sample without a copy adds nothing. Reused. */
final class Powers {
  /** Σg, Σg², Σg³ and Σg⁴. */
  double g;

  double g2;
  double g3;
  double g4;

  /** Σgr, Σg²r and Σg³r. */
  double gr;

  double g2r;
  double g3r;

  /** Σgr² and Σg²r². */
  double gr2;

  double g2r2;

  void clear() {
    g = g2 = g3 = g4 = gr = g2r = g3r = gr2 = g2r2 = 0;
  }

  void add(double copies, double residual) {
    double square = copies * copies;
    double product = copies * residual;
    g += copies;
    g2 += square;
    g3 += square * copies;
    g4 += square * square;
    gr += product;
    g2r += product * copies;
    g3r += product * square;
    gr2 += product * residual;
    g2r2 += product * product;
  }
}
