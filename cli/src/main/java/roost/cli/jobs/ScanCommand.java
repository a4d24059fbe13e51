package roost.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.client.RoostClient;
import roost.scan.ScanJob;
import roost.scan.ScanOptions;
import roost.scan.table.MissingCodes;
import roost.scan.table.PredictionList;
import roost.scan.table.SampleChoice;
import roost.scan.table.TableOptions;
import roost.scan.table.TableOptions.ZeroOneTwo;
import roost.scan.table.TableRoom;
import roost.scan.table.TableWidth;

@Command(
    name = "scan",
    description = "Test every variant in a tree of genotype files against one or more phenotypes.",
    footer = {
      "%nExample:",
      "  roost scan --input /cohort/vcf --pheno /cohort/pheno.tsv \\",
      "    --pheno-name HEIGHT --covar-name AGE,SEX --output /results/height"
    })
public final class ScanCommand implements Callable<Integer> {
  /** Holds a line for as many phenotypes as a scan takes, with the longest paths. */
  private static final int MOST_LIST_BYTES = 64 << 20;

  @Mixin JobOptions job = new JobOptions();

  @Option(
      names = "--pheno",
      required = true,
      paramLabel = "PATH",
      description = "The table of phenotypes and covariates, in Roost.")
  String table = "";

  @Option(
      names = "--pheno-name",
      split = ",",
      paramLabel = "NAME",
      description = "The columns to test. With several, each gets a folder in the output.")
  List<String> phenotypes = new ArrayList<>();

  @Option(
      names = "--all-phenotypes",
      description = "Test every column but FID, the ids and the covariates.")
  boolean allPhenotypes;

  @Option(
      names = "--covar",
      paramLabel = "PATH",
      description = "A second table, with the covariates. By default all its columns are used.")
  @Nullable String covariateTable;

  @Option(
      names = "--covar-name",
      split = ",",
      paramLabel = "NAME",
      description = "The columns to adjust for, of numbers or of text.")
  List<String> covariates = new ArrayList<>();

  @Option(
      names = "--categorical",
      split = ",",
      paramLabel = "NAME",
      description = "Covariates whose numbers name categories.")
  List<String> categorical = new ArrayList<>();

  @Mixin ScanChoices choices = new ScanChoices();

  @Option(names = "--linear", description = "A phenotype of 0, 1 and 2 is a score.")
  boolean linear;

  @Option(
      names = "--binary",
      description = "In a phenotype of 0, 1 and 2, they mean missing, control and case.")
  boolean binary;

  @Option(
      names = "--no-input-missing-phenotype",
      description = "-9 in the table is a number, not missing.")
  boolean minusNineIsNumber;

  @Option(
      names = "--missing-code",
      split = ",",
      paramLabel = "[COLUMN=]N",
      description = "Numbers that mean missing, in all columns or in one.")
  List<String> missingCodes = new ArrayList<>();

  @Option(
      names = "--numbers",
      split = ",",
      paramLabel = "COLUMN",
      description = "Columns whose values are taken as they are, even -9 or 999.")
  List<String> numbers = new ArrayList<>();

  @Option(
      names = "--keep",
      paramLabel = "PATH",
      description = "Use only the samples that this file in Roost lists, as IID or FID and IID.")
  @Nullable String keep;

  @Option(
      names = "--remove",
      paramLabel = "PATH",
      description = "Leave out the samples that this file in Roost lists.")
  @Nullable String remove;

  @Option(
      names = "--rank-normal",
      description = "Replace each linear phenotype by the normal quantiles of its ranks.")
  boolean rankNormal;

  @Option(
      names = "--loco",
      paramLabel = "PATH",
      description =
          "Adjust for relatives with REGENIE's _pred.list, stored beside its .loco files.")
  @Nullable String predictionList;

  @Option(
      names = "--plot",
      paramLabel = "DIR",
      description = "Draw a Manhattan and a QQ plot of each phenotype into this local folder.")
  @Nullable Path plotFolder;

  @Override
  public Integer call() throws IOException {
    checkUsage();
    ZeroOneTwo zeroOneTwo =
        linear ? ZeroOneTwo.SCORE : binary ? ZeroOneTwo.CASE_CONTROL : ZeroOneTwo.UNKNOWN;
    TableOptions tables =
        new TableOptions(
            table,
            covariateTable,
            phenotypes,
            covariates,
            categorical,
            zeroOneTwo,
            new MissingCodes(missingCodes, numbers, minusNineIsNumber),
            new SampleChoice(keep, remove),
            rankNormal,
            null);
    ScanOptions options = choices.with(tables, plotFolder != null);
    if (plotFolder != null) {
      Files.createDirectories(plotFolder); // A bad folder should not cost a night's scan.
    }
    try (RoostClient client = job.connection.open()) {
      new ScanInputs(client, job.inputs).check(options.excluded());
      Optional<List<String>> scanned =
          allPhenotypes ? columnsInTable(client) : Optional.of(phenotypes);
      int tested =
          Math.min(scanned.map(List::size).orElse(Integer.MAX_VALUE), TableRoom.MAX_PHENOTYPES);
      if (predictionList != null) {
        try (InputStream in = client.open(predictionList)) {
          String text = new String(in.readNBytes(MOST_LIST_BYTES), UTF_8);
          tables =
              tables.with(
                  PredictionList.parse(
                      predictionList,
                      text,
                      name ->
                          scanned.orElse(List.of()).contains(name) && !covariates.contains(name)));
        }
        options = choices.with(tables, plotFolder != null);
      }
      job.setFilesPerReduce(options.filesPerPart(tested));
      int exitCode =
          job.run(new ScanJob(), "scan", options.toArgs(), options.references(), List.of(), null);
      if (exitCode == 0 && plotFolder != null) {
        new ScanDrawing(client, plotFolder).draw(job.output(), options);
      }
      return exitCode;
    }
  }

  private Optional<List<String>> columnsInTable(RoostClient client) {
    try (InputStream in = client.open(table)) {
      return Optional.of(TableWidth.valueColumns(table, in));
    } catch (IOException e) {
      // The job reads the table too, and says what is wrong with it.
      return Optional.empty();
    }
  }

  private void checkUsage() {
    refuseIf(job.inputs.isEmpty(), "Give --input: a file of genotypes, or a tree of them");
    refuseIf(
        Objects.equals(job.reduces(), 0), "A scan needs reducers, so --reduces must be 1 or more");
    refuseIf(linear && binary, "Give --linear or --binary, not both");
    refuseIf(phenotypes.isEmpty() && !allPhenotypes, "Give --pheno-name or --all-phenotypes");
    refuseIf(
        !phenotypes.isEmpty() && allPhenotypes, "Give --pheno-name or --all-phenotypes, not both");
    refuseIf(
        plotFolder != null && job.detached(), "--plot waits for the result, so leave out --detach");
  }

  private static void refuseIf(boolean wrong, String message) {
    if (wrong) {
      throw new IllegalArgumentException(message);
    }
  }
}
