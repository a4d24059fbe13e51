package roost.scan.genotype;

import java.util.Arrays;
import roost.scan.text.ByteWriter;

/** A reusable string of bits, lowest first, which is written in whole bytes. */
final class BitString {
  private long[] words = {};

  /** Makes it this many zeros. */
  BitString clear(int bits) {
    int count = Genotypes.wordsFor(bits) + 1;
    if (words.length < count) {
      words = new long[2 * count];
    } else {
      Arrays.fill(words, 0, count, 0);
    }
    return this;
  }

  /** Room for so many bits, which may have any value. */
  long[] reserve(int bits) {
    int count = Genotypes.wordsFor(bits) + 1;
    if (words.length < count) {
      words = new long[2 * count];
    }
    return words;
  }

  long[] words() {
    return words;
  }

  /**
   * Sets the first bits, which were 0, to fields of one width. The word being filled stays in a
   * register: through memory, each field would wait for the one before.
   */
  void pack(int[] fields, int count, int width) {
    long after = words[(count * width) >>> 6];
    long word = 0;
    for (int i = 0, at = 0; i < count; i++, at += width) {
      long field = fields[i];
      word |= field << at;
      words[at >>> 6] = word;
      int hasRoom = ((at & 63) + width - Long.SIZE) >> 31;
      word = (word & hasRoom) | field >>> 1 >>> ~at;
    }
    words[(count * width) >>> 6] = word | after;
  }

  static void write(long[] words, int bits, ByteWriter out) {
    out.putLow(words, bytesFor(bits));
  }

  static int bytesFor(int bits) {
    return (bits + 7) >>> 3;
  }
}
