package roost.scan.sums;

import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * One panel's sums over the samples of whole lists, which a machine's reducers share.
 *
 * <p>Neighbouring variants mostly come from the same lists, so a {@link Total} is moved from one
 * set of lists to the next. A list's sums are first rounded to a grid on which all totals are
 * exact. So a total depends on its lists alone, and not on the way there, or on what was cached.
 */
public final class ListSums {
  private final SampleLists lists;
  private final int length;
  private final AtomicLong room;
  private final boolean keepsLast;
  private final AtomicReferenceArray<double[]> cached;

  /** Adding it rounds a sum to the grid. No sum passes the number of slots. */
  private final double rounder;

  private volatile Total last;

  /**
   * Makes nothing until it is asked.
   *
   * @param room the bytes that caches may still take
   */
  public ListSums(SampleLists lists, Layout layout, int width, AtomicLong room) {
    this.lists = lists;
    this.room = room;
    length = layout.sampleSums() * width;
    cached = new AtomicReferenceArray<>(lists.size());
    rounder = Math.scalb(1.5, Math.getExponent(lists.slots() + 1.0) + 3);
    keepsLast = reserve();
    last = new Total(new BitSet(), new double[0]);
  }

  private boolean reserve() {
    long bytes = (long) Double.BYTES * length;
    return room.getAndUpdate(left -> left >= bytes ? left - bytes : left) >= bytes;
  }

  /** A total for one thread, near where the last one ended. */
  public Total start() {
    Total from = last;
    return new Total(from.present, Arrays.copyOf(from.sums, length));
  }

  /** The sums over a set of lists that share no usable sample. */
  public final class Total {
    private final double[] sums;
    private final BitSet changed = new BitSet();
    private BitSet present;

    private Total(BitSet present, double[] sums) {
      this.present = present;
      this.sums = sums;
    }

    /** Returns the sums, which are not to be changed. Nor is the set. */
    public double[] moveTo(BitSet wanted, Panel panel, WeightedSums summer) {
      changed.clear();
      changed.or(present);
      changed.xor(wanted);
      for (int list = changed.nextSetBit(0); list >= 0; list = changed.nextSetBit(list + 1)) {
        double[] part = cached.get(list);
        if (part == null) {
          part = sum(list, panel, summer);
          // Only a list that some variant lacks will be needed again.
          if (present.get(list) && reserve()) {
            cached.set(list, part);
          }
        }
        add(part, present.get(list) ? -1 : 1);
      }
      present = wanted;
      return sums;
    }

    private void add(double[] part, double sign) {
      for (int i = 0; i < sums.length; i++) {
        sums[i] += sign * part[i];
      }
    }

    /** Offers it as the next one's start. It must not be moved again. */
    public void finish() {
      if (keepsLast) {
        last = this;
      }
    }
  }

  private double[] sum(int list, Panel panel, WeightedSums summer) {
    double[] sums = Layout.allocate(length);
    summer.addSamples(panel, lists.slotsOf(list), sums);
    for (int i = 0; i < length; i++) {
      sums[i] = sums[i] + rounder - rounder;
    }
    return sums;
  }
}
