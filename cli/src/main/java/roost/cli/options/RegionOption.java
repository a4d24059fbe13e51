package roost.cli.options;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** Chooses positions, of genotypes or of results. */
public final class RegionOption {
  @Option(
      names = "--region",
      hideParamSyntax = true,
      paramLabel = "CONTIG[:FROM-TO]",
      description = "Only these positions, both ends included. Repeatable.")
  List<String> regions = new ArrayList<>();

  /** None means everywhere. */
  public List<String> all() {
    return regions;
  }
}
