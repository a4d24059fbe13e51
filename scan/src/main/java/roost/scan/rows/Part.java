package roost.scan.rows;

import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;
import roost.scan.cells.Row;
import roost.scan.cells.RowText;
import roost.scan.cells.Tested;
import roost.scan.output.RowOutput;
import roost.scan.rows.RowTally.Count;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Outcome;
import roost.scan.stats.Trait;

/**
 * One reducer's part of one phenotype's table: it chooses the rows, and counts them all. One thread
 * uses it at a time.
 */
final class Part {
  private final Trait trait;
  private final RowFilters filters;
  private final double maxLog10P;
  private final RowTally tally;
  private final Tested shown;
  private final RowText text;
  private final @Nullable OutputStream points;
  private double effectScale = 1;
  private long admitted;

  Part(
      Trait trait,
      Tested shown,
      RowFilters filters,
      RowTally tally,
      RowText text,
      @Nullable OutputStream points) {
    this.trait = trait;
    this.filters = filters;
    this.tally = tally;
    this.text = text;
    this.points = points;
    this.shown = shown;
    maxLog10P = filters.maxLog10P();
  }

  Trait trait() {
    return trait;
  }

  /** For the rows that follow. */
  void scaleEffectsBy(double scale) {
    effectScale = scale;
  }

  /** Whether a variant is to be tested. Call it once for each. */
  boolean admits(Alleles alleles) {
    if (alleles.samples() > 0) {
      tally.noteCall(trait.index());
    }
    Count filter = filter(filters, alleles);
    if (filter != null) {
      count(filter);
    } else {
      admitted++;
    }
    return filter == null;
  }

  void addRowsTo(PathCosts costs) {
    costs.add(trait.linear() ? RowPath.LINEAR : RowPath.FIRST_STEP, admitted, 0);
  }

  /** The first filter that leaves the variant out, if any does. */
  static @Nullable Count filter(RowFilters filters, Alleles alleles) {
    if (alleles.minorCount() < filters.minMac()) {
      return Count.MIN_MAC;
    }
    if (alleles.missingShare() > filters.maxMissing()) {
      return Count.MAX_MISSING;
    }

    return alleles.minorFrequency() < filters.minMaf() ? Count.MIN_MAF : null;
  }

  /** Counts a row, and returns it unless it has no use. */
  @Nullable Row take(Variant variant, Alleles alleles, Outcome outcome, Result result) {
    tally.count(trait.index(), outcome);
    boolean tested = outcome == Outcome.TESTED;
    boolean redundant = tested && result.rank() < trait.rank();
    if (redundant) {
      count(Count.REDUNDANT_COVARIATES);
    }
    if (tested && Inflation.isCommon(alleles)) {
      tally.countCommon(trait.index(), result.statistic());
    }
    if (tested && !trait.linear()) {
      count(
          switch (result.tier()) {
            case STEP -> Count.IN_ONE_STEP;
            case DRAWN -> Count.FROM_A_DRAW;
            case EVERYONE -> Count.FROM_EVERYONE;
            case FULL -> Count.FULL_FITS;
          });
    }
    if (tested && result.skewed()) {
      count(Count.SKEWED);
    }
    boolean written = isWritten(tested ? result.log10P() : Double.NaN);
    count(written ? Count.WRITTEN : Count.MAX_P);
    return written || (tested && points != null)
        ? row(variant, alleles, tested, result, outcome.note(result.skewed(), redundant))
        : null;
  }

  private boolean isWritten(double log10P) {
    return filters.maxP() >= 1 || log10P <= maxLog10P;
  }

  /** Takes what {@link #take} returned, in the order of the variants. */
  void write(Row row, RowOutput out) throws IOException {
    if (points != null && !Double.isNaN(row.log10P())) {
      text.point(row).writeTo(points);
    }
    if (isWritten(row.log10P())) {
      out.add(trait.index(), row);
    }
  }

  /** The result is for the counted allele. */
  private Row row(Variant variant, Alleles alleles, boolean tested, Result result, String note) {
    double sign = alleles.countsRef() ? -1 : 1;
    double scale = effectScale * (variant.halved() ? 2 : 1);
    return new Row(
        variant.site(),
        shown,
        alleles.samples(),
        tested ? sign * scale * result.beta() : Double.NaN,
        tested ? scale * result.standardError() : Double.NaN,
        tested ? sign * result.statistic() : Double.NaN,
        tested ? result.log10P() : Double.NaN,
        alleles.altFrequency(),
        alleles.minorCount(),
        note,
        result.cases(),
        variant.halved() ? result.caseCopies() / 2 : result.caseCopies());
  }

  private void count(Count count) {
    tally.count(trait.index(), count, 1);
  }
}
