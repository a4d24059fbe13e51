package roost.scan.vcf;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import roost.scan.genotype.Genotypes;

/**
 * Refuses a record whose dosages plainly aren't those of its calls. Poor imputation makes dosages
 * vague, so the evidence is dosages that are sure of another genotype. See
 * journal/dosages-and-calls.md. It is reused.
 */
public final class DosageCheck {
  /** Poorly imputed dosages lie near 1. So many, all on the wrong side of it, are no accident. */
  private static final int FEWEST_VAGUE = 10;

  /** Fewer contradictions may be single calls that somebody corrected. */
  private static final int FEWEST_CLASHES = 4;

  /** A dosage this near a whole number is sure of it. */
  private static final double NEAR = 0.1;

  private static final double JUST_UNDER_ONE = 1 - 1.0 / UNITS_PER_COPY;

  /** Sound calls of two records miss each other in so many samples with a chance under 1e-11. */
  private static final int FEWEST_SHARED = 40;

  /** The logarithm of 10^11. A night has 10^8 records, and one refusal ends it. */
  private static final double SURPRISE = 25.3;

  /** The samples that have both a call and a dosage. */
  private long[] judged = {};

  /** Of the last record that had clashes: a hash of its dosages, and its carriers. */
  private long lastHash;

  private long[] lastCarriers = {};

  /**
   * Compares one ALT's calls and dosages.
   *
   * @param mayTie whether a sound 0/0 may have a dosage of just 1, as beside a flat GP, or where a
   *     man's one copy is written twice
   */
  public void refuse(Genotypes calls, Genotypes dosages, RecordCalls record, boolean mayTie)
      throws MalformedLine {
    if (judged.length < calls.words()) {
      judged = new long[calls.words()];
      lastCarriers = new long[calls.words()];
    }
    for (int word = 0; word < calls.words(); word++) {
      judged[word] =
          calls.called(word)
              & dosages.called(word)
              & ~(record.withoutDosage(word) | record.halfCalled(word));
    }
    if (areOpposite(calls, dosages)) {
      throw fault(
          "its homozygous calls mostly have the opposite dosage, so a tool seems to have turned REF, ALT and GT round");
    }
    if (!mayClash(calls, dosages)) {
      return;
    }
    Tally tally = new Tally(calls, dosages);
    if (tally.isOfAnotherAllele(mayTie) || sharesDosages(tally.hash, calls, dosages)) {
      throw fault(
          "its dosages are not those of its calls, so a tool such as bcftools norm seems to have split or changed its alleles and GT");
    }
    if (tally.isHalved()) {
      throw fault(
          "many calls of 1/1 have the dosage of one copy, so a tool such as bcftools +fixploidy seems to have changed the ploidy of GT");
    }
  }

  /** Compares with the last record that had clashes, which may lie at another position. */
  private boolean sharesDosages(long hash, Genotypes calls, Genotypes dosages) {
    boolean shared =
        hash == lastHash && missEachOther(dosages, judged, calls.carriers(), lastCarriers);
    lastHash = hash;
    System.arraycopy(calls.carriers(), 0, lastCarriers, 0, calls.words());
    return shared;
  }

  /**
   * Takes two records with the same dosages. Returns whether nobody with about a copy or more is
   * called a carrier in both. Each is then right only for the batch that had its ALT.
   */
  public static boolean missEachOther(
      Genotypes dosages, long[] judged, long[] carriers, long[] otherCarriers) {
    int withCopy = 0;
    long inBoth = 0;
    long inEither = 0;
    for (int word = 0; word < dosages.words(); word++) {
      long columns = judged[word] & dosages.above(word, 1 - NEAR);
      withCopy += Long.bitCount(columns);
      inBoth |= columns & carriers[word] & otherCarriers[word];
      inEither |= columns & (carriers[word] | otherCarriers[word]);
    }
    return withCopy >= FEWEST_SHARED && inEither != 0 && inBoth == 0;
  }

  static MalformedLine fault(String cause) {
    return new MalformedLine(
        cause + " and left DS, HDS or GP as it was; correct the dosages, or scan without --dosage");
  }

  private boolean areOpposite(Genotypes calls, Genotypes dosages) {
    int count = 0;
    for (int word = 0; word < calls.words(); word++) {
      count += Long.bitCount(judged[word] & ~(calls.carriers()[word] ^ calls.homozygous()[word]));
    }
    return count > 0
        && (!agree((count + 1) / 2, 1.5, calls, dosages)
            || (count >= FEWEST_VAGUE && !agree(1, 1.001, calls, dosages)));
  }

  /** Whether at least so many homozygous calls have a dosage within a distance. */
  private boolean agree(int least, double distance, Genotypes calls, Genotypes dosages) {
    int agreeing = 0;
    for (int word = 0; word < calls.words() && agreeing < least; word++) {
      long none = judged[word] & ~calls.carriers()[word];
      long both = judged[word] & calls.homozygous()[word];
      agreeing += none == 0 ? 0 : Long.bitCount(none & ~dosages.above(word, distance));
      agreeing += both == 0 ? 0 : Long.bitCount(both & dosages.above(word, 2 - distance));
    }
    return agreeing >= least;
  }

  /** Spares a sound record the look at each sample. */
  private boolean mayClash(Genotypes calls, Genotypes dosages) {
    int clashes = 0;
    for (int word = 0; word < calls.words(); word++) {
      long none = judged[word] & ~calls.carriers()[word];
      long both = judged[word] & calls.homozygous()[word];
      long one = judged[word] & ~none & ~both;
      if (one != 0 && (one & ~(dosages.above(word, NEAR) ^ dosages.above(word, 2 - NEAR))) != 0) {
        return true;
      }
      clashes += none == 0 ? 0 : Long.bitCount(none & dosages.above(word, JUST_UNDER_ONE));
      clashes += both == 0 ? 0 : Long.bitCount(both & ~dosages.above(word, 1));
    }
    return clashes >= FEWEST_CLASHES;
  }

  /** One record's samples, by the whole dosage that each is sure of, and by its call. */
  private final class Tally {
    private final int[][] sure = new int[3][3];
    private final int[] called = new int[3];
    private int samples;
    private int vague;

    private long hash = 1;

    /** How many other calls the sure dosages themselves predict. */
    private double predicted;

    /** The coarsest rounding, of one to three decimals, that may have given the dosages. */
    private int stepsPerCopy = 10;

    /** The 0/0 and the 1/1 with about one copy, which no rounding of it would give. */
    private int raised;

    private int halved;

    Tally(Genotypes calls, Genotypes dosages) {
      for (int word = 0; word < calls.words(); word++) {
        for (long left = judged[word]; left != 0; left &= left - 1) {
          int column = word << 6 | Long.numberOfTrailingZeros(left);
          add(calls.copies(column), dosages.units(column), calls.isHaploid(column));
        }
      }
    }

    private void add(int call, int units, boolean haploid) {
      double dosage = (double) units / UNITS_PER_COPY;
      int whole = (int) Math.rint(dosage);
      double doubt = Math.abs(dosage - whole);
      samples++;
      called[call]++;
      hash = (hash + units) * 0x9E3779B97F4A7C15L;
      while (stepsPerCopy < 1000 && !isRounded(dosage)) {
        stepsPerCopy *= 10;
      }
      halved += call == 2 && !haploid && whole == 1 && dosage <= 1 ? 1 : 0;
      if (doubt > NEAR || (haploid && whole == 1)) {
        vague++;
        return;
      }
      sure[whole][call]++;
      predicted += doubt;
      raised += whole == 1 && call == 0 && dosage >= 1 ? 1 : 0;
    }

    private boolean isRounded(double dosage) {
      double rounded = Math.rint(dosage * stepsPerCopy) / stepsPerCopy;
      return Math.abs(dosage - rounded) <= 1.0 / UNITS_PER_COPY;
    }

    boolean isOfAnotherAllele(boolean mayTie) {
      int atEnds = unrelated(0, 1) + unrelated(0, 2) + unrelated(2, 0) + unrelated(2, 1);
      int atOne = unrelated(1, 0);
      if (atEnds == 0) {
        atOne = called[0] == samples && !mayTie ? raised : 0;
      }
      // A rare variant's dosages may all be rounded to 0, and yet predict some carriers.
      double forEnds = predicted + (sureOf(0) + sureOf(2)) * 0.5 / stepsPerCopy;
      return isBeyondChance(atEnds, forEnds)
          || isBeyondChance(atOne, predicted + sureOf(1) * 0.5 / stepsPerCopy + doubtAtOne())
          || isBeyondChance(atEnds + atOne, forEnds + doubtAtOne());
    }

    boolean isHalved() {
      return unrelated(1, 2) > 0 && exceeds(halved, doubtAtOne());
    }

    /**
     * The samples with this dosage and another call, unless the dosage makes that call much rarer
     * than it is among all. A few errors in a large cohort then count for nothing.
     */
    private int unrelated(int whole, int call) {
      return 2L * sure[whole][call] * samples >= (long) sureOf(whole) * called[call]
          ? sure[whole][call]
          : 0;
    }

    /**
     * A dosage of 1 may be two haplotypes of a half each. More samples then have one such, and are
     * vague, or else few are sure of 0 or 2.
     */
    private double doubtAtOne() {
      return 3L * (sureOf(0) + sureOf(2)) >= samples ? vague / 4.0 : samples;
    }

    private int sureOf(int whole) {
      return sure[whole][0] + sure[whole][1] + sure[whole][2];
    }
  }

  /** By Chernoff's bound, for clashes whose mean may really be the expected number. */
  private static boolean isBeyondChance(int clashes, double expected) {
    return exceeds(clashes, expected)
        && clashes * Math.log(clashes / expected) - clashes + expected > SURPRISE;
  }

  /** Leaves room for dosages that are too sure of themselves. */
  private static boolean exceeds(int clashes, double expected) {
    return clashes > FEWEST_CLASHES - 1 + 2 * expected + 5 * Math.sqrt(expected);
  }
}
