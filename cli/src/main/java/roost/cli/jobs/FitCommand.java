package roost.cli.jobs;

import static roost.cli.options.Usage.refuseIf;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.client.RoostClient;
import roost.scan.FitJob;
import roost.scan.ScanOptions;

@Command(
    name = "fit",
    description = "Fit the whole-genome model with which a scan corrects for relatives.",
    footer = {
      "%nExample:",
      "  roost fit --input /cohort/vcf --pheno /cohort/pheno.tsv \\",
      "    --pheno-name HEIGHT --covar-name AGE,SEX --output /model"
    })
public final class FitCommand implements Callable<Integer> {
  @Mixin JobOptions job = new JobOptions();
  @Mixin TableChoices table = new TableChoices();
  @Mixin CallChoices calls = new CallChoices();

  @Option(
      names = "--extract",
      paramLabel = "PATH",
      description = "Only the variants that this file in Roost lists, by ID or CONTIG:POS:REF:ALT.")
  @Nullable String extract;

  @Option(
      names = "--min-maf",
      paramLabel = "F",
      description = "Leave out variants whose minor allele is rarer. Default: 0.01.")
  double minMaf = 0.01;

  @Option(
      names = "--max-missing",
      paramLabel = "F",
      description = "Leave out variants that a larger share of the samples lacks. Default: 0.1.")
  double maxMissing = 0.1;

  @Option(
      names = "--no-loco",
      description =
          "Leave out the .loco files, which are most of a model's size. Only REGENIE and --loco read them.")
  boolean noLoco;

  @Override
  public Integer call() throws IOException {
    refuseIf(job.inputs.isEmpty(), "Give --input: a file of genotypes, or a tree of them");
    refuseIf(
        Objects.equals(job.reduces(), 0), "A fit needs reducers, so --reduces must be 1 or more");
    ScanChoices choices = new ScanChoices();
    choices.variants.extract = extract;
    choices.variants.minMaf = minMaf;
    choices.variants.maxMissing = maxMissing;
    ScanOptions options = choices.with(table.options(), calls, false);
    try (RoostClient client = job.connection.open()) {
      new ScanInputs(client, job.inputs).check(options.excluded());
      calls.refs.pin(client, job);
      options = choices.with(table.options(), calls, false);
    }
    List<String> args = new ArrayList<>(options.toArgs());
    args.addAll(noLoco ? List.of(FitJob.NO_TEXT) : List.of());
    return job.run(new FitJob(), "fit", args, options.references(), List.of(), null);
  }
}
