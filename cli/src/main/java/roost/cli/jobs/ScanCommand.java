package roost.cli.jobs;

import static roost.cli.options.Usage.refuseIf;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.client.RoostClient;
import roost.scan.RegionScanJob;
import roost.scan.ScanJob;
import roost.scan.ScanOptions;
import roost.scan.rows.RowContent;
import roost.scan.table.TableOptions;
import roost.scan.table.TableRoom;

@Command(
    name = "scan",
    description = "Test every variant in a tree of genotype files against one or more phenotypes.",
    footer = {
      "%nExample:",
      "  roost scan --input /cohort/vcf --pheno /cohort/pheno.tsv \\",
      "    --pheno-name HEIGHT --covar-name AGE,SEX --output /results/height"
    })
public final class ScanCommand implements Callable<Integer> {
  @Mixin JobOptions job = new JobOptions();

  @Mixin TableChoices table = new TableChoices();
  @Mixin CallChoices calls = new CallChoices();
  @Mixin ScanChoices choices = new ScanChoices();
  @Mixin PredictionChoices predictions = new PredictionChoices();

  @Option(
      names = "--plot",
      paramLabel = "DIR",
      description = "Draw a Manhattan and a QQ plot of each phenotype into this local folder.")
  @Nullable Path plotFolder;

  @Override
  public Integer call() throws IOException {
    checkUsage();
    TableOptions tables = table.options();
    ScanOptions options = choices.with(tables, calls, plotFolder != null);
    if (plotFolder != null) {
      Files.createDirectories(plotFolder); // A bad folder should not cost a night's scan.
    }
    try (RoostClient client = job.connection.open()) {
      if (!options.content().equals(RowContent.USUAL)) {
        RefChoices.requireFormat(client, "--test and --info work");
      }
      new ScanInputs(client, job.inputs).check(options.excluded());
      calls.refs.pin(client, job);
      Optional<List<String>> scanned = table.phenotypes(client);
      int tested =
          Math.min(scanned.map(List::size).orElse(Integer.MAX_VALUE), TableRoom.MAX_PHENOTYPES);
      tables = tables.with(predictions.pin(table, scanned.orElse(List.of()), client, job));
      options = choices.with(tables, calls, plotFolder != null);
      job.setFilesPerReduce(options.filesPerPart(tested));
      int exitCode =
          job.run(
              options.regions().isEmpty() ? new ScanJob() : new RegionScanJob(),
              "scan",
              options.toArgs(),
              options.references(),
              List.of(),
              null);
      if (exitCode == 0 && plotFolder != null) {
        new ScanDrawing(client, plotFolder).draw(job.output(), options);
      }
      return exitCode;
    }
  }

  private void checkUsage() {
    refuseIf(job.inputs.isEmpty(), "Give --input: a file of genotypes, or a tree of them");
    refuseIf(
        Objects.equals(job.reduces(), 0), "A scan needs reducers, so --reduces must be 1 or more");
    refuseIf(
        plotFolder != null && job.detached(), "--plot waits for the result, so leave out --detach");
  }
}
