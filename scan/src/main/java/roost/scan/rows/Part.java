package roost.scan.rows;

import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;
import roost.scan.rows.RowTally.Count;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Outcome;
import roost.scan.stats.Trait;

/** One reducer's part of one phenotype's table: it chooses the rows, and counts them all. */
final class Part {
  private final Trait trait;
  private final RowFilters filters;
  private final double maxLog10P;
  private final RowTally tally;
  private final RowText text;
  private final OutputStream out;
  private final @Nullable OutputStream points;

  Part(
      Trait trait,
      RowFilters filters,
      RowTally tally,
      RowText text,
      OutputStream out,
      @Nullable OutputStream points) {
    this.trait = trait;
    this.filters = filters;
    this.tally = tally;
    this.text = text;
    this.out = out;
    this.points = points;
    maxLog10P = filters.maxLog10P();
  }

  Trait trait() {
    return trait;
  }

  void writeHeader() throws IOException {
    RowText.header(trait).writeTo(out);
  }

  /** Whether a variant is to be tested. Call it once for each. */
  boolean admits(Alleles alleles) {
    tally.count(trait.index(), Count.CALLS, alleles.samples());
    Count filter = filter(alleles);
    if (filter != null) {
      count(filter);
    }
    return filter == null;
  }

  private @Nullable Count filter(Alleles alleles) {
    if ((double) (trait.usable() - alleles.samples()) / trait.usable() > filters.maxMissing()) {
      return Count.MAX_MISSING;
    }
    if (alleles.minorCount() < filters.minMac()) {
      return Count.MIN_MAC;
    }
    return alleles.minorFrequency() < filters.minMaf() ? Count.MIN_MAF : null;
  }

  void writeRepeated(Variant variant) throws IOException {
    if (admits(Alleles.NONE)) {
      write(variant, Alleles.NONE, Outcome.REPEATED, new Result());
    }
  }

  void write(Variant variant, Alleles alleles, Outcome outcome, Result result) throws IOException {
    tally.count(trait.index(), outcome);
    boolean tested = outcome == Outcome.TESTED;
    boolean redundant = tested && result.rank() < trait.rank();
    if (redundant) {
      count(Count.REDUNDANT_COVARIATES);
    }
    if (tested && points != null) {
      text.point(variant.site(), result).writeTo(points);
    }
    if (filters.maxP() < 1 && !(tested && result.log10P() <= maxLog10P)) {
      count(Count.MAX_P);
      return;
    }
    count(Count.WRITTEN);
    text.row(variant, trait, alleles, outcome, result, redundant).writeTo(out);
  }

  private void count(Count count) {
    tally.count(trait.index(), count, 1);
  }
}
