package roost.scan.vcf;

import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.NE;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.DoubleVector;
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

  /** Numbers are counted in millionths. */
  private static final long ONE = 1_000_000;

  /** In place of what is no short number. It is beyond any range. */
  private static final long UNUSUAL = 10 * ONE;

  private static final long EACH_BYTE = 0x0101010101010101L;

  /** The text 0.000000, from the lowest byte. */
  private static final long ZERO = 0x3030303030302E30L;

  /** Sets the top bit of a byte that differs from {@link #ZERO} by more than a digit may. */
  private static final long PAST_DIGITS = 0x7676767676767F76L;

  /** Adds the tens of each pair of bytes to its ones. The first pair is a digit and the point. */
  private static final long TO_PAIRS = 0x0A010A010A010100L;

  /** A double with these bits set in a small whole number is that number plus the same. */
  private static final double TWO_TO_52 = 0x1p52;

  private static final long[] ZEROS = new long[Long.SIZE];

  private final int[] starts = new int[Long.SIZE];
  private final long[] first = new long[Long.SIZE];
  private final long[] second = new long[Long.SIZE];
  private final long[] third = new long[Long.SIZE];

  /** Ones in the bytes of each lane's last number and of the character after it. */
  private final long[] taken = new long[Long.SIZE];

  /** Where each sample's list starts. The caller fills it before each call below. */
  int[] starts() {
    return starts;
  }

  /** Sets 64 values, and returns the samples that need the general parser. */
  long ds(byte[] text, double[] values, int offset) {
    parse(fetch(text, first), ':', '\t', '\n');
    return sum(first, ZEROS, 2 * ONE, values, offset);
  }

  long hds(byte[] text, double[] values, int offset) {
    parse(fetch(text, first), ',', ',', ',');
    parse(fetchNext(text, second), ':', '\t', '\n');
    return sum(first, second, ONE, values, offset);
  }

  long gp(byte[] text, double[] values, int offset) {
    parse(fetch(text, first), ',', ',', ',');
    parse(fetchNext(text, second), ',', ',', ',');
    parse(fetchNext(text, third), ':', '\t', '\n');
    long unusual = 0;
    for (int i = 0; i < Long.SIZE; i += LONGS.length()) {
      LongVector largest = at(first, i).max(at(second, i)).max(at(third, i)).reinterpretAsLongs();
      unusual |= largest.lt(1).or(largest.compare(GT, ONE)).toLong() << i;
      IntVector carrying = at(second, i).add(at(third, i));
      asDoubles(carrying.add(at(third, i)))
          .div(asDoubles(carrying.add(at(first, i))))
          .intoArray(values, offset + i);
    }
    return unusual;
  }

  /** One lane's value at a place in the lists that were last read. */
  double value(int place, int lane) {
    return (place == 0 ? first : place == 1 ? second : third)[lane] * (1.0 / ONE);
  }

  private long[] fetch(byte[] text, long[] lanes) {
    for (int i = 0; i < Long.SIZE; i++) {
      lanes[i] = Fields.word(text, starts[i]);
    }
    return lanes;
  }

  private long[] fetchNext(byte[] text, long[] lanes) {
    for (int i = 0; i < Long.SIZE; i++) {
      starts[i] += Long.bitCount(taken[i]) >>> 3;
    }
    return fetch(text, lanes);
  }

  /** Replaces each lane's text with its number, which one of three characters must follow. */
  private void parse(long[] lanes, char ender, char other, char another) {
    ShortVector toPairs = LongVector.broadcast(LONGS, TO_PAIRS).reinterpretAsShorts();
    for (int i = 0; i < Long.SIZE; i += LONGS.length()) {
      LongVector word = LongVector.fromArray(LONGS, lanes, i);
      LongVector digits = word.lanewise(XOR, ZERO);
      LongVector others = digits.add(PAST_DIGITS).or(digits).and(EACH_BYTE << 7);
      LongVector withFollower = others.lanewise(XOR, others.sub(1));
      withFollower.intoArray(taken, i);
      LongVector number = withFollower.lanewise(LSHR, 8);

      ByteVector bytes = word.reinterpretAsBytes();
      VectorMask<Byte> enders =
          bytes.eq((byte) ender).or(bytes.eq((byte) other)).or(bytes.eq((byte) another));
      LongVector wrongFollower =
          withFollower
              .lanewise(XOR, number)
              .reinterpretAsBytes()
              .blend((byte) 0, enders)
              .reinterpretAsLongs();
      VectorMask<Long> unusual = wrongFollower.or(others.and(0xFF)).compare(NE, 0);

      ShortVector pairs = digits.and(number).reinterpretAsShorts().mul(toPairs).lanewise(LSHR, 8);
      IntVector fours = pairs.reinterpretAsInts().mul(100 << 16 | 1).lanewise(LSHR, 16);
      fours
          .mul(10_000)
          .reinterpretAsLongs()
          .and(0xFFFFFFFFL)
          .add(fours.reinterpretAsLongs().lanewise(LSHR, 32))
          .blend(UNUSUAL, unusual)
          .intoArray(lanes, i);
    }
  }

  /** Sets each value to a + b. Returns the lanes where either is over the most. */
  private static long sum(long[] a, long[] b, long most, double[] values, int offset) {
    long unusual = 0;
    for (int i = 0; i < Long.SIZE; i += LONGS.length()) {
      unusual |= at(a, i).max(at(b, i)).reinterpretAsLongs().compare(GT, most).toLong() << i;
      asDoubles(at(a, i).add(at(b, i))).div((double) ONE).intoArray(values, offset + i);
    }
    return unusual;
  }

  private static DoubleVector asDoubles(IntVector numbers) {
    return numbers
        .reinterpretAsLongs()
        .or(Double.doubleToRawLongBits(TWO_TO_52))
        .reinterpretAsDoubles()
        .sub(TWO_TO_52);
  }

  /** As ints, of which AVX2 can take the larger. Every other one is 0. */
  private static IntVector at(long[] numbers, int i) {
    return LongVector.fromArray(LONGS, numbers, i).reinterpretAsInts();
  }
}
