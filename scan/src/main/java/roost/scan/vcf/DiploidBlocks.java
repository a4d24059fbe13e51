package roost.scan.vcf;

import static roost.scan.vcf.Fields.WORDS;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The fast path: decodes 16 samples at a time with no branch on their calls. It takes only 0/0,
 * 0/1, 1/0, 1/1 and ./., phased or not, and leaves a block with anything else to {@link
 * CallParser}.
 */
final class DiploidBlocks {
  static final int SAMPLES = 16;
  static final int BARE_BYTES = 4 * SAMPLES;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** "0/0\t", twice. Against it a 1 differs by 0x01, a dot by 0x1E and a bar by 0x53. */
  private static final long REFERENCE_CALLS = 0x09302F30_09302F30L;

  private static final long DOT_OR_BAR = 0x001E531E_001E531EL;
  private static final long ALLELE_BIT = 0x00010001_00010001L;

  private final byte[] gathered = new byte[BARE_BYTES];

  /** Decodes 16 fields that each hold a call and then a tab. If it can't, it changes nothing. */
  static boolean decodeBare(byte[] text, int at, Genotypes into, int column) {
    long wrong = 0;
    // Four 16-bit lanes, one for each allele of a pair of samples, with two bits for each word.
    long lanes = 0;
    for (int i = 0; i < 8; i++) {
      long difference = (long) WORDS.get(text, at + 8 * i) ^ REFERENCE_CALLS;
      long claimed = (difference >>> 1) & 0x00010101_00010101L;
      wrong |= difference ^ (claimed * 0xFF & DOT_OR_BAR);
      lanes |= (difference & 3 * ALLELE_BIT) << (2 * i);
    }
    long ones = lanes & 0x55555555_55555555L;
    long dots = (lanes >>> 1) & 0x55555555_55555555L;
    // First alleles in the low 16 bits and second alleles in the next, in sample order.
    int alts = (int) (ones | ones >>> 31);
    int absent = (int) (dots | dots >>> 31);
    long halfCalls = (absent ^ absent >>> 16) & 0xFFFF;
    if (((wrong & ~ALLELE_BIT) | (ones & dots) | halfCalls) != 0) {
      return false;
    }
    int word = column >>> 6;
    into.carriers()[word] |= ((alts | alts >>> 16) & 0xFFFFL) << column;
    into.homozygous()[word] |= (alts & alts >>> 16 & 0xFFFFL) << column;
    into.missing()[word] |= (absent & 0xFFFFL) << column;
    return true;
  }

  /**
   * Decodes up to 16 fields that start with a call and may go on with other keys.
   *
   * @param limit the end of the chunk
   * @param last what must follow the last field: a tab or a newline
   * @return the index after that, or -1 with nothing changed
   */
  int decodeLeading(
      byte[] text, int from, int limit, int count, char last, Genotypes into, int column) {
    int at = from;
    for (int i = 0; i < count; i++) {
      if (at + 3 >= limit) {
        return -1;
      }
      int call = (int) INTS.get(text, at);
      int end = Fields.end(text, at + 3);
      if (text[end] != (i == count - 1 ? last : '\t') || (call >>> 24 != ':' && end != at + 3)) {
        return -1;
      }
      INTS.set(gathered, 4 * i, (call & 0xFFFFFF) | '\t' << 24);
      at = end + 1;
    }
    for (int i = count; i < SAMPLES; i++) {
      INTS.set(gathered, 4 * i, (int) REFERENCE_CALLS);
    }
    return decodeBare(gathered, 0, into, column) ? at : -1;
  }
}
