package roost.cli.jobs;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import roost.scan.ScanOptions;
import roost.scan.output.Format;
import roost.scan.rows.RowFilters;
import roost.scan.table.TableOptions;
import roost.scan.vcf.DecodeOptions;
import roost.scan.vcf.DecodeOptions.HalfCall;

/** The options of {@code roost scan} that choose files, calls and rows. */
final class ScanChoices {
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

  @Option(
      names = "--region",
      hideParamSyntax = true,
      paramLabel = "CONTIG[:FROM-TO]",
      description = "Only these positions, both ends included. Repeatable.")
  List<String> regions = new ArrayList<>();

  @Option(
      names = "--extract",
      paramLabel = "PATH",
      description = "Only the variants that this file in Roost lists, by ID or CONTIG:POS:REF:ALT.")
  @Nullable String extract;

  @Option(
      names = "--min-mac",
      paramLabel = "N",
      description = "No row where the called samples have fewer minor alleles.")
  double minMac = RowFilters.NONE.minMac();

  @Option(
      names = "--min-maf",
      paramLabel = "F",
      description = "No row where the minor allele is rarer.")
  double minMaf = RowFilters.NONE.minMaf();

  @Option(
      names = "--max-missing",
      paramLabel = "F",
      description = "No row where a larger share of the usable samples has no call.")
  double maxMissing = RowFilters.NONE.maxMissing();

  @Option(names = "--max-p", paramLabel = "P", description = "Write only rows at or below this P.")
  double maxP = RowFilters.NONE.maxP();

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "tsv (the default), or parquet: one table for all phenotypes.")
  String format = "tsv";

  ScanOptions with(TableOptions table, boolean plotted) {
    if (dosage != null && !dosage.equals("DS")) {
      throw new IllegalArgumentException("--dosage takes only DS, not " + dosage);
    }
    return new ScanOptions(
        table,
        new DecodeOptions(dosage != null, passOnly, minDepth, minQuality, HalfCall.named(halfCall)),
        new RowFilters(minMac, minMaf, maxMissing, maxP, plotted),
        excluded,
        regions,
        extract,
        Format.named(format));
  }
}
