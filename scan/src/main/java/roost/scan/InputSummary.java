package roost.scan;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.api.Finisher;
import roost.api.TaskContext;
import roost.scan.decoding.ScanMapper;
import roost.scan.join.VariantCount;
import roost.scan.refusals.Conflicts;
import roost.scan.refusals.VariantSitesOnly;
import roost.scan.selection.ListedVariants;
import roost.scan.selection.MatchedNames;
import roost.scan.table.SampleChoice;
import roost.scan.table.Table;
import roost.scan.text.ByteReader;
import roost.scan.vcf.DecodeOptions;
import roost.scan.vcf.ReadCount;
import roost.scan.vcf.RefSource;

/** Refuses input that the reducers found wrong, and says what was read and dropped. */
final class InputSummary {
  private final ScanOptions options;
  private final Table table;
  private final SampleLists lists;
  private final Map<String, Long> counters;
  private final @Nullable ListedVariants extracted;
  private final MatchedNames matchedNames = new MatchedNames();

  /**
   * Takes the results of a stage of {@link ScanReducer}s.
   *
   * @param sinkNotes takes what each one's {@link roost.scan.rows.VariantSink} added to its note
   */
  InputSummary(
      TaskContext context,
      ScanOptions options,
      MatchedTable matched,
      Finisher.Results results,
      Consumer<ByteReader> sinkNotes)
      throws IOException {
    this.options = options;
    table = matched.table();
    lists = matched.lists();
    extracted = options.readListedVariants(context);
    counters = new TreeMap<>(results.counters());
    Conflicts conflicts = new Conflicts(1);
    for (byte[] note : results.notes()) {
      ByteReader in = new ByteReader().open(note, 0);
      conflicts.addWritten(in);
      matchedNames.addWritten(in);
      sinkNotes.accept(in);
    }
    refuseIdleFasta();
    conflicts.refuseAny(context, counter(RegionScanJob.COMPARED) == 0);
    VariantSitesOnly.refuse(this::counter);
  }

  private void refuseIdleFasta() throws BadInputException {
    long unchecked = counter(ReadCount.NOT_IN_FASTA.counter());
    if (unchecked > 0 && unchecked == counter(ReadCount.RECORDS.counter())) {
      throw new BadInputException(
          "The file of --fasta has none of the genotypes' contigs. Give the reference that they were called against.");
    }
  }

  void describe(SummaryText text) {
    counted(text, TaskContext.FILES_READ, "");
    counted(text, TaskContext.FILES_SKIPPED, "");
    counters.forEach(
        (name, count) -> {
          if (name.startsWith(ScanMapper.SKIPPED)) {
            text.line("  " + name.substring(ScanMapper.SKIPPED.length()), count);
          }
        });
    for (ReadCount count : ReadCount.values()) {
      remarkOn(count, options.decoding())
          .ifPresent(remark -> counted(text, count.counter(), remark));
    }
    int inBoth = lists.inBoth().cardinality();
    if (options.table().hasPhenotypes()) {
      table.counts().forEach(text::count);
      text.count("Samples in both the VCFs and the table", inBoth);
      text.count("Samples in the VCFs only, left out", lists.strangers());
      text.count("Samples in the table only, left out", table.rows() - inBoth);
    }
    if (!options.table().samples().equals(SampleChoice.ALL)) {
      text.count(
          "Samples left out by --keep or --remove", inBoth - lists.genotyped().cardinality());
    }
    ScanPredictions.describe(options, this::counter, text);
    if (extracted != null) {
      text.count("Names listed for --extract", extracted.names());
      text.count(
          "Names listed for --extract that match no variant"
              + (options.regions().isEmpty() ? "" : " in --region"),
          Math.max(0, extracted.distinctNames() - matchedNames.count()));
    }
    for (VariantCount count : VariantCount.values()) {
      if (isAskedFor(count)) {
        counted(
            text,
            count.counter(),
            count == VariantCount.FEMALE_CALLS_ON_Y ? ", taken as missing" : "");
      }
    }
    if (counter(VariantCount.DOUBTFUL_INDELS.counter())
            + counter(VariantCount.OPPOSITE_INDELS.counter())
        > 0) {
      text.note(
          "Warning: those indels lack some batches' samples. To join them, give PLINK the true REF alleles with --ref-allele, and write VCF or .pgen. For a BGEN, give --ref-first or --ref-last");
    }
    if (counter(VariantCount.UNALIGNED_INDELS.counter()) > 0) {
      text.note(
          "Warning: an indel that is not left-aligned may have a second row, with other batches' samples. To join them, give the reference genome with --fasta");
    }
    if (counter(ReadCount.NOT_IN_FASTA.counter()) > 0) {
      text.note(
          "Warning: records on contigs that --fasta lacks were neither checked nor left-aligned");
    }
    RefSource.InBgen order = options.decoding().refs().inBgen();
    long guessed = counter(ReadCount.PROVISIONAL_RECORDS.counter());
    if (order != RefSource.InBgen.UNKNOWN && guessed > 0) {
      text.note(
          "%s is only for BGEN files, and %d records still have a provisional REF"
              .formatted(order.option(), guessed));
    }
    if (options.filters().maxP() < 1) {
      text.note(SummaryFile.lineOfLimit(options.filters().maxP()));
    }
    List<String> covariates = table.covariates().names();
    if (options.table().hasPhenotypes()) {
      text.note("Covariates: " + (covariates.isEmpty() ? "none" : String.join(", ", covariates)));
    }
    table.notes().forEach(text::note);
  }

  private boolean isAskedFor(VariantCount count) {
    return switch (count) {
      case FEMALE_CALLS_ON_Y -> counter(count.counter()) > 0;
      case NOT_EXTRACTED -> extracted != null;
      case LOW_INFO -> options.filters().quality().minInfo() > 0;
      case NOT_HARDY_WEINBERG, HARDY_WEINBERG_UNKNOWN -> options.filters().quality().hwe() > 0;
      case UNALIGNED_INDELS, COPIES, SPELLINGS -> counter(count.counter()) > 0;
      default -> true;
    };
  }

  /** What follows a count's name in its line. It has no line where it does not apply. */
  private Optional<String> remarkOn(ReadCount count, DecodeOptions options) {
    Optional<String> plain = Optional.of("");
    return switch (count) {
      case MISPLACED_IDS, PROVISIONAL_RECORDS, REFERENCE_CALLS, CARRIER_CALLS, MISSING_CALLS ->
          Optional.empty();
      case RECORDS -> Optional.of(" read");
      case NEGATIVE_POSITIONS ->
          Optional.of(", left out").filter(_ -> counter(count.counter()) > 0);
      case NOT_IN_FASTA, TURNED_BY_FASTA, LEFT_ALIGNED ->
          plain.filter(_ -> options.refs().fasta() != null);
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

  private void counted(SummaryText text, String name, String remark) {
    text.counted(name, remark, counter(name));
  }

  long counter(String name) {
    return counters.getOrDefault(name, 0L);
  }
}
