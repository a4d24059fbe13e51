package roost.scan;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.api.Finisher;
import roost.api.TaskContext;
import roost.scan.join.VariantCount;
import roost.scan.refusals.BadFiles;
import roost.scan.rows.RowTally;
import roost.scan.table.Phenotype;
import roost.scan.table.Table;
import roost.scan.vcf.ReadCount;

/** Ends a scan: refuses one that is wrong or tested nothing, and says what was used and dropped. */
final class ScanSummary {
  /** What takes a pass over a phenotype's values, among the genotyped samples. */
  private record Spread(Optional<String> skew, int present, int cases) {}

  private final ScanOptions options;
  private final Table table;
  private final SampleLists lists;
  private final InputSummary input;
  private final RowTally tally;
  private final SummaryText text;

  private ScanSummary(TaskContext context, ScanOptions options, Finisher.Results results)
      throws IOException {
    this.options = options;
    MatchedTable matched = MatchedTable.of(context, options);
    table = matched.table();
    lists = matched.lists();
    input = new InputSummary(context, options, matched, results);
    tally = new RowTally(table.phenotypes().size());
    text = new SummaryText(context);
    input.notes().forEach(tally::add);
  }

  static String write(TaskContext context, ScanOptions options, Finisher.Results results)
      throws IOException {
    ScanSummary summary = new ScanSummary(context, options, results);
    summary.checkSomethingWasTested();
    summary.input.describe(summary.text);
    List<Spread> spreads =
        summary.table.phenotypes().parallelStream().map(summary::spread).toList();
    for (int phenotype = 0; phenotype < spreads.size(); phenotype++) {
      summary.describe(phenotype, spreads.get(phenotype));
    }
    try (OutputStream out = results.create(SummaryFile.NAME)) {
      Bytes.of(summary.text.whole()).writeTo(out);
    }
    return summary.text.shortened();
  }

  /**
   * With --all-phenotypes, --region or --extract, a phenotype that can't be tested is named, and
   * fails no other.
   */
  private void checkSomethingWasTested() throws BadInputException {
    long unlisted = input.counter(VariantCount.NOT_EXTRACTED.counter());
    if (input.counter(VariantCount.VARIANTS.counter()) == 0 && unlisted > 0) {
      throw new BadInputException(
          "%s lists none of the %d variants, so --extract leaves nothing to test. Name each by its ID, or as CONTIG:POS:REF:ALT."
              .formatted(options.extract(), unlisted));
    }
    if (input.counter(VariantCount.VARIANTS.counter()) == 0 && !options.regions().isEmpty()) {
      throw new BadInputException(
          "No variant is in --region %s. Check the contig's name and the positions."
              .formatted(String.join(" or ", options.regions())));
    }
    long unsound =
        input.counter(VariantCount.LOW_INFO.counter())
            + input.counter(VariantCount.NOT_HARDY_WEINBERG.counter());
    if (unsound > 0 && unsound == input.counter(VariantCount.VARIANTS.counter())) {
      throw new BadInputException(
          "--hwe and --min-info leave none of the %d variants. Give lower values."
              .formatted(unsound));
    }
    List<String> reasons = new ArrayList<>();
    for (int phenotype = 0; phenotype < table.phenotypes().size(); phenotype++) {
      whyUntested(phenotype).ifPresent(reasons::add);
    }
    boolean lenient =
        options.table().allPhenotypes()
            || !options.regions().isEmpty()
            || options.extract() != null;
    if (reasons.size() > (lenient ? table.phenotypes().size() - 1 : 0)) {
      throw new BadInputException(
          String.join("\n", reasons.subList(0, Math.min(reasons.size(), BadFiles.MOST_NAMED))));
    }
  }

  private Optional<String> whyUntested(int index) {
    Phenotype phenotype = table.phenotypes().get(index);
    if (tally.hasCall(index) || input.counter(VariantCount.REPEATED.counter()) > 0) {
      return tally
          .whyAllNa(index)
          .map(why -> "Every row of %s is NA: %s".formatted(phenotype.name(), why));
    }
    return Optional.of(
        "The %d records of the VCF files have no call for any of the %d samples that are usable for %s in %s. Check that the files have GT, that the filters leave some calls, and that the table has values for their samples."
            .formatted(
                input.counter(ReadCount.RECORDS.counter()),
                genotypedAmong(phenotype.usable()),
                phenotype.name(),
                options.table().path()));
  }

  private Spread spread(Phenotype phenotype) {
    BitSet cases = phenotype.cases();
    cases.and(phenotype.usable());
    return new Spread(
        phenotype.skewAmong(lists.genotyped()),
        genotypedAmong(phenotype.present()),
        genotypedAmong(cases));
  }

  private void describe(int index, Spread spread) {
    Phenotype phenotype = table.phenotypes().get(index);
    boolean linear = phenotype.kind() == Phenotype.Kind.LINEAR;
    text.startPhenotype(phenotype.name(), linear ? SummaryFile.LINEAR : SummaryFile.CASE_CONTROL);
    phenotype.notes().forEach(text::note);
    spread.skew().ifPresent(text::note);
    whyUntested(index).ifPresent(why -> text.note("Not tested. " + why));
    int used = genotypedAmong(phenotype.usable());
    int present = spread.present();
    text.count("Samples used", used);
    if (!linear) {
      text.count("Cases", spread.cases());
    }
    text.count(
        "Samples left out for a missing phenotype", lists.genotyped().cardinality() - present);
    int complete = genotypedAmong(phenotype.complete());
    text.count("Samples left out for a missing covariate", present - complete);
    if (phenotype.predictions() != null) {
      text.count("Samples left out for a missing prediction", complete - used);
    }
    tally.counts(index).forEach(text::count);
    tally
        .inflation(index)
        .ifPresent(
            inflation -> {
              text.thousandths("Inflation", inflation.lambda());
              inflation.warning(phenotype.predictions() != null).ifPresent(text::note);
            });
  }

  private int genotypedAmong(BitSet rows) {
    BitSet both = (BitSet) rows.clone();
    both.and(lists.genotyped());
    return both.cardinality();
  }
}
