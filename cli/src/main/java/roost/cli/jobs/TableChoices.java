package roost.cli.jobs;

import static roost.cli.options.Usage.refuseIf;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.client.RoostClient;
import roost.scan.table.ColumnLists;
import roost.scan.table.MissingCodes;
import roost.scan.table.TableOptions;
import roost.scan.table.TableOptions.ZeroOneTwo;
import roost.scan.table.TableWidth;

/** The options that choose tables, their columns and their samples. */
final class TableChoices {
  @Option(
      names = "--pheno",
      required = true,
      paramLabel = "PATH",
      description = "The table of phenotypes and covariates, in Roost.")
  String table = "";

  @Option(
      names = "--pheno-name",
      paramLabel = "NAME",
      description =
          "The columns to use, separated by commas. A scan of several gives each a folder.")
  List<String> phenotypes = new ArrayList<>();

  @Option(
      names = "--all-phenotypes",
      description = "Use every column but FID, the ids and the covariates.")
  boolean allPhenotypes;

  @Option(
      names = "--covar",
      paramLabel = "PATH",
      description = "A second table, with the covariates. By default all its columns are used.")
  @Nullable String covariateTable;

  @Option(
      names = "--covar-name",
      paramLabel = "NAME",
      description = "The columns to adjust for, of numbers or of text, separated by commas.")
  List<String> covariates = new ArrayList<>();

  @Option(
      names = "--categorical",
      paramLabel = "NAME",
      description = "Covariates whose numbers name categories.")
  List<String> categorical = new ArrayList<>();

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
      paramLabel = "[COLUMN=]N",
      description = "Numbers that mean missing, in all columns or in one.")
  List<String> missingCodes = new ArrayList<>();

  @Option(
      names = "--numbers",
      paramLabel = "COLUMN",
      description = "Columns whose values are taken as they are, even -9 or 999.")
  List<String> numbers = new ArrayList<>();

  @Mixin SampleChoices samples = new SampleChoices();

  @Option(
      names = "--rank-normal",
      description = "Replace each linear phenotype by the normal quantiles of its ranks.")
  boolean rankNormal;

  @Option(
      names = "--min-cases",
      paramLabel = "N",
      description = "Leave out diseases with fewer usable cases or controls.")
  int minCases;

  TableOptions options() {
    refuseIf(linear && binary, "Give --linear or --binary, not both");
    refuseIf(
        ColumnLists.split(phenotypes).isEmpty() && !allPhenotypes,
        "Give --pheno-name or --all-phenotypes");
    refuseIf(
        !phenotypes.isEmpty() && allPhenotypes, "Give --pheno-name or --all-phenotypes, not both");
    ZeroOneTwo zeroOneTwo =
        linear ? ZeroOneTwo.SCORE : binary ? ZeroOneTwo.CASE_CONTROL : ZeroOneTwo.UNKNOWN;
    return new TableOptions(
        table,
        covariateTable,
        ColumnLists.split(phenotypes),
        ColumnLists.split(covariates),
        ColumnLists.split(categorical),
        zeroOneTwo,
        new MissingCodes(
            ColumnLists.split(missingCodes), ColumnLists.split(numbers), minusNineIsNumber),
        samples.choice(),
        rankNormal,
        null,
        minCases,
        false);
  }

  /** The phenotypes' names, perhaps among other columns'. Empty if the table can't be read. */
  Optional<List<String>> phenotypes(RoostClient client) {
    return allPhenotypes ? columnsInTable(client) : Optional.of(ColumnLists.split(phenotypes));
  }

  private Optional<List<String>> columnsInTable(RoostClient client) {
    try (InputStream in = client.open(table)) {
      return Optional.of(TableWidth.valueColumns(table, in));
    } catch (IOException e) {
      // The job reads the table too, and says what is wrong with it.
      return Optional.empty();
    }
  }
}
