package roost.scan.rows;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import java.util.BitSet;
import roost.scan.genotype.Genotypes;
import roost.scan.genotype.IndexList;
import roost.scan.genotype.Piece;
import roost.scan.sums.Calls;
import roost.scan.sums.SampleLists;
import roost.scan.text.ByteReader;

/**
 * Joins a variant's pieces. Mostly each list has a range of slots to itself, in the order of its
 * columns, and the pieces are laid end to end. Otherwise they are sorted through a bitmap.
 */
final class CallsBuilder {
  private static final int BOTH_COPIES = 2 * UNITS_PER_COPY;

  private final SampleLists lists;
  private final Piece piece = new Piece();
  private final SlotList missing;
  private final SlotList carriers;
  private final IndexList listed = new IndexList();
  private final long[] bitmap;
  private final char[] unitsBySlot;
  private BitSet present = new BitSet();
  private boolean listTwice;

  /** The units of ALT, less those of REF. */
  private long excess;

  CallsBuilder(SampleLists lists) {
    this.lists = lists;
    missing = new SlotList(lists.size(), lists.slots());
    carriers = new SlotList(lists.size(), lists.slots());
    bitmap = new long[Genotypes.wordsFor(lists.slots())];
    unitsBySlot = new char[lists.slots()];
  }

  /**
   * Reads a piece.
   *
   * @param place of its sample list, among those that the study was given
   * @param flipped whether its REF is the variant's ALT
   */
  void add(int place, ByteReader in, boolean flipped) {
    int list = lists.numberOf(place);
    int[] slotOf = lists.slotOfColumn(list);
    piece.read(in, slotOf.length);
    listTwice |= present.get(list);
    present.set(list);
    int before = missing.size;
    missing.add(list, piece.missing(), slotOf);
    int called = lists.slotCount(list) - (missing.size - before);
    IndexList columns = piece.carriers();
    long units =
        flipped
            ? addFlipped(list, slotOf)
            : carriers.add(list, columns.indexes(), piece.units(), columns.size(), slotOf);
    excess += 2 * units - (long) called * BOTH_COPIES;
  }

  private long addFlipped(int list, int[] slotOf) {
    char[] amounts = new char[slotOf.length];
    Arrays.fill(amounts, (char) BOTH_COPIES);
    for (int i = 0; i < piece.missing().size(); i++) {
      amounts[piece.missing().indexes()[i]] = 0;
    }
    for (int i = 0; i < piece.carriers().size(); i++) {
      amounts[piece.carriers().indexes()[i]] = (char) (BOTH_COPIES - piece.units()[i]);
    }
    int[] columns = new int[slotOf.length];
    int count = 0;
    for (int column = 0; column < amounts.length; column++) {
      if (amounts[column] > 0) {
        amounts[count] = amounts[column];
        columns[count++] = column;
      }
    }
    return carriers.add(list, columns, amounts, count, slotOf);
  }

  /** Returns the variant of the pieces so far, and starts afresh. */
  Calls build() {
    Calls calls = excess > 0 || listTwice || !lists.areInOrder(present) ? sorted() : joined();
    present = new BitSet(lists.size());
    listTwice = false;
    excess = 0;
    missing.size = 0;
    carriers.size = 0;
    return calls;
  }

  private Calls joined() {
    Calls calls =
        new Calls(
            present, new int[missing.size], new int[carriers.size], new char[carriers.size], false);
    missing.join(present, missing.slots, calls.missing());
    carriers.join(present, carriers.slots, calls.carriers());
    carriers.join(present, carriers.units, calls.units());
    return calls;
  }

  private Calls sorted() {
    mark(missing);
    int[] uncalled = takeMarked();
    for (int i = 0; i < carriers.size; i++) {
      // Adds, since a sample that no phenotype uses may be in two pieces, in either order.
      int slot = carriers.slots[i];
      unitsBySlot[slot] = (char) (unitsBySlot[slot] + carriers.units[i]);
    }
    if (excess > 0) {
      turnRound(uncalled);
    } else {
      mark(carriers);
    }
    int[] carrying = takeMarked();
    char[] units = new char[carrying.length];
    for (int i = 0; i < carrying.length; i++) {
      units[i] = unitsBySlot[carrying[i]];
      unitsBySlot[carrying[i]] = 0;
    }
    return new Calls(present, uncalled, carrying, units, excess > 0);
  }

  private void mark(SlotList list) {
    for (int i = 0; i < list.size; i++) {
      bitmap[list.slots[i] >>> 6] |= 1L << list.slots[i];
    }
  }

  /** Counts REF, as the rarer allele, and marks its carriers. */
  private void turnRound(int[] uncalled) {
    BitSet called = lists.slotsOf(present);
    for (int slot : uncalled) {
      called.clear(slot);
      unitsBySlot[slot] = 0;
    }
    for (int slot = called.nextSetBit(0); slot >= 0; slot = called.nextSetBit(slot + 1)) {
      unitsBySlot[slot] = (char) (BOTH_COPIES - unitsBySlot[slot]);
      bitmap[slot >>> 6] |= (long) (-unitsBySlot[slot] >>> 31) << slot;
    }
  }

  private int[] takeMarked() {
    listed.setTo(bitmap, bitmap.length);
    Arrays.fill(bitmap, 0);
    return Arrays.copyOf(listed.indexes(), listed.size());
  }
}
