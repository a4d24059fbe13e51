package roost.scan.join;

import roost.scan.genotype.Units;

/** An allele's {@link Piece#UNITS_PER_COPY units} among so many called samples. */
record Frequency(long units, long called) {
  static final Frequency NONE = new Frequency(0, 0);

  /** By so much may batches differ beyond chance, and with it. */
  private static final double DRIFT = 0.05;

  private static final double MOST_APART = 0.2;

  /** Two indels are further apart if most have the reference. One seldom is, between continents. */
  static final double FAR = 0.5;

  Frequency plus(Frequency other) {
    return new Frequency(units + other.units, called + other.called);
  }

  Frequency minus(Frequency part) {
    return new Frequency(units - part.units, called - part.called);
  }

  /** Whether so many samples would be far from another frequency if they had it turned round. */
  boolean wouldShowFlipOf(Frequency other) {
    long turned = Math.round((1 - other.share()) * called * Units.BOTH_COPIES);
    return new Frequency(turned, called).isFarFrom(other);
  }

  Frequency ofOtherAllele() {
    return new Frequency(called * Units.BOTH_COPIES - units, called);
  }

  double share() {
    return (double) units / (called * Units.BOTH_COPIES);
  }

  /** False if either has no call. */
  boolean isLike(Frequency other) {
    double both = plus(other).share();
    double error = Math.sqrt(both * (1 - both) * (0.5 / called + 0.5 / other.called));
    return gapTo(other) <= Math.min(MOST_APART, DRIFT + 3 * error);
  }

  /** Never for a handful of samples, whose own calls would otherwise decide whether they count. */
  boolean isFarFrom(Frequency other) {
    double largestError = Math.sqrt(0.125 / called + 0.125 / other.called);
    return gapTo(other) > FAR + 4 * largestError;
  }

  double gapTo(Frequency other) {
    return Math.abs(share() - other.share());
  }
}
