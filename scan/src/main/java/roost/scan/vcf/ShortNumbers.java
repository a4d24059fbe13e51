package roost.scan.vcf;

import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.XOR;

import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * The fast path for dosages: reads the lists of 64 diploid samples side by side, with no branch on
 * their text. A number of one digit and up to five decimals is at most eight bytes with the
 * character after it, so it is one lane of a vector of longs. See journal/vcf-decoding.md.
 */
final class ShortNumbers {
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;

  /** A lane's eight digits have one before the point. */
  private static final long ONE = 10_000_000;

  private static final long EACH_BYTE = 0x0101010101010101L;

  /** A double with these bits set in a small whole number is that number plus the same. */
  private static final double TWO_TO_52 = 0x1p52;

  private final int[] starts = new int[Long.SIZE];
  private final long[] words = new long[Long.SIZE];

  /** The top bit of the byte that ended each lane's last number. */
  private final long[] stops = new long[Long.SIZE];

  private final long[] copies = new long[Long.SIZE];
  private final long[] totals = new long[Long.SIZE];

  /** Where each sample's list starts. The caller fills it before each call below. */
  int[] starts() {
    return starts;
  }

  /** Sets 64 values, and returns the samples that need the general parser. */
  long ds(byte[] text, double[] values, int offset) {
    clear();
    return read(text, 1, 2 * ONE, false) | finish(0, values, offset);
  }

  long hds(byte[] text, double[] values, int offset) {
    clear();
    return read(text, 1, ONE, true) | read(text, 1, ONE, false) | finish(0, values, offset);
  }

  long gp(byte[] text, double[] values, int offset) {
    clear();
    long unusual = read(text, 0, ONE, true) | read(text, 1, ONE, true) | read(text, 2, ONE, false);
    return unusual | finish(1, values, offset);
  }

  private void clear() {
    Arrays.fill(copies, 0);
    Arrays.fill(totals, 0);
  }

  /** Adds each list's next number, and returns the lanes in which that is not a short one. */
  private long read(byte[] text, int weight, long most, boolean moreFollow) {
    for (int i = 0; i < Long.SIZE; i++) {
      words[i] = Fields.word(text, starts[i]);
    }
    long unusual =
        moreFollow ? parse(weight, most, ',', ',', ',') : parse(weight, most, '\t', ':', '\n');
    for (int i = 0; moreFollow && i < Long.SIZE; i++) {
      starts[i] += (Long.numberOfTrailingZeros(stops[i]) + 1) >>> 3;
    }
    return unusual;
  }

  private long parse(int weight, long most, char ender, char second, char third) {
    long unusual = 0;
    for (int i = 0; i < Long.SIZE; i += LONGS.length()) {
      LongVector word = LongVector.fromArray(LONGS, words, i);
      VectorMask<Long> hasPoint = word.and(0xFF00).eq('.' << 8);
      // The point counts as a digit until the end has been found.
      LongVector digits = word.lanewise(XOR, '0' * EACH_BYTE);
      digits = digits.blend(digits.and(~0xFF00L), hasPoint);
      LongVector others = digits.add(0x76 * EACH_BYTE).or(digits).and(EACH_BYTE << 7);
      LongVector stop = others.and(others.neg());
      stop.intoArray(stops, i);
      LongVector before = stop.lanewise(LSHR, 7).sub(1);
      LongVector follower = stop.lanewise(LSHL, 1).sub(1).sub(before);
      VectorMask<Long> wrong =
          word.lanewise(XOR, ender * EACH_BYTE)
              .and(follower)
              .compare(NE, 0)
              .and(word.lanewise(XOR, second * EACH_BYTE).and(follower).compare(NE, 0))
              .and(word.lanewise(XOR, third * EACH_BYTE).and(follower).compare(NE, 0))
              .or(before.compare(NE, 0xFF).andNot(hasPoint))
              .or(stop.and(~0x80L).eq(0));
      digits = digits.and(before);
      digits = digits.and(0xFF).or(digits.lanewise(LSHR, 16).lanewise(LSHL, 8));
      ShortVector pairs = digits.reinterpretAsShorts();
      IntVector fours = pairs.mul((short) (10 << 8 | 1)).lanewise(LSHR, 8).reinterpretAsInts();
      LongVector halves = fours.mul(100 << 16 | 1).lanewise(LSHR, 16).reinterpretAsLongs();
      LongVector number =
          halves
              .reinterpretAsInts()
              .mul(10_000)
              .reinterpretAsLongs()
              .and(0xFFFFFFFFL)
              .add(halves.lanewise(LSHR, 32));
      unusual |= wrong.or(number.compare(GT, most)).toLong() << i;
      number.add(LongVector.fromArray(LONGS, totals, i)).intoArray(totals, i);
      number
          .reinterpretAsInts()
          .mul(weight)
          .reinterpretAsLongs()
          .add(LongVector.fromArray(LONGS, copies, i))
          .intoArray(copies, i);
    }
    return unusual;
  }

  private long finish(long leastTotal, double[] values, int offset) {
    long unusual = 0;
    for (int i = 0; i < Long.SIZE; i += LONGS.length()) {
      LongVector sum = LongVector.fromArray(LONGS, copies, i);
      VectorMask<Long> tooLow = LongVector.fromArray(LONGS, totals, i).lt(leastTotal);
      unusual |= tooLow.or(sum.compare(GT, 2 * ONE)).toLong() << i;
      sum.or(Double.doubleToRawLongBits(TWO_TO_52))
          .reinterpretAsDoubles()
          .sub(TWO_TO_52)
          .div((double) ONE)
          .intoArray(values, offset + i);
    }
    return unusual;
  }
}
