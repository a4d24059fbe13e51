package roost.scan.genes;

import java.util.BitSet;
import java.util.List;
import roost.api.Bytes;

/**
 * A set that is ready to be tested against any phenotype.
 *
 * <p>Its carriers are sorted into groups, whose members have the same value in every column. So a
 * phenotype costs one pass over the carriers, and the columns' sums are made from the groups'.
 *
 * @param cells CHROM, POS and SET
 * @param uncovered the slots that have no call at any of its variants
 * @param pattern a digest of those, or 0 if there are none
 * @param slots the carriers, group after group
 * @param groupEnds where in those each group ends
 */
@SuppressWarnings("ArrayRecordComponent")
record Gene(
    Bytes cells,
    int contig,
    BitSet uncovered,
    long pattern,
    int[] slots,
    int[] groupEnds,
    List<Column> columns,
    List<Row> rows) {
  /**
   * A genotype to test: that of a variant, or one made from several.
   *
   * @param groups those in which it is not 0, in order
   * @param frequency its minor frequency
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Column(int[] groups, int[] values, double frequency) {
    /** (1 − f)²⁴, the density of Beta(1, 25) but for a constant. */
    double weight() {
      double cube = (1 - frequency) * (1 - frequency) * (1 - frequency);
      double sixth = cube * cube;
      return (sixth * sixth) * (sixth * sixth);
    }
  }

  /**
   * One mask and bin. It names columns by their places in the gene.
   *
   * @param plain the sum of its parts
   * @param parts the columns of SKAT and ACAT-V
   * @param overlaps the groups that are in several parts
   * @param calls its variants' calls among each of the study's sets of usable samples
   * @param expected those of each part's variants
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Row(
      Bytes label,
      int variants,
      int burden,
      int plain,
      int[] parts,
      List<Overlap> overlaps,
      long[] calls,
      List<List<ExpectedCopies>> expected) {}

  /** A group, and its values in some of a row's parts, which it names by their places in order. */
  @SuppressWarnings("ArrayRecordComponent")
  record Overlap(int group, int[] parts, int[] values) {}

  int groupStart(int group) {
    return group == 0 ? 0 : groupEnds[group - 1];
  }

  /** About the heap that it takes. */
  long bytes() {
    long entries = slots.length + (long) groupEnds.length;
    for (Column column : columns) {
      entries += 16 + 2L * column.groups().length;
    }
    for (Row row : rows) {
      entries += 32 + row.parts().length + 2L * row.calls().length;
      entries += row.overlaps().stream().mapToLong(each -> 16 + 2L * each.parts().length).sum();
    }
    long expected =
        rows.stream()
            .flatMap(row -> row.expected().stream())
            .flatMap(List::stream)
            .distinct()
            .mapToLong(ExpectedCopies::bytes)
            .sum();
    return expected + Integer.BYTES * entries + uncovered.size() / Byte.SIZE;
  }
}
