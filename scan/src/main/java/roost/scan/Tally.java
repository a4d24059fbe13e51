package roost.scan;

import java.util.Arrays;
import roost.scan.shuffle.Census;
import roost.scan.stats.Association.Outcome;
import roost.scan.table.Phenotype;
import roost.scan.table.Table;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/**
 * What reducers count for the summary. Each leaves its own as a note, and the finisher adds them.
 */
final class Tally {
  /** The counts of the whole job. */
  enum Total {
    VARIANTS,
    REPEATED_VARIANTS,
    SAMPLES_IN_BOTH,
    SAMPLES_NOT_IN_TABLE,
    SAMPLES_USABLE
  }

  /** A phenotype's counts, beside those of each {@link Outcome}. */
  enum Count {
    CALLS,
    SAMPLES_USED,
    CASES,
    WITHOUT_PHENOTYPE,
    WITHOUT_COVARIATE
  }

  /** One count for each constant of an enum. */
  static final class Counts<E extends Enum<E>> {
    private final long[] values;

    private Counts(E[] constants) {
      values = new long[constants.length];
    }

    @SuppressWarnings("EnumOrdinal") // An EnumMap would box a number for each row.
    void add(E key, long amount) {
      values[key.ordinal()] += amount;
    }

    @SuppressWarnings("EnumOrdinal")
    long get(E key) {
      return values[key.ordinal()];
    }
  }

  record OfPhenotype(Counts<Count> counts, Counts<Outcome> outcomes) {}

  private final Counts<Total> totals = new Counts<>(Total.values());
  private final OfPhenotype[] phenotypes;

  /** The most usable samples that one variant's files had, and how many variants had that many. */
  private long widestCoverage;

  private long widestVariants;

  Tally(int phenotypeCount) {
    phenotypes = new OfPhenotype[phenotypeCount];
    Arrays.setAll(
        phenotypes,
        _ -> new OfPhenotype(new Counts<>(Count.values()), new Counts<>(Outcome.values())));
  }

  long get(Total total) {
    return totals.get(total);
  }

  OfPhenotype of(int phenotype) {
    return phenotypes[phenotype];
  }

  void countVariant(int usableSamples, boolean repeated) {
    totals.add(Total.VARIANTS, 1);
    totals.add(Total.REPEATED_VARIANTS, repeated ? 1 : 0);
    countCoverage(usableSamples, 1);
  }

  private void countCoverage(long usableSamples, long variants) {
    if (usableSamples > widestCoverage) {
      widestCoverage = usableSamples;
      widestVariants = 0;
    }
    widestVariants += usableSamples == widestCoverage ? variants : 0;
  }

  /** The variants for which some usable sample of the input has no record. */
  long variantsAbsentFromABatch() {
    return get(Total.VARIANTS) - (widestCoverage == get(Total.SAMPLES_USABLE) ? widestVariants : 0);
  }

  void countSamples(Census census, Table table) {
    totals.add(Total.SAMPLES_NOT_IN_TABLE, census.strangers());
    totals.add(Total.SAMPLES_IN_BOTH, census.rows().cardinality());
    for (int row = census.rows().nextSetBit(0); row >= 0; row = census.rows().nextSetBit(row + 1)) {
      boolean usable = false;
      for (int i = 0; i < phenotypes.length; i++) {
        Phenotype phenotype = table.phenotypes().get(i);
        Counts<Count> counts = phenotypes[i].counts();
        if (phenotype.model().isUsable(row)) {
          usable = true;
          counts.add(Count.SAMPLES_USED, 1);
          counts.add(Count.CASES, phenotype.model().isCase(row) ? 1 : 0);
        } else {
          counts.add(
              phenotype.present().get(row) ? Count.WITHOUT_COVARIATE : Count.WITHOUT_PHENOTYPE, 1);
        }
      }
      totals.add(Total.SAMPLES_USABLE, usable ? 1 : 0);
    }
  }

  byte[] encode() {
    ByteWriter out = new ByteWriter().putVarint(widestCoverage).putVarint(widestVariants);
    for (long[] values : allCounts()) {
      for (long value : values) {
        out.putVarint(value);
      }
    }
    return out.view().copy();
  }

  void addEncoded(byte[] note) {
    ByteReader in = new ByteReader().open(note, 0);
    countCoverage(in.getVarint(), in.getVarint());
    for (long[] values : allCounts()) {
      for (int i = 0; i < values.length; i++) {
        values[i] += in.getVarint();
      }
    }
  }

  private long[][] allCounts() {
    long[][] all = new long[1 + 2 * phenotypes.length][];
    all[0] = totals.values;
    for (int i = 0; i < phenotypes.length; i++) {
      all[1 + 2 * i] = phenotypes[i].counts().values;
      all[2 + 2 * i] = phenotypes[i].outcomes().values;
    }
    return all;
  }
}
