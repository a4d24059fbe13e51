package roost.scan;

import java.io.IOException;
import java.util.Optional;
import roost.api.BadInputException;
import roost.api.Finisher;
import roost.api.TaskContext;
import roost.scan.genotype.Coding;
import roost.scan.join.VariantCount;
import roost.scan.rows.RowTally;
import roost.scan.table.Phenotype;
import roost.scan.vcf.ReadCount;

/** Ends a scan: refuses one that is wrong or tested nothing, and says what was used and dropped. */
final class ScanSummary {
  private final ScanOptions options;
  private final MatchedTable matched;
  private final InputSummary input;
  private final RowTally tally;

  private ScanSummary(TaskContext context, ScanOptions options, Finisher.Results results)
      throws IOException {
    this.options = options;
    matched = MatchedTable.of(context, options);
    tally = new RowTally(matched.table().phenotypes().size());
    input = new InputSummary(context, options, matched, results, tally::add);
  }

  static String write(TaskContext context, ScanOptions options, Finisher.Results results)
      throws IOException {
    ScanSummary summary = new ScanSummary(context, options, results);
    summary.checkSomethingWasTested();
    PhenotypeSummary phenotypes =
        new PhenotypeSummary(
            options, PhenotypeFacts.of(summary.matched), summary.tally, summary::whyNoCall);
    phenotypes.refuseUntested();
    SummaryText text = new SummaryText(context);
    summary.input.describe(text);
    if (options.content().coding() != Coding.ADDITIVE) {
      text.note(SummaryFile.lineOf(options.content().coding()));
    }
    phenotypes.describe(text);
    return text.saveWithParts(results);
  }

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
  }

  private Optional<String> whyNoCall(int index) {
    Phenotype phenotype = matched.table().phenotypes().get(index);
    if (tally.hasCall(index) || input.counter(VariantCount.REPEATED.counter()) > 0) {
      return Optional.empty();
    }
    return Optional.of(
        "The %d records of the VCF files have no call for any of the %d samples that are usable for %s in %s. Check that the files have GT, that the filters leave some calls, and that the table has values for their samples."
            .formatted(
                input.counter(ReadCount.RECORDS.counter()),
                matched.lists().genotypedAmong(phenotype.usable()),
                phenotype.name(),
                options.table().path()));
  }
}
