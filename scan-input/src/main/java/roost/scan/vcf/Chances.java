package roost.scan.vcf;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import roost.scan.genotype.Genotypes;
import roost.scan.genotype.Units;

/**
 * Adds to an allele's dosages each sample's chance of one copy, which --test needs. The chances of
 * none and of two are rounded, and the dosage is set from them, so that a chance of 0 stays exactly
 * 0 whichever allele is tested. It is reused.
 */
public final class Chances {
  private static final double JUST_UNDER_TWO = 2 - 1.0 / UNITS_PER_COPY;

  /** Far more than a DS and a GP of one or two decimals can differ by. */
  private static final int MOST_APART = UNITS_PER_COPY / 5;

  /** Three values of two decimals can't fall further short of 1 by rounding. */
  private static final double LEAST_WHOLE_SUM = 0.984;

  private char[] dosages = {};
  private char[] oneCopy = {};
  private long[] given = {};
  private VcfHeader header = VcfHeader.EMPTY;
  private boolean opposite;

  /**
   * @param allele as the record numbers them, from 0
   * @param opposite whether the dosages count all other alleles instead
   */
  void addTo(Genotypes genotypes, int allele, boolean opposite, RecordCalls calls, VcfHeader header)
      throws MalformedLine {
    this.header = header;
    this.opposite = opposite;
    dosages = genotypes.useDosages();
    oneCopy = genotypes.useChancesOfOneCopy();
    Arrays.fill(oneCopy, 0, genotypes.samples(), (char) 0);
    given = given.length < genotypes.words() ? new long[genotypes.words()] : given;
    Arrays.fill(given, 0);
    calls.giveChances(allele, genotypes, this);
    for (int word = 0; word < genotypes.words(); word++) {
      for (long left = undecided(genotypes, word) & ~given[word]; left != 0; left &= left - 1) {
        takeAsCall(word << 6 | Long.numberOfTrailingZeros(left), calls);
      }
    }
  }

  private void takeAsCall(int column, RecordCalls calls) throws MalformedLine {
    if (dosages[column] != UNITS_PER_COPY
        || (calls.withoutDosage(column >>> 6) >>> column & 1) == 0) {
      throw header.inColumn(
          column,
          new MalformedLine(
              "there is a dosage, but no GP or HDS, which a recessive or dominant test needs; scan without --dosage to test the calls"));
    }
    oneCopy[column] = UNITS_PER_COPY;
  }

  /** One word of the called diploid samples. A haploid one is never heterozygous. */
  static long wanted(Genotypes dosages, int word) {
    long[] haploids = dosages.haploids();
    return dosages.called(word) & (haploids == null ? -1 : ~haploids[word]);
  }

  /** Those of them whose dosage is neither 0 nor 2, and so leaves the genotype open. */
  public static long undecided(Genotypes dosages, int word) {
    return wanted(dosages, word) & dosages.above(word, 0) & ~dosages.above(word, JUST_UNDER_TWO);
  }

  /** Takes a sample's weights of no, one and two copies. They say nothing if all are 0, or NaN. */
  public void setGenotypes(int column, double none, double one, double two) throws MalformedLine {
    double total = none + one + two;
    if (!(total > 0)) {
      return;
    }
    double each = 1 / total;
    int ofNone = Units.of((opposite ? two : none) * each);
    int ofTwo = Math.min(Units.of((opposite ? none : two) * each), UNITS_PER_COPY - ofNone);
    int dosage = UNITS_PER_COPY + ofTwo - ofNone;
    if (Math.abs(dosage - dosages[column]) > MOST_APART) {
      throw header.inColumn(
          column,
          new MalformedLine(
              "DS, HDS and GP disagree, as when a tool has split or turned the alleles and left one of them as it was; correct them, or scan without --dosage"));
    }
    given[column >>> 6] |= 1L << column;
    dosages[column] = (char) dosage;
    oneCopy[column] = (char) (UNITS_PER_COPY - ofNone - ofTwo);
  }

  /**
   * Takes the GP that stands beside the DS of a record with one ALT. If that was split from other
   * ALTs, the GP lacks their genotypes. Its last value is still the chance of two copies of ALT,
   * and DS gives the rest.
   *
   * @param allele 0 or 1
   */
  void setBesideDs(int column, int allele, double ofRef, double ofBoth, double ofAlt)
      throws MalformedLine {
    double lacking = 1 - ofRef - ofBoth - ofAlt;
    double counted = (double) dosages[column] / UNITS_PER_COPY;
    double one = (opposite == (allele == 0) ? counted : 2 - counted) - 2 * ofAlt;
    double slack = 2 * (1 - LEAST_WHOLE_SUM);
    boolean split =
        lacking > 1 - LEAST_WHOLE_SUM && one > ofBoth - slack && one < ofBoth + lacking + slack;
    one = split ? Math.clamp(one, 0, 1 - ofAlt) : ofBoth;
    double none = split ? 1 - one - ofAlt : ofRef;
    setGenotypes(column, allele == 0 ? ofAlt : none, one, allele == 0 ? none : ofAlt);
  }

  /** Takes the chance of the allele on each haplotype, which count as independent. */
  public void setHaplotypes(int column, double first, double second) throws MalformedLine {
    setGenotypes(
        column,
        (1 - first) * (1 - second),
        first * (1 - second) + second * (1 - first),
        first * second);
  }
}
