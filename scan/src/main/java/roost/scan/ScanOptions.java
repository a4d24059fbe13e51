package roost.scan;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.api.TaskContext;
import roost.scan.output.Format;
import roost.scan.rows.Budget;
import roost.scan.rows.RowFilters;
import roost.scan.selection.ListedVariants;
import roost.scan.selection.Regions;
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
 */
public record ScanOptions(
    TableOptions table,
    DecodeOptions decoding,
    RowFilters filters,
    List<String> excluded,
    List<String> regions,
    @Nullable String extract,
    Format format) {
  private static final String MARK = "scan";

  /** Beyond this share of a task's memory, the table's values lie in a mapped file. */
  private static final int TABLE_SHARE = 8;

  public ScanOptions {
    var _ = new Regions(regions); // Refuses a bad one before the job is submitted.
  }

  /** The stored files that the job needs on each machine. */
  public List<String> references() {
    return Stream.concat(table.paths().stream(), Stream.ofNullable(extract)).distinct().toList();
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
          for (String path : table.paths()) {
            files.add(context.reference(path.substring(path.lastIndexOf('/') + 1)));
          }
          Budget budget = Budget.of(context);
          TableRoom room = new TableRoom(budget.task() / TABLE_SHARE, budget.machine());
          return Table.read(files, table, context.workFolder(), room);
        });
  }

  /** The arguments for {@link ScanJob}: lists, each after its length. */
  public List<String> toArgs() {
    List<String> limits =
        Stream.<Object>of(
                filters.minMac(),
                filters.minMaf(),
                filters.maxMissing(),
                filters.maxP(),
                filters.plotted())
            .map(String::valueOf)
            .toList();
    List<String> args = new ArrayList<>(List.of(MARK));
    for (List<String> list :
        List.of(
            table.toArgs(),
            decoding.toArgs(),
            limits,
            excluded,
            regions,
            Stream.ofNullable(extract).toList(),
            List.of(format.name()))) {
      args.add(Integer.toString(list.size()));
      args.addAll(list);
    }
    return args;
  }

  static ScanOptions fromArgs(List<String> args) {
    Iterator<String> rest = args.iterator();
    if (!rest.hasNext() || !rest.next().equals(MARK)) {
      throw new IllegalArgumentException("Start a scan with roost scan.");
    }
    TableOptions table = TableOptions.fromArgs(nextList(rest));
    DecodeOptions decoding = DecodeOptions.fromArgs(nextList(rest));
    List<String> choices = nextList(rest);
    double[] limits = choices.stream().limit(4).mapToDouble(Double::parseDouble).toArray();
    RowFilters filters =
        new RowFilters(
            limits[0], limits[1], limits[2], limits[3], Boolean.parseBoolean(choices.getLast()));
    return new ScanOptions(
        table,
        decoding,
        filters,
        nextList(rest),
        nextList(rest),
        nextList(rest).stream().findAny().orElse(null),
        Format.named(nextList(rest).getFirst()));
  }

  private static List<String> nextList(Iterator<String> rest) {
    return Stream.generate(rest::next).limit(Integer.parseInt(rest.next())).toList();
  }
}
