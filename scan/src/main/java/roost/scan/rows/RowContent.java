package roost.scan.rows;

import java.util.List;
import roost.scan.genotype.Coding;

/**
 * What the rows of single variants say.
 *
 * @param info whether they have the imputation quality
 */
public record RowContent(Coding coding, boolean info) {
  public static final RowContent USUAL = new RowContent(Coding.ADDITIVE, false);

  /** The usual content has none, as in the jobs of earlier commands. */
  public List<String> toArgs() {
    return equals(USUAL) ? List.of() : List.of(coding.word(), Boolean.toString(info));
  }

  public static RowContent fromArgs(List<String> args) {
    return args.isEmpty()
        ? USUAL
        : new RowContent(Coding.named(args.get(0)), Boolean.parseBoolean(args.get(1)));
  }
}
