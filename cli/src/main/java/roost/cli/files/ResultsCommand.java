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
      Loci found = find(source.path, latest, source.phenotypes(latest.rows()), query, window);
      return found::print;
    }
    StoredResult.Summarised stored = StoredResult.openWithSummary(client, against, source.named());
    ScanResult earlier = stored.rows();
    source.requireAmong(
        Stream.concat(latest.rows().phenotypes().stream(), earlier.phenotypes().stream()).toList());
    Loci now = find(source.path, latest, source.thoseOf(latest.rows()), query, window);
    Loci before = find(against, stored, source.thoseOf(earlier), query, window);
    List<String> added =
        now.phenotypes().stream().filter(name -> !before.phenotypes().contains(name)).toList();
    if (!added.isEmpty()) {
      warn(
          "%s lacks these phenotypes, so all their loci are new: %s"
              .formatted(against, String.join(", ", added)));
    }
    List<String> tests =
        Stream.of(latest, stored)
            .flatMap(result -> result.summary().stream())
            .map(summary -> SummaryFile.coding(summary).word())
            .distinct()
            .toList();
    if (tests.size() > 1) {
      warn("The results are of two tests: " + String.join(" and ", tests));
    }
    return out -> LociChanges.print(now, before, out);
  }

  private static Loci find(
      String path,
      StoredResult.Summarised result,
      List<String> phenotypes,
      Query query,
      long window)
      throws IOException {
    double limit = result.summary().map(SummaryFile::completeUpTo).orElse(1.0);
    Loci found = Loci.find(result.rows(), phenotypes, query, window, limit);
    if (Double.isNaN(limit)) {
      warn(
          "%s was scanned with --max-p. If that was below %s, it lacks loci"
              .formatted(path, query.maxP()));
    } else if (found.lacksHits()) {
      warn(
          "%s was scanned with --max-p %s, so it lacks the loci above that".formatted(path, limit));
    }
    return found;
  }

  private static void warn(String text) {
    System.err.println(Terminal.printable(text));
  }
}
