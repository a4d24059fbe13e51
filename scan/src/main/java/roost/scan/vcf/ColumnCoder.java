package roost.scan.vcf;

import java.util.Arrays;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/**
 * Writes sets of sample columns in close to the fewest bytes, for the shuffle and the kept form. A
 * set is its size, and then a bitmap if it is dense, or else its gaps in Rice's code: the high bits
 * of each in unary, and its low bits as they are. Not thread-safe.
 *
 * <p>A {@code mask} says which columns count, and {@code columns} is how many there are in all.
 */
public final class ColumnCoder {
  /** With a longer run of zeros, a code and the bits before it might not fit in a word. */
  private static final int MOST_ZEROS = 24;

  private int[] list = {};

  /** A bit for each carrier: whether it has a second copy. */
  private long[] seconds = {};

  /** Returns the size of the set. */
  public int write(long[] set, long[] mask, int columns, ByteWriter out) {
    int count = count(set, mask, columns);
    out.putVarint(count);
    if (isDense(count, columns)) {
      for (int word = 0; word < Genotypes.wordsFor(columns); word++) {
        out.putLow(set[word] & mask[word], bytesIn(word, columns));
      }
    } else if (count > 0) {
      writeGaps(set, mask, count, lowBits(count, columns), out);
    }
    return count;
  }

  private static void writeGaps(long[] set, long[] mask, int count, int low, ByteWriter out) {
    long pending = 0;
    int used = 0;
    for (int word = 0, next = 0, left = count; left > 0; word++) {
      for (long bits = set[word] & mask[word]; bits != 0; bits &= bits - 1, left--) {
        int gap = (word << 6 | Long.numberOfTrailingZeros(bits)) - next;
        next += gap + 1;
        int zeros = gap >>> low;
        for (; zeros > MOST_ZEROS; zeros -= 8) {
          out.putLow(pending, 1);
          pending = 0;
        }
        pending |= ((gap & ((1L << low) - 1)) << 1 | 1) << (used + zeros);
        used += zeros + 1 + low;
        out.putLow(pending, used >>> 3);
        pending >>>= used & ~7;
        used &= 7;
      }
    }
    out.putLow(pending, (used + 7) >>> 3);
  }

  /** Reads a set into cleared words, and returns its size. */
  public int read(ByteReader in, int columns, long[] set) {
    int count = in.getCount();
    if (isDense(count, columns)) {
      for (int word = 0; word < Genotypes.wordsFor(columns); word++) {
        set[word] = readWord(in, word, columns);
      }
    } else {
      readGaps(in, count, columns);
      for (int i = 0; i < count; i++) {
        set[list[i] >>> 6] |= 1L << list[i];
      }
    }
    return count;
  }

  /** Reads a set for {@link #listed}, and returns its size. */
  public int readList(ByteReader in, int columns) {
    int count = in.getCount();
    if (isDense(count, columns)) {
      reserve(count);
      for (int word = 0, i = 0; word < Genotypes.wordsFor(columns); word++) {
        for (long bits = readWord(in, word, columns); bits != 0; bits &= bits - 1) {
          list[i++] = word << 6 | Long.numberOfTrailingZeros(bits);
        }
      }
    } else {
      readGaps(in, count, columns);
    }
    return count;
  }

  public int listed(int index) {
    return list[index];
  }

  private void readGaps(ByteReader in, int count, int columns) {
    reserve(count);
    int low = lowBits(count, columns);
    int at = 0;
    for (int i = 0, column = -1; i < count; i++) {
      long bits = in.peek(at >>> 3) >>> (at & 7);
      while (Long.numberOfTrailingZeros(bits) > MOST_ZEROS) {
        column += MOST_ZEROS << low;
        at += MOST_ZEROS;
        bits = in.peek(at >>> 3) >>> (at & 7);
      }
      int zeros = Long.numberOfTrailingZeros(bits);
      column += 1 + (zeros << low | ((int) (bits >>> (zeros + 1)) & ((1 << low) - 1)));
      at += zeros + 1 + low;
      list[i] = column;
    }
    in.skip((at + 7) >>> 3);
  }

  /** Writes the carriers, and then which of them are homozygous. */
  public void writeCopies(Genotypes genotypes, long[] mask, int columns, ByteWriter out) {
    int carriers = write(genotypes.carriers(), mask, columns, out);
    clearSeconds(carriers);
    for (int word = 0, at = 0; at < carriers; word++) {
      long among = genotypes.carriers()[word] & mask[word];
      long packed = Long.compress(genotypes.homozygous()[word], among);
      seconds[at >>> 6] |= packed << at;
      seconds[(at >>> 6) + 1] |= packed >>> 1 >>> ~at;
      at += Long.bitCount(among);
    }
    write(seconds, seconds, carriers, out);
  }

  /** Reads what {@link #writeCopies} wrote, into genotypes that have no carrier yet. */
  public void readCopies(ByteReader in, int columns, Genotypes genotypes) {
    int carriers = read(in, columns, genotypes.carriers());
    clearSeconds(carriers);
    if (read(in, carriers, seconds) > 0) {
      for (int word = 0, at = 0; at < carriers; word++) {
        long among = genotypes.carriers()[word];
        long packed = seconds[at >>> 6] >>> at | seconds[(at >>> 6) + 1] << 1 << ~at;
        genotypes.homozygous()[word] = Long.expand(packed, among);
        at += Long.bitCount(among);
      }
    }
  }

  /** About how many bytes {@link #writeCopies} takes. */
  public static int copiesBytes(Genotypes genotypes, long[] mask, int columns) {
    int carriers = count(genotypes.carriers(), mask, columns);
    return bytes(carriers, columns) + bytes(count(genotypes.homozygous(), mask, columns), carriers);
  }

  private static int bytes(int count, int columns) {
    return 1
        + (isDense(count, columns) ? columns / 8 : count * (2 * lowBits(count, columns) + 5) / 16);
  }

  private static int count(long[] set, long[] mask, int columns) {
    int count = 0;
    for (int word = 0; word < Genotypes.wordsFor(columns); word++) {
      count += Long.bitCount(set[word] & mask[word]);
    }
    return count;
  }

  private static boolean isDense(int count, int columns) {
    return count > columns / 4;
  }

  /** The logarithm of the mean gap. */
  private static int lowBits(int count, int columns) {
    return Integer.SIZE
        - 1
        - Integer.numberOfLeadingZeros((columns - count) / Math.max(1, count) | 1);
  }

  private static int bytesIn(int word, int columns) {
    return Math.min(Long.BYTES, ((columns + 7) >>> 3) - Long.BYTES * word);
  }

  private static long readWord(ByteReader in, int word, int columns) {
    int bytes = bytesIn(word, columns);
    return in.getLow(bytes) & (-1L >>> (Long.SIZE - 8 * bytes));
  }

  private void reserve(int count) {
    if (list.length < count) {
      list = new int[2 * count];
    }
  }

  private void clearSeconds(int carriers) {
    int words = Genotypes.wordsFor(carriers) + 1;
    if (seconds.length < words) {
      seconds = new long[2 * words];
    }
    Arrays.fill(seconds, 0, words, 0);
  }
}
