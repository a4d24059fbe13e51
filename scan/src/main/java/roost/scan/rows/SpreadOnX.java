package roost.scan.rows;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.List;
import java.util.OptionalDouble;
import java.util.function.IntToDoubleFunction;
import roost.scan.levels.LevelFit;
import roost.scan.stats.PValues;

/**
 * Raises the P of an additive row on X if the phenotype spreads more in the sex that has most say
 * in it. A man's 0 or 2 varies twice as much as a woman's copies, and no covariate need show who he
 * is. See journal/sex-and-ploidy.md.
 */
final class SpreadOnX {
  /** Beyond this the variance alone says too little, and the row is fitted with the sex. */
  private static final double LOG10_FAR_FROM_A_HIT = -3;

  /** The sums of one sex. */
  private static final class Sums {
    double count;
    double squares;
    double fourths;
    double copies;
    double squaredCopies;

    Sums(BitSet slots, IntToDoubleFunction residuals) {
      for (int slot = slots.nextSetBit(0); slot >= 0; slot = slots.nextSetBit(slot + 1)) {
        double residual = residuals.applyAsDouble(slot);
        count++;
        squares += residual * residual;
        fourths += residual * residual * residual * residual;
      }
    }

    void addCarrier(double g) {
      copies += g;
      squaredCopies += g * g;
    }

    /** Σ(g − mean)². */
    double say(double mean) {
      return squaredCopies - 2 * mean * copies + count * mean * mean;
    }
  }

  private SpreadOnX() {}

  static boolean concerns(Study study, Variant variant) {
    return variant.haploids() != null
        && !variant.halved()
        && variant.copies() == null
        && !study.hasSexCovariate();
  }

  /** Empty if the row's own stands. */
  static OptionalDouble log10P(GuardedRow row) {
    BitSet women = row.used();
    BitSet men = requireNonNull(row.variant().haploids()).toBits();
    men.and(women);
    women.andNot(men);
    double ratio = varianceRatio(row.variant(), men, women, row::residual);
    if (!(-row.log10P() * PValues.LN_10 * (1 - 1 / ratio) > GuardedRow.KEPT)) {
      return OptionalDouble.empty();
    }
    return row.log10P() < LOG10_FAR_FROM_A_HIT
        ? row.log10PBeside(List.of(SexesOnX.indicator(men, row.slots())), List.of(men))
        : OptionalDouble.of(
            PValues.log10Normal(PValues.normalDeviate(row.log10P()) / Math.sqrt(ratio)));
  }

  /** The score's variance over what one spread would give, or 1 if the sexes' may be alike. */
  private static double varianceRatio(
      Variant variant, BitSet men, BitSet women, IntToDoubleFunction residuals) {
    Sums male = new Sums(men, residuals);
    Sums female = new Sums(women, residuals);
    double count = male.count + female.count;
    double variance = (male.squares + female.squares) / count;
    double ofSquares = (male.fourths + female.fourths) / count - variance * variance;
    double ofMen = male.squares / male.count;
    double ofWomen = female.squares / female.count;
    double error = Math.sqrt(ofSquares * (1 / male.count + 1 / female.count));
    if (!(Math.abs(ofMen - ofWomen) > GuardedRow.CLEAR * error)) {
      return 1;
    }
    LevelFit.Genotype.of(variant.calls().carriers())
        .addTo(
            (slot, g) -> {
              if (men.get(slot) || women.get(slot)) {
                (men.get(slot) ? male : female).addCarrier(g);
              }
            });
    double mean = (male.copies + female.copies) / count;
    return (male.say(mean) * ofMen + female.say(mean) * ofWomen)
        / ((male.say(mean) + female.say(mean)) * variance);
  }
}
