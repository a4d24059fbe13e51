package roost.scan.join;

import java.util.Arrays;
import java.util.stream.IntStream;
import roost.scan.genotype.Genotypes;
import roost.scan.genotype.Piece;
import roost.scan.genotype.WholePiece;
import roost.scan.table.Table;
import roost.scan.text.ByteReader;

/** A record's calls in a form that depends neither on its file's format nor on its order. */
final class CallsByRow {
  private static final int BOTH_COPIES = 2 * Piece.UNITS_PER_COPY;
  static final int MISSING = BOTH_COPIES + 1;
  static final int HAPLOID = 1 << Character.SIZE;
  static final int CHANCE_SHIFT = Character.SIZE + 1;

  private CallsByRow() {}

  /**
   * Each sample's row and call, in order.
   *
   * @param rows the table's row of each column
   */
  static long[] of(ByteReader coded, boolean flipped, int[] rows) {
    int[] calls = byColumn(new WholePiece().read(coded, rows.length), flipped);
    return IntStream.range(0, rows.length)
        .filter(column -> rows[column] != Table.NO_ROW)
        .mapToLong(
            column -> (long) rows[column] << Integer.SIZE | Integer.toUnsignedLong(calls[column]))
        .sorted()
        .toArray();
  }

  /**
   * Each column's units, perhaps with the bit {@link #HAPLOID}, and above that its chance of one
   * copy; or else {@link #MISSING}.
   */
  static int[] byColumn(Genotypes genotypes, boolean flipped) {
    int[] calls = new int[genotypes.samples()];
    Arrays.setAll(
        calls,
        column ->
            genotypes.isMissing(column)
                ? MISSING
                : (flipped ? BOTH_COPIES - genotypes.units(column) : genotypes.units(column))
                    | (genotypes.isHaploid(column) ? HAPLOID : 0)
                    | genotypes.chanceOfOneCopy(column) << CHANCE_SHIFT);
    return calls;
  }
}
