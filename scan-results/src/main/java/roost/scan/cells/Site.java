package roost.scan.cells;

import java.util.OptionalLong;
import roost.api.Bytes;

/**
 * What all of a variant's rows share.
 *
 * @param cells CHROM, POS, ID, REF, ALT and A1, with tabs between them
 * @param end where a symbolic allele ends
 * @param info the imputation quality, or NaN
 */
public record Site(Bytes cells, OptionalLong end, Ref ref, double info) {
  /** Where a table has it, it is the last column but one. */
  public static final String INFO_COLUMN = "INFO";

  /** The last column, which holds a {@link Ref#cell}. */
  public static final String REF_COLUMN = "PROVISIONAL_REF";

  public Site(Bytes cells, OptionalLong end, Ref ref) {
    this(cells, end, ref, Double.NaN);
  }

  /** Whether REF is the reference genome's allele. */
  public enum Ref {
    KNOWN("N"),
    GUESSED("Y"),
    /** Results of b78623a4 and before lack the column. */
    UNRECORDED("");

    private final String cell;

    Ref(String cell) {
      this.cell = cell;
    }

    public String cell() {
      return cell;
    }

    public static Ref of(String cell) {
      return cell.equals(KNOWN.cell) ? KNOWN : cell.equals(GUESSED.cell) ? GUESSED : UNRECORDED;
    }
  }
}
