package roost.cli.jobs;

import static roost.cli.options.Usage.refuseIf;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.client.RoostClient;
import roost.scan.GenotypesJob;
import roost.scan.ScanOptions;
import roost.scan.joined.Form;
import roost.scan.output.Format;
import roost.scan.rows.RowFilters;
import roost.scan.table.TableOptions;

/** {@code roost genotypes}. */
@Command(
    name = "genotypes",
    description = "Write the batches' genotypes, joined as a scan joins them, for other tools.",
    footer = {
      "%nExample:",
      "  roost genotypes --input /cohort/vcf --region 19:44800000-45000000 \\",
      "    --format pgen --output /apoe"
    })
public final class GenotypesCommand implements Callable<Integer> {
  @Mixin JobOptions job = new JobOptions();
  @Mixin CallChoices calls = new CallChoices();
  @Mixin VariantChoices variants = new VariantChoices();

  @Option(
      names = "--format",
      required = true,
      paramLabel = "pgen|vcf",
      description = "PLINK 2's three files, or a bgzipped VCF.")
  String format = "";

  @Mixin SampleChoices samples = new SampleChoices();

  @Override
  public Integer call() throws IOException {
    refuseIf(job.inputs.isEmpty(), "Give --input: a file of genotypes, or a tree of them");
    refuseIf(job.reduces() != null, "The genotypes are written as one set, so leave out --reduces");
    Form form = Form.named(format);
    ScanOptions options = options();
    try (RoostClient client = job.connection.open()) {
      RefChoices.requireFormat(client, "roost genotypes works");
      new ScanInputs(client, job.inputs).check(options.excluded());
      calls.refs.pin(client, job);
      options = options();
    }
    List<String> args = new ArrayList<>(options.toArgs());
    args.add(form.name());
    List<String> references = new ArrayList<>(options.references());
    references.remove(TableOptions.EVERYONE);
    return job.run(new GenotypesJob(), "genotypes", args, references, List.of(), null);
  }

  private ScanOptions options() {
    return new ScanOptions(
        TableOptions.ofEveryone(samples.choice()),
        calls.decoding(),
        variants.filters(RowFilters.NONE.maxP(), false),
        calls.excluded,
        variants.regions.all(),
        variants.extract,
        Format.TSV);
  }
}
