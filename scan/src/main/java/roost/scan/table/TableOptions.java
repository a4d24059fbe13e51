package roost.scan.table;

import java.util.List;

/**
 * How to read the table.
 *
 * @param path its name in messages
 * @param minusNineIsNumber if false, -9 means missing
 */
public record TableOptions(
    String path,
    List<String> phenotypes,
    List<String> covariates,
    ZeroOneTwo zeroOneTwo,
    boolean minusNineIsNumber) {

  /** What a phenotype with exactly the values 0, 1 and 2 is. */
  public enum ZeroOneTwo {
    UNKNOWN,
    SCORE,
    CASE_CONTROL
  }
}
