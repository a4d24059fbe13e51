package roost.scan.genes;

import java.util.BitSet;
import roost.scan.sums.SampleLists;

/**
 * Tells a set's variants that are called only around their carriers from a substudy's. Both have
 * few calls, but a substudy has the same samples called whoever carries.
 */
final class CallsAroundCarriers {
  /** A batch that lists only what it carries is taken to be this large at most. */
  private static final int MOST_CALLS_PER_COPY = 64;

  private final SampleLists lists;
  private int variants;

  /** Those whose calls are few enough to be their carriers' batches. */
  private int narrow;

  /** Variants with few calls, by how they compare with the last such one. */
  private int calledElsewhere;

  private int calledAlikeWithOtherCarriers;
  private BitSet lastCalled = new BitSet();
  private BitSet lastCarriers = new BitSet();

  CallsAroundCarriers(SampleLists lists) {
    this.lists = lists;
  }

  void add(Member variant) {
    variants++;
    int count = variant.listed(lists) - variant.missing().length;
    if (3L * count >= variant.missing().length) {
      return;
    }
    narrow += count <= MOST_CALLS_PER_COPY * variant.copies() ? 1 : 0;

    BitSet called = (BitSet) lists.slotsOf(variant.lists()).clone();
    for (int slot : variant.missing()) {
      called.clear(slot);
    }
    BitSet carriers = new BitSet();
    for (Sparse.Cursor entry = variant.carriers().cursor(); entry.next(); ) {
      carriers.set(entry.place);
    }
    if (!lastCalled.isEmpty()) {
      if (!areMostlyShared(called, lastCalled)) {
        calledElsewhere++;
      } else if (!areMostlyShared(carriers, lastCarriers)) {
        calledAlikeWithOtherCarriers++;
      }
    }
    lastCalled = called;
    lastCarriers = carriers;
  }

  boolean areLikely() {
    return 4 * narrow > variants && calledAlikeWithOtherCarriers <= calledElsewhere;
  }

  private static boolean areMostlyShared(BitSet one, BitSet other) {
    BitSet both = (BitSet) one.clone();
    both.and(other);
    return 3L * both.cardinality() > 2L * Math.max(one.cardinality(), other.cardinality());
  }
}
