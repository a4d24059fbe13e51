package roost.scan.tails;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Supplier;
import roost.scan.stats.LinearRow;
import roost.scan.sums.CarrierBits;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Carriers;
import roost.scan.sums.Dosages;
import roost.scan.sums.Listed;

/** One genotype's called samples, by stratum and by about how many copies they have. Reused. */
final class CopyCounts implements LinearRow.Counter {
  /** While fewer than one sample in so many lacks a call, they are taken evenly from the strata. */
  private static final int FEW_MISSING = 25;

  /** Amounts of copies fall into four classes to a doubling, from 2⁻¹² to 2⁴. */
  private static final int CLASSES = 64;

  private static final int SHIFT = 50;
  private static final long LEAST = Double.doubleToRawLongBits(0x1p-12) >>> SHIFT;

  /** A class has a count, Σg, Σg² and the largest g. */
  private static final int SUMS = 4;

  /** So many units count as one dosage, which is less than a step of eight bits. */
  private static final int ALIKE = 64;

  /** The carriers among so many slots are listed at once. */
  private static final int LISTED = 2048;

  /** The strata, and none. */
  private static final int CODES = Strata.MOST + 1;

  /** A sum has a count above this bit, and units below it. */
  private static final long ONE_MORE = 1L << 39;

  private final long[] alike = new long[(Character.MAX_VALUE / ALIKE + 2) * CODES];
  private final double[] sums = new double[Strata.MOST * CLASSES * SUMS];

  /** Each stratum's classes that are in use, as bits. */
  private final long[] used = new long[Strata.MOST];

  private final double[] called = new double[Strata.MOST];
  private Strata strata = new Strata(0, 0, new long[0]);
  private int[] sizes = {};

  /** Each stratum's slots, once they are needed. */
  private final long[][] members = new long[Strata.MOST][0];

  private boolean hasMembers;

  /** Each slot's stratum plus one, once that is needed. */
  private byte[] codes = {};

  private boolean hasCodes;
  private final CarrierLister lister = new CarrierLister();
  private long[] any = {};
  private long[] both = {};

  /** Goes to a phenotype. */
  void take(Strata strata, int[] sizes) {
    this.strata = strata;
    this.sizes = sizes;
    hasMembers = false;
    hasCodes = false;
  }

  /** Takes how many of the phenotype's samples are called, and the called slots. */
  void setCalled(int count, Supplier<BitSet> slots) {
    int usable = Arrays.stream(sizes).sum();
    if (lacksFew(usable, count) || strata.count() == 1) {
      Arrays.setAll(called, i -> i < sizes.length ? (double) sizes[i] * count / usable : 0);
    } else {
      long[] bits = Arrays.copyOf(slots.get().toLongArray(), strata.words());
      Arrays.setAll(called, i -> i < sizes.length ? common(bits, members()[i]) : 0);
    }
  }

  static boolean lacksFew(int usable, int called) {
    return (long) FEW_MISSING * (usable - called) < usable;
  }

  void clearCarriers() {
    for (int stratum = 0; stratum < used.length; stratum++) {
      for (long left = used[stratum]; left != 0; left &= left - 1) {
        int at = at(stratum, Long.numberOfTrailingZeros(left));
        Arrays.fill(sums, at, at + SUMS, 0);
      }
      used[stratum] = 0;
    }
  }

  private static int at(int stratum, int kind) {
    return (stratum * CLASSES + kind) * SUMS;
  }

  @Override
  public void add(int slot, double copies) {
    int stratum = strata.of(slot);
    if (stratum != Strata.NONE) {
      add(stratum, copies, 1);
    }
  }

  @Override
  public void add(Carriers carriers) {
    switch (carriers) {
      case Listed list when list.size() < LISTED -> {
        for (int i = list.from(); i < list.to(); i++) {
          add(list.slots()[i], list.units()[i] * (1.0 / UNITS_PER_COPY));
        }
      }
      case Listed list -> {
        addAlike(list);
        takeAlike();
      }
      case CarrierBits bits -> addBits(bits.words());
      case Dosages dosages -> {
        addAlike(dosages);
        takeAlike();
      }
    }
  }

  private byte[] codes() {
    if (!hasCodes) {
      codes = strata.codes(codes);
      hasCodes = true;
    }
    return codes;
  }

  /** Like dosages of a stratum are first counted together, with one addition each. */
  private void addAlike(Dosages dosages) {
    int end = Math.min(dosages.units().length, strata.words() * Long.SIZE);
    for (int first = 0; first < end; first += LISTED) {
      addAlike(lister.of(dosages, first, Math.min(end, first + LISTED)));
    }
  }

  private void takeAlike() {
    for (int at = CODES; at < alike.length; at++) {
      if (alike[at] > 0 && at % CODES > 0) {
        int count = (int) (alike[at] / ONE_MORE);
        add(at % CODES - 1, (double) (alike[at] % ONE_MORE) / count / UNITS_PER_COPY, count);
      }
    }
    Arrays.fill(alike, 0);
  }

  private void addAlike(Listed list) {
    int[] slots = list.slots();
    char[] units = list.units();
    byte[] codes = codes();
    long[] alike = this.alike;
    for (int i = list.from(), to = list.to(); i < to; i++) {
      alike[(units[i] + ALIKE - 1) / ALIKE * CODES + codes[slots[i]]] += ONE_MORE + units[i];
    }
  }

  private void addBits(long[] words) {
    if (any.length != strata.words()) {
      any = new long[strata.words()];
      both = new long[any.length];
    }
    for (int word = 0; word < any.length; word++) {
      any[word] = words[2 * word];
      both[word] = words[2 * word + 1];
    }
    for (int stratum = 0; stratum < strata.count(); stratum++) {
      int twos = common(both, members()[stratum]);
      add(stratum, 1, common(any, members()[stratum]) - twos);
      add(stratum, 2, twos);
    }
  }

  private long[][] members() {
    for (int stratum = 0; !hasMembers && stratum < strata.count(); stratum++) {
      if (members[stratum].length != strata.words()) {
        members[stratum] = new long[strata.words()];
      }
      strata.mark(stratum, members[stratum]);
    }
    hasMembers = true;
    return members;
  }

  private static int common(long[] one, long[] other) {
    int count = 0;
    for (int word = 0; word < one.length; word++) {
      count += Long.bitCount(one[word] & other[word]);
    }
    return count;
  }

  private void add(int stratum, double copies, int count) {
    if (count > 0) {
      int kind = Math.clamp((Double.doubleToRawLongBits(copies) >>> SHIFT) - LEAST, 0, CLASSES - 1);
      int at = at(stratum, kind);
      used[stratum] |= 1L << kind;
      sums[at] += count;
      sums[at + 1] += count * copies;
      sums[at + 2] += count * copies * copies;
      if (copies > sums[at + 3]) {
        sums[at + 3] = copies;
      }
    }
  }

  /** The mean of the called samples' variances. */
  double meanOf(double[] variances) {
    double sum = 0;
    double count = 0;
    for (int stratum = 0; stratum < variances.length; stratum++) {
      sum += called[stratum] * variances[stratum];
      count += called[stratum];
    }
    return sum / count;
  }

  /** Stands in for g̃ with g less its mean in the stratum. */
  void centre(Weights into) {
    for (int stratum = 0; stratum < strata.count(); stratum++) {
      double carriers = 0;
      double copies = 0;
      for (long left = used[stratum]; left != 0; left &= left - 1) {
        int at = at(stratum, Long.numberOfTrailingZeros(left));
        carriers += sums[at];
        copies += sums[at + 1];
      }
      double samples = Math.max(carriers, Math.rint(called[stratum]));
      double mean = carriers == 0 ? 0 : copies / samples;
      into.add(stratum, -mean, samples - carriers, (samples - carriers) * mean * mean);
      for (long left = used[stratum]; left != 0; left &= left - 1) {
        int at = at(stratum, Long.numberOfTrailingZeros(left));
        double squares = sums[at + 2] - mean * (2 * sums[at + 1] - mean * sums[at]);
        double farthest = sums[at + 3] - mean;
        double typical = Math.sqrt(Math.max(0, squares) / sums[at]);
        into.add(stratum, farthest > 0 ? Math.max(farthest, typical) : -typical, sums[at], squares);
      }
    }
  }
}
