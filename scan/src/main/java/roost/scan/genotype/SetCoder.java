package roost.scan.genotype;

import roost.scan.text.ByteWriter;

/**
 * Codes a set of known size in close to the fewest bytes: as a bitmap if it is dense, or else as
 * its gaps in Rice's code. First come the low bits of each gap as they are, then the rest of each
 * in unary. Kept apart, neither waits for the other when they are read.
 */
final class SetCoder {
  private final IndexList members = new IndexList();
  private final BitString code = new BitString();

  static int count(long[] set, int universe) {
    int count = 0;
    for (int word = 0; word < Genotypes.wordsFor(universe); word++) {
      count += Long.bitCount(set[word]);
    }
    return count;
  }

  void write(long[] set, int count, int universe, ByteWriter out) {
    if (isDense(count, universe)) {
      BitString.write(set, universe, out);
    } else if (count > 0) {
      members.setTo(set, Genotypes.wordsFor(universe));
      writeGaps(members.indexes(), count, lowBits(count, universe), out);
    }
  }

  /** Overwrites the list. */
  private void writeGaps(int[] indexes, int count, int low, ByteWriter out) {
    long[] words = code.clear(count * (low + 1) + (indexes[count - 1] >>> low)).words();
    int at = count * low - 1;
    long word = 0;
    for (int i = 0, next = 0; i < count; i++) {
      int gap = indexes[i] - next;
      next = indexes[i] + 1;
      indexes[i] = gap & ((1 << low) - 1);
      int lastWord = at >> 6;
      at += 1 + (gap >>> low);
      int sameWord = ((at >> 6) - lastWord - 1) >> 31;
      word = (word & sameWord) | 1L << at;
      words[at >>> 6] = word;
    }
    code.pack(indexes, count, low);
    BitString.write(words, at + 1, out);
  }

  static boolean isDense(int count, int universe) {
    return count > universe / 4;
  }

  /** The logarithm of the mean gap. */
  static int lowBits(int count, int universe) {
    return Integer.SIZE - 1 - Integer.numberOfLeadingZeros((universe - count) / count | 1);
  }
}
