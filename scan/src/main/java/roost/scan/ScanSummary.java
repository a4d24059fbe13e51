package roost.scan;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.api.Finisher;
import roost.api.TaskContext;
import roost.scan.join.VariantCount;
import roost.scan.refusals.BadFiles;
import roost.scan.refusals.Conflicts;
import roost.scan.refusals.VariantSitesOnly;
import roost.scan.rows.RowTally;
import roost.scan.selection.ListedVariants;
import roost.scan.table.Phenotype;
import roost.scan.table.SampleChoice;
import roost.scan.table.Table;
import roost.scan.text.ByteReader;
import roost.scan.vcf.DecodeOptions;
import roost.scan.vcf.ReadCount;

/** Ends a scan: refuses one that is wrong or tested nothing, and says what was used and dropped. */
final class ScanSummary {
  private final ScanOptions options;
  private final Table table;
  private final SampleLists lists;
  private final Map<String, Long> counters;
  private final @Nullable ListedVariants extracted;
  private final RowTally tally;
  private final SummaryText text;

  private ScanSummary(TaskContext context, ScanOptions options, Finisher.Results results)
      throws IOException {
    this.options = options;
    MatchedTable matched = MatchedTable.of(context, options);
    table = matched.table();
    lists = matched.lists();
    extracted = options.readListedVariants(context);
    counters = new TreeMap<>(results.counters());
    tally = new RowTally(table.phenotypes().size());
    text = new SummaryText(context);
    Conflicts conflicts = new Conflicts();
    for (byte[] note : results.notes()) {
      ByteReader in = new ByteReader().open(note, 0);
      conflicts.addWritten(in);
      tally.add(in);
    }
    conflicts.refuseAny(context);
    VariantSitesOnly.refuse(this::counter);
  }

  static String write(TaskContext context, ScanOptions options, Finisher.Results results)
      throws IOException {
    ScanSummary summary = new ScanSummary(context, options, results);
    summary.checkSomethingWasTested();
    summary.describeInput();
    for (int phenotype = 0; phenotype < summary.table.phenotypes().size(); phenotype++) {
      summary.describe(phenotype);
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
    long unlisted = counter(VariantCount.NOT_EXTRACTED.counter());
    if (counter(VariantCount.VARIANTS.counter()) == 0 && unlisted > 0) {
      throw new BadInputException(
          "%s lists none of the %d variants, so --extract leaves nothing to test. Name each by its ID, or as CONTIG:POS:REF:ALT."
              .formatted(options.extract(), unlisted));
    }
    if (counter(VariantCount.VARIANTS.counter()) == 0 && !options.regions().isEmpty()) {
      throw new BadInputException(
          "No variant is in --region %s. Check the contig's name and the positions."
              .formatted(String.join(" or ", options.regions())));
    }
    List<String> reasons = new ArrayList<>();
    for (int phenotype = 0; phenotype < table.phenotypes().size(); phenotype++) {
      whyUntested(phenotype).ifPresent(reasons::add);
    }
    boolean lenient =
        options.table().allPhenotypes() || !options.regions().isEmpty() || extracted != null;
    if (reasons.size() > (lenient ? table.phenotypes().size() - 1 : 0)) {
      throw new BadInputException(
          String.join("\n", reasons.subList(0, Math.min(reasons.size(), BadFiles.MOST_NAMED))));
    }
  }

  private Optional<String> whyUntested(int index) {
    Phenotype phenotype = table.phenotypes().get(index);
    if (tally.calls(index) > 0 || counter(VariantCount.REPEATED.counter()) > 0) {
      return tally
          .whyAllNa(index)
          .map(why -> "Every row of %s is NA: %s".formatted(phenotype.name(), why));
    }
    return Optional.of(
        "The %d records of the VCF files have no call for any of the %d samples that are usable for %s in %s. Check that the files have GT, that the filters leave some calls, and that the table has values for their samples."
            .formatted(
                counter(ReadCount.RECORDS.counter()),
                genotypedAmong(phenotype.usable()),
                phenotype.name(),
                options.table().path()));
  }

  private void describeInput() {
    counted(TaskContext.FILES_READ, "");
    counted(TaskContext.FILES_SKIPPED, "");
    counters.forEach(
        (name, count) -> {
          if (name.startsWith(ScanMapper.SKIPPED)) {
            text.line("  " + name.substring(ScanMapper.SKIPPED.length()), count);
          }
        });
    for (ReadCount count : ReadCount.values()) {
      remarkOn(count, options.decoding()).ifPresent(remark -> counted(count.counter(), remark));
    }
    table.counts().forEach(text::count);
    int inBoth = lists.inBoth().cardinality();
    text.count("Samples in both the VCFs and the table", inBoth);
    text.count("Samples in the VCFs only, left out", lists.strangers());
    text.count("Samples in the table only, left out", table.rows() - inBoth);
    if (!options.table().samples().equals(SampleChoice.ALL)) {
      text.count(
          "Samples left out by --keep or --remove", inBoth - lists.genotyped().cardinality());
    }
    if (extracted != null) {
      text.count("Names listed for --extract", extracted.names());
    }
    for (VariantCount count : VariantCount.values()) {
      if (count != VariantCount.NOT_EXTRACTED || extracted != null) {
        counted(count.counter(), "");
      }
    }
    if (counter(VariantCount.DOUBTFUL_INDELS.counter())
            + counter(VariantCount.OPPOSITE_INDELS.counter())
        > 0) {
      text.note(
          "Warning: those indels lack some batches' samples. To join them, give PLINK the true REF alleles with --ref-allele, and write VCF or .pgen");
    }
    List<String> covariates = table.covariates().names();
    text.note("Covariates: " + (covariates.isEmpty() ? "none" : String.join(", ", covariates)));
    table.notes().forEach(text::note);
  }

  /** What follows a count's name in its line. It has no line if its option is off. */
  private static Optional<String> remarkOn(ReadCount count, DecodeOptions options) {
    Optional<String> plain = Optional.of("");
    return switch (count) {
      case PROVISIONAL_RECORDS, REFERENCE_CALLS, CARRIER_CALLS, MISSING_CALLS -> Optional.empty();
      case RECORDS -> Optional.of(" read");
      case FAILED_RECORDS, FAILED_CALLS -> plain.filter(_ -> options.passOnly());
      case SHALLOW_CALLS -> plain.filter(_ -> options.minDepth() > 0);
      case UNSURE_CALLS -> plain.filter(_ -> options.minQuality() > 0);
      case CALLS_WITHOUT_DOSAGE -> plain.filter(_ -> options.useDosages());
      case RECORDS_WITHOUT_CALLS, POLYPLOID_CALLS, CALLS_OF_NO_ALT ->
          Optional.of(", taken as missing");
      case HALF_CALLS ->
          Optional.of(
              switch (options.halfCall()) {
                case MISSING -> ", taken as missing";
                case HAPLOID -> ", taken as haploid";
                case REFERENCE -> ", with the dot taken as REF";
              });
    };
  }

  private void describe(int index) {
    Phenotype phenotype = table.phenotypes().get(index);
    boolean linear = phenotype.kind() == Phenotype.Kind.LINEAR;
    text.startPhenotype(phenotype.name(), linear ? SummaryFile.LINEAR : SummaryFile.CASE_CONTROL);
    phenotype.notes().forEach(text::note);
    phenotype.skewAmong(lists.genotyped()).ifPresent(text::note);
    whyUntested(index).ifPresent(why -> text.note("Not tested. " + why));
    int used = genotypedAmong(phenotype.usable());
    int present = genotypedAmong(phenotype.present());
    text.count("Samples used", used);
    if (!linear) {
      BitSet cases = (BitSet) phenotype.usable().clone();
      cases.and(phenotype.cases());
      text.count("Cases", genotypedAmong(cases));
    }
    text.count(
        "Samples left out for a missing phenotype", lists.genotyped().cardinality() - present);
    int complete = genotypedAmong(phenotype.complete());
    text.count("Samples left out for a missing covariate", present - complete);
    if (phenotype.predictions() != null) {
      text.count("Samples left out for a missing prediction", complete - used);
    }
    tally.counts(index).forEach(text::count);
  }

  private int genotypedAmong(BitSet rows) {
    BitSet both = (BitSet) rows.clone();
    both.and(lists.genotyped());
    return both.cardinality();
  }

  private void counted(String name, String remark) {
    text.counted(name, remark, counter(name));
  }

  private long counter(String name) {
    return counters.getOrDefault(name, 0L);
  }
}
