package roost.cli.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.options.Connection;
import roost.client.RoostClient;
import roost.client.tree.LocalDraft;
import roost.scan.SummaryFile;
import roost.scan.export.Receiver;
import roost.scan.export.TableExport;
import roost.scan.export.TableExport.Tally;
import roost.scan.genotype.Coding;
import roost.scan.results.ScanResult;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/** {@code roost export}. */
@Command(
    name = "export",
    description = {
      "Save each phenotype's table from a scan as a local bgzip file, which tabix can index.",
      "Never overwrites."
    },
    footer = {
      "%nExamples:",
      "  roost export /results --pheno-name HEIGHT height.tsv.gz",
      "  tabix -S1 -s1 -b2 -e2 height.tsv.gz",
      "  roost export /results tables",
      "  roost export --for metal /results --pheno-name HEIGHT height.metal.gz"
    })
public final class ExportCommand implements Callable<Integer> {
  /** A Parquet result is read once for this many open files. */
  private static final int AT_ONCE = 500;

  @Mixin Connection connection = new Connection();
  @Mixin ResultOptions source = new ResultOptions();

  @Parameters(
      index = "1",
      paramLabel = "LOCAL",
      description = "The new file. For several phenotypes, a new folder.")
  String local = "";

  @Option(
      names = "--for",
      paramLabel = "PROGRAM",
      description =
          "Write the columns of metal, ldsc, pheweb or ssf. Rows that it can't take are left out, and counted.")
  @Nullable String program;

  @Option(names = "--ssf", description = "The same as --for ssf: the GWAS Catalog's format.")
  boolean ssf;

  @Option(names = "--partial", description = "With --for: accept a result that --max-p has cut.")
  boolean partial;

  @Option(
      names = "--trust-ref",
      description =
          "With --for: take REF as known in an earlier release's result, which doesn't say.")
  boolean trustRef;

  @Override
  public Integer call() throws IOException {
    Path target = LocalPaths.of(local);
    Path parent = target.toAbsolutePath().resolveSibling("");
    if (Files.exists(target, NOFOLLOW_LINKS)) {
      throw new FileAlreadyExistsException(local);
    }
    if (!Files.isDirectory(parent)) {
      throw new NoSuchFileException(parent.toString());
    }
    Path draft = parent.resolve(".roost-" + UUID.randomUUID());
    draft.toFile().deleteOnExit();
    try (RoostClient client = connection.open()) {
      StoredResult.Summarised stored = source.open(client);
      ScanResult result = stored.rows();
      List<String> phenotypes = source.phenotypes(result);
      checkWhole(stored.summary());
      stored.summary().map(SummaryFile::coding).ifPresent(this::warnUnlessAdditive);
      List<Tally> tallies =
          phenotypes.size() == 1
              ? write(result, phenotypes, List.of(draft))
              : writeFolder(result, phenotypes, draft);
      LocalDraft.publishDurably(draft, target);
      report(tallies, target);
    }
    return 0;
  }

  private void checkWhole(Optional<String> summary) throws RoostException {
    if (summary.filter(SummaryFile::showsCutByP).isPresent()) {
      if (receiver() != null && !partial) {
        throw new RoostException(
            ErrorCode.INVALID,
            "%s was scanned with --max-p, so it holds only its best rows, which would bias a program that expects all. Scan again without --max-p, or give --partial."
                .formatted(source.path));
      }
      System.err.println(
          "Warning: this is only part of the scan's rows, since it ran with --max-p.");
    } else if (summary.isEmpty() && receiver() != null) {
      System.err.printf(
          "Warning: without its %s, nothing shows whether --max-p has cut this result.%n",
          SummaryFile.NAME);
    }
  }

  private void warnUnlessAdditive(Coding coding) {
    if (coding != Coding.ADDITIVE && receiver() != null) {
      System.err.printf(
          "Warning: these are %s tests of ALT, which that format doesn't record. Pool them only with the same test of the same allele.%n",
          coding.word());
    }
  }

  private List<Tally> writeFolder(ScanResult result, List<String> phenotypes, Path folder)
      throws IOException {
    if (local.endsWith(".gz")) {
      throw new IllegalArgumentException(
          "A file holds one phenotype, and there are %d. Name a folder for them, or choose one, as with --pheno-name %s"
              .formatted(phenotypes.size(), phenotypes.getFirst()));
    }
    Files.createDirectory(folder);
    List<Tally> tallies = new ArrayList<>();
    for (List<String> some : phenotypes.stream().gather(Gatherers.windowFixed(AT_ONCE)).toList()) {
      List<Path> files =
          some.stream().map(name -> folder.resolve(name.replace('/', '_') + ".tsv.gz")).toList();
      files.forEach(file -> file.toFile().deleteOnExit());
      tallies.addAll(write(result, some, files));
    }
    return tallies;
  }

  private List<Tally> write(ScanResult result, List<String> phenotypes, List<Path> files)
      throws IOException {
    List<OutputStream> streams = new ArrayList<>();
    try {
      for (Path file : files) {
        streams.add(Files.newOutputStream(file, CREATE_NEW));
      }
      return TableExport.write(result, phenotypes, receiver(), trustRef, streams);
    } finally {
      IOUtils.close(streams.toArray(OutputStream[]::new));
    }
  }

  private @Nullable Receiver receiver() {
    if (ssf && program != null) {
      throw new IllegalArgumentException("Give --ssf or --for, not both");
    }
    return ssf ? Receiver.SSF : program == null ? null : Receiver.named(program);
  }

  private static void report(List<Tally> tallies, Path target) {
    System.err.printf(
        "Wrote %,d rows to %s.%n", tallies.stream().mapToLong(Tally::rows).sum(), target);
    sum(tallies, Tally::leftOut)
        .forEach((why, rows) -> System.err.printf("Left out %,d: %s.%n", rows, why));
    sum(tallies, Tally::gaps)
        .forEach((what, rows) -> System.err.printf("Wrote %,d with no %s.%n", rows, what));
  }

  private static Map<String, Long> sum(
      List<Tally> tallies, Function<Tally, Map<String, Long>> counts) {
    Map<String, Long> sums = new TreeMap<>();
    tallies.forEach(
        tally -> counts.apply(tally).forEach((what, rows) -> sums.merge(what, rows, Long::sum)));
    return sums;
  }
}
