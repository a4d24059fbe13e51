package roost.cli.jobs;

import static roost.cli.options.Usage.refuseIf;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.scan.vcf.DecodeOptions;
import roost.scan.vcf.DecodeOptions.HalfCall;
import roost.scan.vcf.DecodeOptions.Source;

/** The options that choose genotype files, and say how to read their calls. */
final class CallChoices {
  @Option(
      names = "--exclude",
      paramLabel = "GLOB",
      description =
          "Leave out the files whose path below --input matches. * matches / too. Repeatable.")
  List<String> excluded = new ArrayList<>();

  @Option(
      names = "--dosage",
      paramLabel = "DS",
      description = "Use DS, else HDS, else GP, in place of GT where there is one.")
  @Nullable String dosage;

  @Option(
      names = "--hard-calls",
      description = "Use a .pgen's calls, though samples that have only a dosage are then missing.")
  boolean hardCalls;

  @Option(
      names = "--half-call",
      paramLabel = "MODE",
      description = "Read ./1 as missing (the default), as haploid, or with the dot as reference.")
  String halfCall = "missing";

  @Option(
      names = "--pass-only",
      description = "Leave out records that fail FILTER, and calls that fail FT.")
  boolean passOnly;

  @Option(
      names = "--min-dp",
      paramLabel = "N",
      description = "Take calls with a lower DP as missing.")
  int minDepth;

  @Option(
      names = "--min-gq",
      paramLabel = "N",
      description = "Take calls with a lower GQ as missing.")
  int minQuality;

  @Mixin RefChoices refs = new RefChoices();

  DecodeOptions decoding() {
    refuseIf(dosage != null && !dosage.equals("DS"), "--dosage takes only DS, not " + dosage);
    return new DecodeOptions(
        Source.of(dosage != null, hardCalls),
        passOnly,
        minDepth,
        minQuality,
        HalfCall.named(halfCall),
        refs.source());
  }
}
