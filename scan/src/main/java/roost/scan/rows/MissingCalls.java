package roost.scan.rows;

import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import roost.scan.genotype.IndexList;
import roost.scan.sums.Listed;
import roost.scan.sums.SampleLists;
import roost.scan.sums.Slabs;
import roost.scan.sums.Spans;

/** Gathers one variant's uncalled slots, which its pieces bring as lists or, if many, as bits. */
final class MissingCalls {
  /** Spans cost a block a pass for each phenotype, so they must spare one slot in so many. */
  private static final int MANY = 16;

  /** And they may hold only one in so many of the uncalled. Otherwise a whole sex may be absent. */
  private static final int FEW = 3;

  final SlotList listed;

  private final SampleLists lists;
  private final IndexList sorted = new IndexList();
  private final long[] bits;

  /** How many have gone into the bits. */
  private int marked;

  private @Nullable BitSet called;

  MissingCalls(SampleLists lists) {
    this.lists = lists;
    listed = new SlotList(lists, false);
    bits = new long[Haploids.wordsFor(lists.slots())];
  }

  void addColumns(int list, long[] columns) {
    marked += lists.markSlots(list, columns, bits);
  }

  /** A slot counts each time that it came. */
  int size() {
    return marked + listed.size;
  }

  /** Returns null unless long gaps hold most of them. */
  @Nullable Spans findSpans(BitSet present, int leastGapWords) {
    if (size() < Math.max(lists.slots() / MANY, (long) Long.SIZE * leastGapWords)) {
      return null;
    }
    BitSet calls = calledAmong(present);
    Spans spans = Spans.around(calls.toLongArray(), leastGapWords);
    return spans.size() - calls.cardinality() <= size() / FEW ? spans : null;
  }

  /** Once all pieces have come. Not to be changed. */
  BitSet calledAmong(BitSet present) {
    if (called == null) {
      markListed();
      called = lists.slotsOf(present);
      called.andNot(BitSet.valueOf(bits));
    }
    return called;
  }

  /** Lists the slots of some spans that have no call, be it because their list is not present. */
  Listed within(Spans spans, BitSet present, Slabs slabs) {
    BitSet left = spans.slots();
    left.andNot(calledAmong(present));
    return list(left.toLongArray(), slabs);
  }

  /** Takes whether the lists that came have their slots in order. */
  Listed all(boolean inOrder, Slabs slabs) {
    if (inOrder && marked == 0) {
      return listed.join(slabs);
    }
    markListed();
    return list(bits, slabs);
  }

  private void markListed() {
    for (int i = 0; i < listed.size; i++) {
      bits[listed.slots[i] >>> 6] |= 1L << listed.slots[i];
    }
    marked += listed.size;
    listed.clear();
  }

  private Listed list(long[] set, Slabs slabs) {
    sorted.setToAny(set);
    Listed kept = slabs.take(sorted.size());
    System.arraycopy(sorted.indexes(), 0, kept.slots(), kept.from(), sorted.size());
    return kept;
  }

  void clear() {
    if (marked > 0) {
      Arrays.fill(bits, 0);
    }
    marked = 0;
    called = null;
    listed.clear();
  }
}
