package roost.scan.rows;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import java.util.BitSet;
import roost.scan.genotype.Genotypes;
import roost.scan.genotype.IndexList;
import roost.scan.genotype.Piece;
import roost.scan.sums.Calls;
import roost.scan.sums.Listed;
import roost.scan.sums.SampleLists;
import roost.scan.sums.Slabs;
import roost.scan.text.ByteReader;

/**
 * Joins a variant's pieces. Mostly each list has a range of slots to itself, in the order of its
 * columns, and the pieces are laid end to end. Otherwise they are sorted through a bitmap.
 */
final class CallsBuilder {
  private static final int BOTH_COPIES = 2 * UNITS_PER_COPY;

  private final SampleLists lists;
  private final Slabs slabs;
  private final Piece piece = new Piece();
  private final SlotList missing;
  private final SlotList carriers;
  private final IndexList listed = new IndexList();
  private final long[] bitmap;
  private final char[] unitsBySlot;
  private BitSet present = new BitSet();
  private boolean listTwice;

  private int covered;

  CallsBuilder(SampleLists lists, Slabs slabs) {
    this.slabs = slabs;
    this.lists = lists;
    missing = new SlotList(lists, false);
    carriers = new SlotList(lists, true);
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
    int samples = lists.slotOfColumn(list).length;
    piece.read(in, samples);
    listTwice |= present.get(list);
    present.set(list);
    covered += lists.slotCount(list);
    missing.add(list, piece.missing().indexes(), piece.units(), piece.missing().size());
    if (flipped) {
      addFlipped(list, samples);
    } else {
      carriers.add(list, piece.carriers().indexes(), piece.units(), piece.carriers().size());
    }
  }

  private void addFlipped(int list, int samples) {
    char[] amounts = new char[samples];
    Arrays.fill(amounts, (char) BOTH_COPIES);
    for (int i = 0; i < piece.missing().size(); i++) {
      amounts[piece.missing().indexes()[i]] = 0;
    }
    for (int i = 0; i < piece.carriers().size(); i++) {
      amounts[piece.carriers().indexes()[i]] = (char) (BOTH_COPIES - piece.units()[i]);
    }
    int[] columns = new int[samples];
    int count = 0;
    for (int column = 0; column < amounts.length; column++) {
      if (amounts[column] > 0) {
        amounts[count] = amounts[column];
        columns[count++] = column;
      }
    }
    carriers.add(list, columns, amounts, count);
  }

  /** Returns the variant of the pieces so far, and starts afresh. */
  Calls build() {
    long called = (long) covered - missing.size;
    // Under half as many carriers as samples can't have most of the alleles.
    boolean countsRef =
        2L * carriers.size > called && carriers.totalUnits() > called * UNITS_PER_COPY;
    Calls calls =
        countsRef || listTwice || !lists.areInOrder(present)
            ? sorted(countsRef)
            : new Calls(
                present, missing.join(present, slabs), carriers.join(present, slabs), false);
    present = new BitSet(lists.size());
    listTwice = false;
    covered = 0;
    missing.size = 0;
    carriers.size = 0;
    return calls;
  }

  private Calls sorted(boolean countsRef) {
    mark(missing);
    Listed uncalled = takeMarked();
    for (int i = 0; i < carriers.size; i++) {
      // Adds, since a sample that no phenotype uses may be in two pieces, in either order.
      int slot = carriers.slots[i];
      unitsBySlot[slot] = (char) (unitsBySlot[slot] + carriers.units[i]);
    }
    if (countsRef) {
      turnRound(uncalled.toArray());
    } else {
      mark(carriers);
    }
    Listed carrying = takeMarked();
    for (int i = carrying.from(); i < carrying.to(); i++) {
      carrying.units()[i] = unitsBySlot[carrying.slots()[i]];
      unitsBySlot[carrying.slots()[i]] = 0;
    }
    return new Calls(present, uncalled, carrying, countsRef);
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

  private Listed takeMarked() {
    listed.setTo(bitmap, bitmap.length);
    Arrays.fill(bitmap, 0);
    Listed marked = slabs.take(listed.size());
    System.arraycopy(listed.indexes(), 0, marked.slots(), marked.from(), listed.size());
    return marked;
  }
}
