package roost.scan;

import java.io.IOException;
import java.io.OutputStream;
import roost.api.Bytes;
import roost.scan.stats.Association;
import roost.scan.stats.Association.Outcome;
import roost.scan.stats.GenotypeSums;
import roost.scan.stats.Model;
import roost.scan.stats.SampleSums;
import roost.scan.text.ByteWriter;
import roost.scan.text.SixDigits;

/** One reducer's part of one phenotype's table. */
final class PhenotypePart {
  private static final int FLUSH_BYTES = 1 << 15;
  private static final Bytes NA = Bytes.of("NA");
  private static final Bytes NO_STATISTICS = Bytes.of("NA\tNA\tNA\tNA");

  private final Model model;
  private final OutputStream out;
  private final Tally.OfPhenotype tally;
  private final SampleSums covered;
  private final SampleSums uncalled;
  private final GenotypeSums genotypes;
  private final Association association;
  private final ByteWriter text = new ByteWriter();
  private int[] usableRows = {};

  PhenotypePart(Model model, OutputStream out, Tally.OfPhenotype tally) {
    this.model = model;
    this.out = out;
    this.tally = tally;
    covered = new SampleSums(model);
    uncalled = new SampleSums(model);
    genotypes = new GenotypeSums(model);
    association = new Association(model);
  }

  void writeHeader() {
    text.put(Bytes.of("#CHROM\tPOS\tID\tREF\tALT\tA1\tOBS_CT\tBETA\tSE\t"));
    text.put(model.test() == Model.Test.LINEAR ? 'T' : 'Z').put(Bytes.of("_STAT\tP\tA1_FREQ\n"));
  }

  /** Adds one file's share of the next row. */
  void add(SampleSums samples, GenotypeSums sums) {
    covered.add(samples);
    genotypes.add(sums);
  }

  /** Writes the row for what was added, and starts afresh. */
  void writeRow(Bytes site, int[] uncalledRows, int count, boolean halved, boolean repeated)
      throws IOException {
    addUncalled(uncalledRows, count);
    Outcome outcome = association.test(covered, uncalled, genotypes, halved);
    int called = repeated ? 0 : association.samples();
    tally.counts().add(Tally.Count.CALLS, association.samples());
    text.put(site).put('\t').putDecimal(called).put('\t');
    if (repeated) {
      text.put(NO_STATISTICS);
    } else {
      tally.outcomes().add(outcome, 1);
      writeStatistics(outcome);
    }
    text.put('\t');
    if (called == 0) {
      text.put(NA);
    } else {
      SixDigits.print(association.frequency(), text);
    }
    text.put('\n');
    covered.clear();
    uncalled.clear();
    genotypes.clear();
    if (text.length() >= FLUSH_BYTES) {
      flush();
    }
  }

  private void addUncalled(int[] rows, int count) {
    if (usableRows.length < count) {
      usableRows = new int[2 * count];
    }
    int usable = 0;
    for (int i = 0; i < count; i++) {
      usableRows[usable] = rows[i];
      usable += model.isUsable(rows[i]) ? 1 : 0;
    }
    uncalled.addRows(usableRows, usable);
  }

  private void writeStatistics(Outcome outcome) {
    if (outcome != Outcome.TESTED && outcome != Outcome.TOO_RARE_FOR_P) {
      text.put(NO_STATISTICS);
      return;
    }
    SixDigits.print(association.beta(), text);
    SixDigits.print(association.standardError(), text.put('\t'));
    SixDigits.print(association.statistic(), text.put('\t'));
    text.put('\t');
    if (outcome == Outcome.TESTED) {
      SixDigits.printFromLog10(association.log10P(), text);
    } else {
      text.put(NA);
    }
  }

  void flush() throws IOException {
    text.view().writeTo(out);
    text.clear();
  }
}
