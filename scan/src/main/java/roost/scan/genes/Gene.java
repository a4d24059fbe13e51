package roost.scan.genes;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.scan.text.Contigs;

/**
 * A set that is ready to be tested against any phenotype.
 *
 * <p>Its carriers, which here are all with any g above 0, are sorted into groups, whose members
 * have the same value in every column. So a phenotype costs one pass over the carriers, and the
 * columns' sums are made from the groups'.
 *
 * @param cells CHROM, POS and SET
 * @param uncovered the slots that have no call at any of its variants
 * @param pattern a digest of those, or 0 if there are none
 * @param slots the carriers, group after group
 * @param groupEnds where in those each group ends
 * @param asComplete the same with each gap as a true 0/0, if the gaps may only show who carries
 *     nothing. It then has all samples of its files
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
    List<Row> rows,
    Kits kits,
    @Nullable Gene asComplete) {
  /**
   * A genotype to test: that of a variant, or one made from several.
   *
   * @param frequency its minor frequency
   * @param usualCopies Σg² / Σg
   */
  record Column(Sparse byGroup, double frequency, double usualCopies, Lacked lacked) {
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
   * @param carriers the groups with a g of at least a half at some variant
   * @param parts the columns of SKAT and ACAT-V
   * @param calls its variants' calls among each of the study's sets of usable samples
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Row(Bytes label, int variants, int[] carriers, int burden, int[] parts, long[] calls) {}

  @FunctionalInterface
  interface CarrierTaker {
    /** Takes a place in {@link #slots}. */
    void take(int carrier, double copies);
  }

  /** Hands on all whose g is above 0. */
  void forCarriers(Column column, CarrierTaker taker) {
    for (Sparse.Cursor entry = column.byGroup().cursor(); entry.next(); ) {
      for (int i = groupStart(entry.place); i < groupEnds[entry.place]; i++) {
        taker.take(i, entry.copies());
      }
    }
  }

  /** The same with its carriers and uncovered slots as a frame numbers them. */
  Gene in(Frame frame) {
    return frame.isPlain()
        ? this
        : new Gene(
            cells,
            contig,
            frame.slotsOf(uncovered),
            pattern,
            Arrays.stream(slots).map(frame::slotOf).toArray(),
            groupEnds,
            columns,
            rows,
            kits,
            null);
  }

  static long patternOf(BitSet uncovered) {
    long pattern = 0;
    for (long word : uncovered.toLongArray()) {
      pattern = CarrierGroups.mixed(CarrierGroups.mixed(pattern + 1) ^ word);
    }
    return pattern;
  }

  /** The same with {@link #asComplete}. Takes the slots that are in none of its files. */
  Gene besideComplete(BitSet unlisted) {
    List<Column> filled =
        columns.stream()
            .map(
                own ->
                    new Column(
                        own.byGroup,
                        own.frequency,
                        own.usualCopies,
                        Lacked.none(own.lacked.copies())))
            .toList();
    Gene complete =
        new Gene(
            cells,
            contig,
            unlisted,
            patternOf(unlisted),
            slots,
            groupEnds,
            filled,
            rows,
            kits.withoutGaps(),
            null);
    return new Gene(
        cells, contig, uncovered, pattern, slots, groupEnds, columns, rows, kits, complete);
  }

  /** Whether g counts half. */
  static boolean isHalved(int contig) {
    return contig == Contigs.Y || contig == Contigs.MT;
  }

  int groupStart(int group) {
    return group == 0 ? 0 : groupEnds[group - 1];
  }

  /** About the heap that it takes. */
  long bytes() {
    long entries = slots.length + (long) groupEnds.length;
    for (Column column : columns) {
      entries +=
          24 + 3L * column.lacked().places().length + column.byGroup().bytes() / Integer.BYTES;
    }
    for (Row row : rows) {
      entries += 32 + row.parts().length + 2L * row.calls().length;
      entries += row.carriers().length;
    }
    long ofOther = asComplete == null ? 0 : asComplete.uncovered.size() / Byte.SIZE;
    return kits.bytes() + Integer.BYTES * entries + uncovered.size() / Byte.SIZE + ofOther;
  }
}
