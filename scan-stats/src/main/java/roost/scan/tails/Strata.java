package roost.scan.tails;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.LongStream;

/**
 * Each slot's stratum, in as few bits as hold it.
 *
 * @param planes for each 64 slots, a word for each bit of the stratum plus one. So 0 is left for
 *     slots that lack the phenotype. The array may be longer
 */
@SuppressWarnings("ArrayRecordComponent")
public record Strata(int count, int words, long[] planes) {
  static final int MOST = 15;

  /** What {@link #of} gives for a slot that lacks the phenotype. */
  static final int NONE = -1;

  /** Each byte's bits, at one to a byte. */
  private static final long[] SPREAD =
      LongStream.range(0, 1 << Byte.SIZE).map(b -> Long.expand(b, 0x0101010101010101L)).toArray();

  /** Takes the strata of some slots. */
  static Strata from(int count, int[] slots, byte[] strata, int allSlots) {
    int words = Math.ceilDiv(allSlots, Long.SIZE);
    int bits = bitsFor(count);
    long[] planes = new long[words * bits];
    for (int i = 0; i < slots.length; i++) {
      for (int bit = 0; bit < bits; bit++) {
        planes[(slots[i] >>> 6) * bits + bit] |= ((strata[i] + 1L) >>> bit & 1) << slots[i];
      }
    }
    return new Strata(count, words, planes);
  }

  static int bitsFor(int count) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(count);
  }

  int of(int slot) {
    int bits = bitsFor(count);
    long code = 0;
    for (int bit = 0, at = (slot >>> 6) * bits; bit < bits; bit++) {
      code |= (planes[at + bit] >>> slot & 1) << bit;
    }
    return (int) code - 1;
  }

  /** Each slot's stratum plus one, in an old array if that is long enough. */
  byte[] codes(byte[] old) {
    byte[] all = old.length < words * Long.SIZE ? new byte[words * Long.SIZE] : old;
    ByteBuffer out = ByteBuffer.wrap(all).order(ByteOrder.LITTLE_ENDIAN);
    int bits = bitsFor(count);
    for (int first = 0; first < words * Long.SIZE; first += Byte.SIZE) {
      long eight = 0;
      for (int bit = 0, at = (first >>> 6) * bits; bit < bits; bit++) {
        eight |= SPREAD[(int) (planes[at + bit] >>> first) & 0xff] << bit;
      }
      out.putLong(first, eight);
    }
    return all;
  }

  /** Gives one stratum's slots as bits. */
  void mark(int stratum, long[] into) {
    int bits = bitsFor(count);
    for (int word = 0; word < words; word++) {
      long members = -1;
      for (int bit = 0; bit < bits; bit++) {
        members &= planes[word * bits + bit] ^ (((stratum + 1L) >>> bit & 1) - 1);
      }
      into[word] = members;
    }
  }
}
