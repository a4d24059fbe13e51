package roost.cli.files;

import static java.util.Objects.requireNonNullElse;
import static roost.cli.options.Usage.refuseIf;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.cli.options.Connection;
import roost.cli.options.RegionOption;
import roost.cli.terminal.Terminal;
import roost.client.RoostClient;
import roost.scan.SummaryFile;
import roost.scan.cells.IdChoice;
import roost.scan.results.JointTable;
import roost.scan.results.Loci;
import roost.scan.results.LociChanges;
import roost.scan.results.Query;
import roost.scan.results.ScanResult;
import roost.scan.support.RegionText;

/** {@code roost results}. */
@Command(
    name = "results",
    description =
        "Print a scan's rows as text, from either format, with the phenotype in a first column.",
    footer = {
      "%nExamples:",
      "  roost results /results --region 7:8400123-8400123",
      "  roost results /results --pheno-name ASTHMA --max-p 5e-8",
      "  roost results /tonight --loci --against /last-night"
    })
public final class ResultsCommand implements Callable<Integer> {
  private static final double GENOME_WIDE = 5e-8;
  private static final int WINDOW_KB = 500;

  @Mixin Connection connection = new Connection();
  @Mixin ResultOptions source = new ResultOptions();

  @Mixin RegionOption regions = new RegionOption();

  @Option(
      names = "--id",
      paramLabel = "ID",
      split = ",",
      description = "Only the variants or sets with these names. Repeatable.")
  List<String> ids = new ArrayList<>();

  @Option(
      names = "--max-p",
      paramLabel = "P",
      description = "Only rows at or below this P. With --loci, the default is 5e-8.")
  @Nullable Double maxP;

  @Option(names = "--loci", description = "Only the best row of each phenotype and locus.")
  boolean loci;

  @Option(
      names = "--window-kb",
      paramLabel = "KB",
      description = "With --loci: how far a locus reaches on each side of its lead. Default: 500.")
  @Nullable Integer windowKb;

  @Option(
      names = "--against",
      paramLabel = "PATH",
      description = "With --loci: say which loci are new, kept or gone since this earlier result.")
  @Nullable String against;

  private interface Printer {
    void print(OutputStream out) throws IOException;
  }

  @Override
  public Integer call() throws IOException {
    refuseIf(
        !loci && (against != null || windowKb != null), "--against and --window-kb need --loci.");
    refuseIf(windowKb != null && windowKb < 0, "--window-kb must be 0 or more, not " + windowKb);
    Query query =
        new Query(
            RegionText.spans(regions.all()),
            requireNonNullElse(maxP, loci ? GENOME_WIDE : 1),
            IdChoice.of(ids));
    try (RoostClient client = connection.open()) {
      Printer printer = loci ? lociIn(client, query) : rowsIn(client, query);
      return Stdout.bytes(
          stdout -> {
            OutputStream out = new BufferedOutputStream(Channels.newOutputStream(stdout), 1 << 16);
            printer.print(out);
            out.flush();
          });
    }
  }

  private Printer rowsIn(RoostClient client, Query query) throws IOException {
    ScanResult result =
        StoredResult.open(client, source.path, source.named(), query.spans().getFirst().first());
    List<String> phenotypes = source.phenotypes(result);
    return out -> JointTable.print(result, phenotypes, query, out);
  }

  private Printer lociIn(RoostClient client, Query query) throws IOException {
    long window = 1000L * requireNonNullElse(windowKb, WINDOW_KB);
    StoredResult.Summarised latest = source.open(client);
    if (against == null) {
      Loci found = Loci.find(latest.rows(), source.phenotypes(latest.rows()), query, window);
      return found::print;
    }
    ScanResult earlier = StoredResult.open(client, against, source.named());
    source.requireAmong(
        Stream.concat(latest.rows().phenotypes().stream(), earlier.phenotypes().stream()).toList());
    Loci now = Loci.find(latest.rows(), source.thoseOf(latest.rows()), query, window);
    Loci before = Loci.find(earlier, source.thoseOf(earlier), query, window);
    List<String> added =
        now.phenotypes().stream().filter(name -> !before.phenotypes().contains(name)).toList();
    if (!added.isEmpty()) {
      System.err.println(
          Terminal.printable(
              "%s lacks these phenotypes, so all their loci are new: %s"
                  .formatted(against, String.join(", ", added))));
    }
    boolean cutByP = latest.summary().filter(SummaryFile::showsCutByP).isPresent();
    return out -> LociChanges.print(now, before, cutByP, out);
  }
}
