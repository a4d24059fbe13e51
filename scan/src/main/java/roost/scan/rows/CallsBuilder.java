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
 * Joins a variant's pieces. They are scattered over bitmaps of the slots, which sorts them whatever
 * their order. Columns without a slot all land one past the last.
 */
final class CallsBuilder {
  private static final int BOTH_COPIES = 2 * UNITS_PER_COPY;

  private final SampleLists lists;
  private final int slots;
  private final Piece piece = new Piece();
  private final IndexList listed = new IndexList();
  private final long[] missing;
  private final long[] carriers;
  private final char[] units;
  private BitSet present = new BitSet();
  private int covered;

  CallsBuilder(SampleLists lists) {
    this.lists = lists;
    slots = lists.slots();
    missing = new long[Genotypes.wordsFor(slots + 1)];
    carriers = new long[missing.length];
    units = new char[slots + 1];
  }

  /**
   * Reads a piece.
   *
   * @param flipped whether its REF is the variant's ALT
   */
  void add(int list, ByteReader in, boolean flipped) {
    int[] slotOf = lists.slotOfColumn(list);
    piece.read(in, slotOf.length);
    present.set(list);
    covered += lists.slotCount(list);
    int[] columns = piece.missing().indexes();
    for (int i = 0; i < piece.missing().size(); i++) {
      set(missing, slotOf[columns[i]]);
    }
    if (flipped) {
      addFlipped(slotOf);
      return;
    }
    columns = piece.carriers().indexes();
    char[] amounts = piece.units();
    for (int i = 0; i < piece.carriers().size(); i++) {
      addCarrier(slotOf[columns[i]], amounts[i]);
    }
  }

  private void addFlipped(int[] slotOf) {
    int[] amounts = new int[slotOf.length];
    Arrays.fill(amounts, BOTH_COPIES);
    for (int i = 0; i < piece.missing().size(); i++) {
      amounts[piece.missing().indexes()[i]] = 0;
    }
    for (int i = 0; i < piece.carriers().size(); i++) {
      amounts[piece.carriers().indexes()[i]] -= piece.units()[i];
    }
    for (int column = 0; column < amounts.length; column++) {
      if (amounts[column] > 0) {
        addCarrier(slotOf[column], amounts[column]);
      }
    }
  }

  /** Adds, since a sample that no phenotype uses may be in two pieces, in either order. */
  private void addCarrier(int slot, int amount) {
    set(carriers, slot);
    units[slot] = (char) (units[slot] + amount);
  }

  private static void set(long[] set, int slot) {
    set[slot >>> 6] |= 1L << slot;
  }

  /** Returns the variant of the pieces so far, and starts afresh. */
  Calls build() {
    int[] uncalled = take(missing);
    int[] carrying = take(carriers);
    long total = 0;
    for (int slot : carrying) {
      total += units[slot];
    }
    boolean countsRef = total > (long) (covered - uncalled.length) * UNITS_PER_COPY;
    if (countsRef) {
      carrying = turnRound(uncalled);
    }
    char[] amounts = new char[carrying.length];
    for (int i = 0; i < carrying.length; i++) {
      amounts[i] = units[carrying[i]];
      units[carrying[i]] = 0;
    }
    Calls calls = new Calls(present, uncalled, carrying, amounts, countsRef);
    present = new BitSet(lists.size());
    covered = 0;
    return calls;
  }

  /** Counts the other allele, and returns its carriers. */
  private int[] turnRound(int[] uncalled) {
    BitSet called = lists.slotsOf(present);
    for (int slot : uncalled) {
      called.clear(slot);
      units[slot] = 0;
    }
    for (int slot = called.nextSetBit(0); slot >= 0; slot = called.nextSetBit(slot + 1)) {
      units[slot] = (char) (BOTH_COPIES - units[slot]);
      carriers[slot >>> 6] |= (long) (-units[slot] >>> 31) << slot;
    }
    return take(carriers);
  }

  /** Lists a set of slots, and empties it. */
  private int[] take(long[] set) {
    set[slots >>> 6] &= ~(1L << slots);
    listed.setTo(set, set.length);
    Arrays.fill(set, 0);
    return Arrays.copyOf(listed.indexes(), listed.size());
  }
}
