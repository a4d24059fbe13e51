package roost.scan;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.api.TaskContext;
import roost.scan.fit.NewSamples;
import roost.scan.genes.GeneOptions;
import roost.scan.output.Format;
import roost.scan.rows.Budget;
import roost.scan.rows.RowContent;
import roost.scan.rows.RowFilters;
import roost.scan.selection.ListedVariants;
import roost.scan.selection.Regions;
import roost.scan.support.ArgLists;
import roost.scan.table.LatestTable;
import roost.scan.table.PredictionList;
import roost.scan.table.Table;
import roost.scan.table.TableOptions;
import roost.scan.table.TableRoom;
import roost.scan.vcf.DecodeOptions;

/**
 * What a scan is asked to do.
 *
 * @param excluded globs for the files to leave out
 * @param regions each as CONTIG or CONTIG:FROM-TO; none means everywhere
 * @param extract the path of a list of the only variants to test
 * @param condition the names of the variants whose genotypes are covariates
 * @param genes if given, sets of variants are tested, and not single ones
 */
public record ScanOptions(
    TableOptions table,
    DecodeOptions decoding,
    RowFilters filters,
    List<String> excluded,
    List<String> regions,
    @Nullable String extract,
    Format format,
    List<String> condition,
    @Nullable GeneOptions genes,
    RowContent content) {
  private static final String MARK = "scan";

  /** Beyond this share of a machine's heap, the table's values lie in a mapped file. */
  private static final int TABLE_SHARE = 16;

  public ScanOptions {
    var _ = new Regions(regions); // Refuses a bad one before the job is submitted.
    refuseIf(
        filters.quality().minInfo() > 0 && !decoding.useDosages(),
        "--min-info judges dosages, so give --dosage DS too.");
    refuseIf(
        genes != null && (filters.minMac() > 0 || filters.minMaf() > 0 || filters.maxMissing() < 1),
        "Gene tests choose variants by --masks and --aaf-bins, so leave out --min-mac, --min-maf and --max-missing.");
    refuseIf(
        content.info() && !decoding.useDosages(),
        "--info is that of dosages, so give --dosage DS too.");
    refuseIf(
        genes != null && !content.equals(RowContent.USUAL),
        "--test and --info are for single variants, so leave them out of gene tests.");
    decoding = decoding.fitFor(content.coding());
    refuseIf(
        genes != null && format != Format.TSV,
        "Gene tests are written only as text, so leave out --format.");
  }

  /** For single variants, with no condition. */
  public ScanOptions(
      TableOptions table,
      DecodeOptions decoding,
      RowFilters filters,
      List<String> excluded,
      List<String> regions,
      @Nullable String extract,
      Format format) {
    this(
        table,
        decoding,
        filters,
        excluded,
        regions,
        extract,
        format,
        List.of(),
        null,
        RowContent.USUAL);
  }

  private static void refuseIf(boolean wrong, String message) {
    if (wrong) {
      throw new IllegalArgumentException(message);
    }
  }

  /** The stored files that the job needs on each machine. */
  public List<String> references() {
    return Stream.of(
            table.paths(),
            Stream.ofNullable(extract).toList(),
            genes == null ? List.<String>of() : genes.paths())
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /** The same files, calls and samples, for a stage that reads any variant and tests none. */
  ScanOptions forWholeGenome() {
    return new ScanOptions(
        table.with(null), decoding, RowFilters.NONE, excluded, List.of(), null, format);
  }

  ScanOptions in(List<String> others) {
    return new ScanOptions(
        table, decoding, filters, excluded, others, extract, format, condition, genes, content);
  }

  /** Null without --extract. */
  @Nullable ListedVariants readListedVariants(TaskContext context) throws IOException {
    return extract == null ? null : ListedVariants.of(context, extract);
  }

  /** How many files each reducer writes. */
  public int filesPerPart(int phenotypes) {
    return (format == Format.TSV ? phenotypes : 1) + (filters.writesPoints() ? phenotypes : 0);
  }

  /** Reads the table once on each machine. */
  Table readTable(TaskContext context) throws IOException {
    return context.shared(
        Table.class,
        () -> {
          List<Path> files = new ArrayList<>();
          long fileBytes = 0;
          for (String path : table.paths()) {
            files.add(context.reference(path.substring(path.lastIndexOf('/') + 1)));
            fileBytes += Files.size(files.getLast());
          }
          Budget budget = Budget.of(context);
          TableRoom room = new TableRoom(budget.machine() / TABLE_SHARE, budget.machine());
          context.reserve(room.forReading(fileBytes));
          Table read = LatestTable.read(files, table, context.workFolder(), room);
          PredictionList list = table.predictions();
          return list == null
              ? read
              : read.withPredictions(list, context, NewSamples.modelsSamples(context, list));
        });
  }

  /** The arguments for {@link ScanJob}. */
  public List<String> toArgs() {
    return Stream.concat(
            Stream.of(MARK),
            ArgLists.join(
                List.of(
                    table.toArgs(),
                    decoding.toArgs(),
                    filters.toArgs(),
                    excluded,
                    regions,
                    Stream.ofNullable(extract).toList(),
                    Stream.concat(Stream.of(format.name()), content.toArgs().stream()).toList(),
                    condition,
                    genes == null ? List.of() : genes.toArgs()))
                .stream())
        .toList();
  }

  static ScanOptions fromArgs(List<String> args) {
    if (args.isEmpty() || !args.getFirst().equals(MARK)) {
      throw new IllegalArgumentException("Start a scan with roost scan.");
    }
    ArgLists lists = new ArgLists(args.subList(1, args.size()));
    TableOptions table = TableOptions.fromArgs(lists.next());
    DecodeOptions decoding = DecodeOptions.fromArgs(lists.next());
    RowFilters filters = RowFilters.fromArgs(lists.next());
    List<String> excluded = lists.next();
    List<String> regions = lists.next();
    String extract = lists.nextOrNull();
    List<String> output = lists.next();
    return new ScanOptions(
        table,
        decoding,
        filters,
        excluded,
        regions,
        extract,
        Format.named(output.getFirst()),
        lists.next(),
        GeneOptions.fromArgs(lists.next()),
        RowContent.fromArgs(output.subList(1, output.size())));
  }
}
