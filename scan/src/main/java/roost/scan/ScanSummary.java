package roost.scan;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.api.Finisher;
import roost.api.TaskContext;
import roost.scan.Tally.Count;
import roost.scan.Tally.Total;
import roost.scan.stats.Association.Outcome;
import roost.scan.stats.Model;
import roost.scan.table.Phenotype;
import roost.scan.table.Table;

/** Ends a scan: refuses one that tested nothing, and says what was used and what was dropped. */
final class ScanSummary {
  /** The underscore keeps it out of the input of a job that reads the scan's output. */
  static final String FILE = "_summary.txt";

  private static final int LINE_WIDTH = 64;

  private final Table table;
  private final Map<String, Long> counters;
  private final Tally tally;
  private final StringBuilder text = new StringBuilder();

  private ScanSummary(Table table, Finisher.Results results) {
    this.table = table;
    counters = results.counters();
    tally = new Tally(table.phenotypes().size());
    results.notes().forEach(tally::addEncoded);
  }

  static String write(TaskContext context, ScanOptions options, Finisher.Results results)
      throws IOException {
    ScanSummary summary = new ScanSummary(Study.of(context, options).table(), results);
    summary.checkSomethingWasTested(options.table().path());
    String text = summary.describe();
    try (OutputStream out = results.create(FILE)) {
      Bytes.of(text).writeTo(out);
    }
    return text;
  }

  private void checkSomethingWasTested(String tablePath) throws BadInputException {
    if (counter(TaskContext.FILES_READ) == 0) {
      throw new BadInputException(
          "The input has no *.vcf, *.vcf.gz or *.vcf.bgz file (%d other files were skipped). Check --input."
              .formatted(counter(TaskContext.FILES_SKIPPED)));
    }
    if (tally.get(Total.SAMPLES_IN_BOTH) + tally.get(Total.SAMPLES_NOT_IN_TABLE) == 0) {
      throw new BadInputException(
          "The VCF files are empty or have no samples, so there is no call to test. Check --input.");
    }
    if (tally.get(Total.SAMPLES_IN_BOTH) == 0) {
      throw new BadInputException(
          "None of the %d samples of the VCF files is in %s, whose first IID is '%s'. Ids must match exactly."
              .formatted(tally.get(Total.SAMPLES_NOT_IN_TABLE), tablePath, table.shownId(0)));
    }
    for (int i = 0; i < table.phenotypes().size(); i++) {
      Tally.Counts<Count> counts = tally.of(i).counts();
      if (counts.get(Count.CALLS) == 0) {
        throw new BadInputException(
            "The %d records of the VCF files have no call for any of the %d samples that are usable for %s in %s. Check that the files have GT (or give --dosage DS), and that the table has values for their samples."
                .formatted(
                    counter(Counters.RECORDS),
                    counts.get(Count.SAMPLES_USED),
                    table.phenotypes().get(i).name(),
                    tablePath));
      }
    }
  }

  private String describe() {
    line("Files read", counter(TaskContext.FILES_READ));
    line("Files skipped", counter(TaskContext.FILES_SKIPPED));
    line("Records read", counter(Counters.RECORDS));
    line("Half calls, taken as missing", counter(Counters.HALF_CALLS));
    line("Calls with ploidy above 2, taken as missing", counter(Counters.POLYPLOID_CALLS));
    line("Samples in both the VCFs and the table", tally.get(Total.SAMPLES_IN_BOTH));
    line("Samples in the VCFs only, left out", tally.get(Total.SAMPLES_NOT_IN_TABLE));
    line("Samples in the table only, left out", table.rows() - tally.get(Total.SAMPLES_IN_BOTH));
    line("Variants absent from some batch", tally.variantsAbsentFromABatch());
    line("Variants repeated within a file", tally.get(Total.REPEATED_VARIANTS));
    for (int i = 0; i < table.phenotypes().size(); i++) {
      describe(table.phenotypes().get(i), tally.of(i).counts(), tally.of(i).outcomes());
    }
    return text.toString();
  }

  private void describe(
      Phenotype phenotype, Tally.Counts<Count> counts, Tally.Counts<Outcome> outcomes) {
    boolean linear = phenotype.model().test() == Model.Test.LINEAR;
    text.append('\n').append(phenotype.name());
    text.append(linear ? ": linear regression\n" : ": case/control score test\n");
    phenotype.notes().forEach(note -> text.append("  ").append(note).append('\n'));
    line("  Covariate columns", phenotype.model().width() - 2);
    line("  Samples used", counts.get(Count.SAMPLES_USED));
    if (!linear) {
      line("    cases", counts.get(Count.CASES));
    }
    line("  Samples left out for a missing phenotype", counts.get(Count.WITHOUT_PHENOTYPE));
    line("  Samples left out for a missing covariate", counts.get(Count.WITHOUT_COVARIATE));
    long rows = tally.get(Total.VARIANTS);
    line("  Rows", rows);
    line("  NA rows", rows - outcomes.get(Outcome.TESTED) - outcomes.get(Outcome.TOO_RARE_FOR_P));
    reason("    repeated within a file", tally.get(Total.REPEATED_VARIANTS));
    reason(
        linear ? "    too few called samples" : "    no called case, or no called control",
        outcomes.get(Outcome.TOO_FEW_SAMPLES));
    reason("    covariates collinear in the called samples", outcomes.get(Outcome.SINGULAR));
    reason("    monomorphic", outcomes.get(Outcome.MONOMORPHIC));
    reason("    perfect fit", outcomes.get(Outcome.PERFECT_FIT));
    if (!linear) {
      line(
          "  Rows without P (under 5 minor alleles expected)",
          outcomes.get(Outcome.TOO_RARE_FOR_P));
    }
  }

  private long counter(String name) {
    return counters.getOrDefault(name, 0L);
  }

  private void reason(String label, long count) {
    if (count > 0) {
      line(label, count);
    }
  }

  private void line(String label, long count) {
    String number = Long.toString(count);
    text.append(label).repeat(' ', Math.max(1, LINE_WIDTH - label.length() - number.length()));
    text.append(number).append('\n');
  }
}
