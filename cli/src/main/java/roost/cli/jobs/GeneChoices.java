package roost.cli.jobs;

import static roost.cli.options.Usage.refuseIf;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import roost.scan.genes.GeneOptions;

/** The options of {@code roost scan} that ask for gene tests. */
final class GeneChoices {
  private static final double USUAL_BIN = 0.01;

  @Option(
      names = "--sets",
      paramLabel = "PATH",
      description = "Test genes, not single variants. Lines of SET CHROM POS VARIANT,VARIANT.")
  @Nullable String sets;

  @Option(
      names = "--annotations",
      paramLabel = "PATH",
      description = "For --sets: lines of VARIANT SET CATEGORY.")
  @Nullable String annotations;

  @Option(
      names = "--masks",
      paramLabel = "PATH",
      description = "For --sets: lines of MASK CATEGORY,CATEGORY.")
  @Nullable String masks;

  @Option(
      names = "--aaf-bins",
      split = ",",
      paramLabel = "F",
      description = "For --sets: upper bounds of ALT's frequency. Default: 0.01.")
  List<Double> bins = new ArrayList<>();

  @Option(
      names = "--build-mask",
      paramLabel = "RULE",
      description = "For --sets: a sample's burden is its max (the default) or sum of copies.")
  @Nullable String rule;

  /** Null for a scan of single variants. */
  @Nullable GeneOptions options() {
    if (sets == null || annotations == null || masks == null) {
      refuseIf(
          sets != null || annotations != null || masks != null || !bins.isEmpty() || rule != null,
          "Gene tests need all of --sets, --annotations and --masks");
      return null;
    }
    refuseIf(
        rule != null && !List.of("max", "sum").contains(rule),
        "--build-mask takes max or sum, not " + rule);
    return new GeneOptions(
        sets, annotations, masks, bins.isEmpty() ? List.of(USUAL_BIN) : bins, "sum".equals(rule));
  }
}
