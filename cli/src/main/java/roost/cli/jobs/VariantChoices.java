package roost.cli.jobs;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.cli.options.RegionOption;
import roost.scan.rows.QualityFilters;
import roost.scan.rows.RowFilters;

/** The options that choose variants. */
final class VariantChoices {
  @Mixin RegionOption regions = new RegionOption();

  @Option(
      names = "--extract",
      paramLabel = "PATH",
      description = "Only the variants that this file in Roost lists, by ID or CONTIG:POS:REF:ALT.")
  @Nullable String extract;

  @Option(
      names = "--min-mac",
      paramLabel = "N",
      description = "Leave out a variant if the called samples have fewer minor alleles.")
  double minMac = RowFilters.NONE.minMac();

  @Option(
      names = "--min-maf",
      paramLabel = "F",
      description = "Leave out a variant if the minor allele is rarer.")
  double minMaf = RowFilters.NONE.minMaf();

  @Option(
      names = "--max-missing",
      paramLabel = "F",
      description = "Leave out a variant if a larger share of the usable samples has no call.")
  double maxMissing = RowFilters.NONE.maxMissing();

  @Option(
      names = "--hwe",
      paramLabel = "P",
      description = "Leave out a variant if the exact Hardy-Weinberg test is below this P.")
  double hwe = QualityFilters.NONE.hwe();

  @Option(
      names = "--min-info",
      paramLabel = "F",
      description = "Leave out a variant if the dosages' variance is under this share of 2p(1-p).")
  double minInfo = QualityFilters.NONE.minInfo();

  RowFilters filters(double maxP, boolean plotted) {
    return new RowFilters(
        minMac, minMaf, maxMissing, maxP, plotted, new QualityFilters(hwe, minInfo));
  }
}
