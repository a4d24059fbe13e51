package roost.scan;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import roost.api.BadInputException;
import roost.scan.refusals.BadFiles;
import roost.scan.rows.RowTally;
import roost.scan.table.Phenotype;
import roost.scan.table.Table;

/** Refuses phenotypes that were not tested, and says what became of each one's samples and rows. */
final class PhenotypeSummary {
  /** What takes a pass over a phenotype's values, among the genotyped samples. */
  private record Spread(Optional<String> skew, int present, int cases) {}

  private final ScanOptions options;
  private final Table table;
  private final SampleLists lists;
  private final RowTally tally;
  private final IntFunction<Optional<String>> whyNoRows;

  /** Takes what to say of a phenotype that had nothing to test, by its index. */
  PhenotypeSummary(
      ScanOptions options,
      MatchedTable matched,
      RowTally tally,
      IntFunction<Optional<String>> whyNoRows) {
    this.options = options;
    this.tally = tally;
    this.whyNoRows = whyNoRows;
    table = matched.table();
    lists = matched.lists();
  }

  /**
   * With --all-phenotypes, --region or --extract, a phenotype that can't be tested is named, and
   * fails no other.
   */
  void refuseUntested() throws BadInputException {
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
    String name = table.phenotypes().get(index).name();
    return whyNoRows
        .apply(index)
        .or(
            () ->
                tally.whyAllNa(index).map(why -> "Every row of %s is NA: %s".formatted(name, why)));
  }

  void describe(SummaryText text) {
    List<Spread> spreads = table.phenotypes().parallelStream().map(this::spread).toList();
    for (int phenotype = 0; phenotype < spreads.size(); phenotype++) {
      describe(phenotype, spreads.get(phenotype), text);
    }
  }

  private Spread spread(Phenotype phenotype) {
    BitSet cases = phenotype.cases();
    cases.and(phenotype.usable());
    return new Spread(
        phenotype.skewAmong(lists.genotyped()),
        lists.genotypedAmong(phenotype.present()),
        lists.genotypedAmong(cases));
  }

  private void describe(int index, Spread spread, SummaryText text) {
    Phenotype phenotype = table.phenotypes().get(index);
    boolean linear = phenotype.kind() == Phenotype.Kind.LINEAR;
    text.startPhenotype(phenotype.name(), linear ? SummaryFile.LINEAR : SummaryFile.CASE_CONTROL);
    phenotype.notes().forEach(text::note);
    spread.skew().ifPresent(text::note);
    whyUntested(index).ifPresent(why -> text.note("Not tested. " + why));
    int used = lists.genotypedAmong(phenotype.usable());
    int present = spread.present();
    text.count("Samples used", used);
    if (!linear) {
      text.count("Cases", spread.cases());
    }
    text.count(
        "Samples left out for a missing phenotype", lists.genotyped().cardinality() - present);
    int complete = lists.genotypedAmong(phenotype.complete());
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
}
