package roost.scan.support;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * Lists of rows or slots. A stream costs several times as much for each, and they are made for
 * every phenotype.
 */
public final class Indexes {
  private Indexes() {}

  /** Those from 0 that pass a test. */
  public static int[] below(int end, IntPredicate test) {
    int[] found = new int[end];
    int count = 0;
    for (int index = 0; index < end; index++) {
      found[count] = index;
      count += test.test(index) ? 1 : 0;
    }
    return Arrays.copyOf(found, count);
  }

  /** A new array with the values at some of them. */
  public static double[] pick(double[] values, int[] indexes) {
    double[] picked = new double[indexes.length];
    for (int i = 0; i < indexes.length; i++) {
      picked[i] = values[indexes[i]];
    }
    return picked;
  }

  public static int[] of(BitSet set) {
    int[] found = new int[set.cardinality()];
    long[] words = set.toLongArray();
    for (int word = 0, count = 0; word < words.length; word++) {
      for (long bits = words[word]; bits != 0; bits &= bits - 1) {
        found[count++] = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return found;
  }
}
