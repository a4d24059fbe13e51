package roost.scan;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import roost.scan.table.TableOptions;
import roost.scan.table.TableOptions.ZeroOneTwo;

/**
 * What a scan is asked to do. The table is the job's only reference.
 *
 * @param useDosages whether DS stands in for GT where there is one
 */
public record ScanOptions(TableOptions table, boolean useDosages) {
  private static final int FIXED_ARGS = 5;

  public ScanOptions {
    if (table.phenotypes().isEmpty()) {
      throw new IllegalArgumentException("Name at least one phenotype with --pheno-name.");
    }
    Set<String> seen = new HashSet<>();
    for (List<String> names : List.of(table.phenotypes(), table.covariates())) {
      for (String name : names) {
        if (!seen.add(name)) {
          throw new IllegalArgumentException(
              "Column %s is named twice in --pheno-name and --covar-name. Name it once."
                  .formatted(name));
        }
      }
    }
    for (String name : table.phenotypes()) {
      if (table.phenotypes().size() > 1 && !isFolderName(name)) {
        throw new IllegalArgumentException(
            "Phenotype '%s' can't name an output folder. Scan it alone, or rename it."
                .formatted(name));
      }
    }
  }

  private static boolean isFolderName(String name) {
    return !name.contains("/") && !List.of("", ".", "..", ScanSummary.FILE).contains(name);
  }

  /** The arguments for {@link ScanJob}. */
  public List<String> toArgs() {
    List<String> args = new ArrayList<>();
    args.add(table.path());
    args.add(table.zeroOneTwo().name());
    args.add(Boolean.toString(table.minusNineIsNumber()));
    args.add(Boolean.toString(useDosages));
    args.add(Integer.toString(table.phenotypes().size()));
    args.addAll(table.phenotypes());
    args.addAll(table.covariates());
    return args;
  }

  static ScanOptions fromArgs(List<String> args) {
    if (args.size() < FIXED_ARGS) {
      throw new IllegalArgumentException("Start a scan with roost scan.");
    }
    int firstCovariate = FIXED_ARGS + Integer.parseInt(args.get(4));
    TableOptions table =
        new TableOptions(
            args.get(0),
            List.copyOf(args.subList(FIXED_ARGS, firstCovariate)),
            List.copyOf(args.subList(firstCovariate, args.size())),
            ZeroOneTwo.valueOf(args.get(1)),
            Boolean.parseBoolean(args.get(2)));
    return new ScanOptions(table, Boolean.parseBoolean(args.get(3)));
  }
}
