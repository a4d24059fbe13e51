package roost.scan.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How to read the table.
 *
 * @param path its name in messages
 * @param covariatePath a second table that holds the covariates
 * @param phenotypes if empty, every column that is no id and no covariate
 * @param covariates if empty, every column of the second table, where there is one
 * @param categorical covariates whose numbers are names of levels
 * @param minusNineIsNumber if false, -9 means missing
 */
public record TableOptions(
    String path,
    @Nullable String covariatePath,
    List<String> phenotypes,
    List<String> covariates,
    List<String> categorical,
    ZeroOneTwo zeroOneTwo,
    boolean minusNineIsNumber) {
  private static final int FIXED_ARGS = 6;

  /** Of a name in a job's output. */
  private static final int MOST_FOLDER_BYTES = 255;

  /** What a phenotype with exactly the values 0, 1 and 2 is. */
  public enum ZeroOneTwo {
    UNKNOWN,
    SCORE,
    CASE_CONTROL
  }

  public TableOptions {
    phenotypes = List.copyOf(phenotypes);
    covariates = List.copyOf(covariates);
    categorical = List.copyOf(categorical);
    Set<String> seen = new HashSet<>();
    for (List<String> names : List.of(phenotypes, covariates)) {
      for (String name : names) {
        if (!seen.add(name)) {
          throw new IllegalArgumentException(
              "Column %s is named twice in --pheno-name and --covar-name. Name it once."
                  .formatted(name));
        }
      }
    }
    for (String name : phenotypes) {
      if (phenotypes.size() > 1 && !isFolderName(name)) {
        throw new IllegalArgumentException(
            "Phenotype '%s' can't name an output folder. Scan it alone, or rename it."
                .formatted(name));
      }
    }
  }

  /** The summary's files lie beside the phenotypes' folders. */
  public static boolean isFolderName(String name) {
    return !name.contains("/")
        && name.getBytes(UTF_8).length <= MOST_FOLDER_BYTES
        && !name.matches("part-[0-9]{5,}")
        && !name.startsWith("_summary.")
        && !List.of("", ".", "..").contains(name)
        && name.chars().noneMatch(Character::isISOControl);
  }

  public boolean allPhenotypes() {
    return phenotypes.isEmpty();
  }

  /** The distinct tables, the phenotypes' first. */
  public List<String> paths() {
    return covariatePath == null || covariatePath.equals(path)
        ? List.of(path)
        : List.of(path, covariatePath);
  }

  public List<String> toArgs() {
    List<String> args = new ArrayList<>();
    args.add(path);
    args.add(covariatePath == null ? "" : covariatePath);
    args.add(zeroOneTwo.name());
    args.add(Boolean.toString(minusNineIsNumber));
    args.add(Integer.toString(phenotypes.size()));
    args.add(Integer.toString(covariates.size()));
    args.addAll(phenotypes);
    args.addAll(covariates);
    args.addAll(categorical);
    return args;
  }

  /** Takes exactly what {@link #toArgs} gave. */
  public static TableOptions fromArgs(List<String> args) {
    int firstCovariate = FIXED_ARGS + Integer.parseInt(args.get(4));
    int firstCategorical = firstCovariate + Integer.parseInt(args.get(5));
    return new TableOptions(
        args.get(0),
        args.get(1).isEmpty() ? null : args.get(1),
        args.subList(FIXED_ARGS, firstCovariate),
        args.subList(firstCovariate, firstCategorical),
        args.subList(firstCategorical, args.size()),
        ZeroOneTwo.valueOf(args.get(2)),
        Boolean.parseBoolean(args.get(3)));
  }
}
