package roost.scan.genes;

import java.util.Arrays;
import java.util.stream.IntStream;
import roost.scan.sums.SampleLists;

/** Evenly spaced slots: enough to show how calls are spread, and few enough to hold. Immutable. */
final class SpacedSlots {
  private static final int MOST = 1 << 16;

  final int stride;
  final int count;
  final SampleLists lists;
  private final int[][] byList;

  SpacedSlots(SampleLists lists) {
    this.lists = lists;
    // An even stride could take one side of all matched pairs.
    stride = Math.ceilDiv(lists.slots(), MOST) | 1;
    count = Math.ceilDiv(lists.slots(), stride);
    byList = new int[lists.size()][];
    Arrays.setAll(byList, list -> among(lists.slotsOf(list)).toArray());
  }

  /** The numbers of those that some slots include. */
  IntStream among(int[] slots) {
    return Arrays.stream(slots).filter(slot -> slot % stride == 0).map(slot -> slot / stride);
  }

  /** Not to be changed. */
  int[] inList(int list) {
    return byList[list];
  }
}
