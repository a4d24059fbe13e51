package roost.scan.vcf;

import java.util.Arrays;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/**
 * Writes sets of sample columns in close to the fewest bytes, for the shuffle and the kept form. A
 * set is its size, and then a bitmap if it is dense, or else its gaps in Rice's code: first the low
 * bits of each as they are, then the rest of each in unary. Kept apart, neither waits for the other
 * when they are read. Not thread-safe.
 *
 * <p>A {@code mask} says which columns count, and {@code columns} is how many there are in all.
 */
public final class ColumnCoder {
  private final ColumnList list = new ColumnList();
  private long[] code = {};

  /** A bit for each carrier: whether it has a second copy. */
  private long[] seconds = {};

  /** Returns the size of the set. */
  public int write(long[] set, long[] mask, int columns, ByteWriter out) {
    int count = count(set, mask, columns);
    out.putVarint(count);
    if (isDense(count, columns)) {
      writeBits(set, mask, columns, out);
    } else if (count > 0) {
      list.list(set, mask, Genotypes.wordsFor(columns));
      writeGaps(list.columns(), count, lowBits(count, columns), out);
    }
    return count;
  }

  private void writeGaps(int[] columns, int count, int low, ByteWriter out) {
    code = cleared(code, count * (low + 1) + (columns[count - 1] >>> low));
    long[] words = code;
    int lowAt = 0;
    int highAt = count * low;
    for (int i = 0, next = 0; i < count; next = columns[i++] + 1, lowAt += low) {
      int gap = columns[i] - next;
      or(words, lowAt, gap & ((1 << low) - 1));
      highAt += gap >>> low;
      words[highAt >>> 6] |= 1L << highAt;
      highAt++;
    }
    writeBits(words, words, highAt, out);
  }

  private static void writeBits(long[] set, long[] mask, int bits, ByteWriter out) {
    for (int word = 0; word < Genotypes.wordsFor(bits); word++) {
      out.putLow(set[word] & mask[word], bytesIn(word, bits));
    }
  }

  /** Reads a set into cleared words, and returns its size. */
  public int read(ByteReader in, int columns, long[] set) {
    int count = in.getCount();
    if (isDense(count, columns)) {
      readBits(in, columns, set);
    } else {
      int[] found = readGaps(in, count, columns);
      for (int i = 0; i < count; i++) {
        set[found[i] >>> 6] |= 1L << found[i];
      }
    }
    return count;
  }

  /** Reads a set for {@link #listed}, and returns its size. */
  public int readList(ByteReader in, int columns) {
    int count = in.getCount();
    if (isDense(count, columns)) {
      code = cleared(code, columns);
      readBits(in, columns, code);
      list.list(code, code, Genotypes.wordsFor(columns));
    } else {
      readGaps(in, count, columns);
    }
    return count;
  }

  public int listed(int index) {
    return list.columns()[index];
  }

  private int[] readGaps(ByteReader in, int count, int columns) {
    int low = lowBits(count, columns);
    int highsAt = count * low;
    int[] found = list.reserve(count);
    int end = 0;
    for (int i = 0, at = highsAt; i < count; at = (at & ~7) + Long.SIZE) {
      long bits = in.peek(at >>> 3) >>> (at & 7);
      for (; bits != 0 && i < count; bits &= bits - 1, i++) {
        end = at + Long.numberOfTrailingZeros(bits) + 1;
        found[i] = ((end - 1 - highsAt - i) << low) + i;
      }
    }
    for (int i = 0, at = 0, lows = 0; i < count; i++, at += low) {
      lows += (int) (in.peek(at >>> 3) >>> (at & 7)) & ((1 << low) - 1);
      found[i] += lows;
    }
    in.skip((end + 7) >>> 3);
    return found;
  }

  /** Writes the carriers, and then which of them are homozygous. */
  public void writeCopies(Genotypes genotypes, long[] mask, int columns, ByteWriter out) {
    int carriers = write(genotypes.carriers(), mask, columns, out);
    seconds = cleared(seconds, carriers);
    for (int word = 0, at = 0; at < carriers; word++) {
      long among = genotypes.carriers()[word] & mask[word];
      or(seconds, at, Long.compress(genotypes.homozygous()[word], among));
      at += Long.bitCount(among);
    }
    write(seconds, seconds, carriers, out);
  }

  /** Reads what {@link #writeCopies} wrote, into genotypes that have no carrier yet. */
  public void readCopies(ByteReader in, int columns, Genotypes genotypes) {
    int carriers = read(in, columns, genotypes.carriers());
    seconds = cleared(seconds, carriers);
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

  private static void readBits(ByteReader in, int bits, long[] set) {
    for (int word = 0; word < Genotypes.wordsFor(bits); word++) {
      int bytes = bytesIn(word, bits);
      set[word] = in.getLow(bytes) & (-1L >>> (Long.SIZE - 8 * bytes));
    }
  }

  /** Has room for this many bits and a word more. */
  private static long[] cleared(long[] old, int bits) {
    int words = Genotypes.wordsFor(bits) + 1;
    if (old.length < words) {
      return new long[2 * words];
    }
    Arrays.fill(old, 0, words, 0);
    return old;
  }

  private static void or(long[] words, int at, long bits) {
    words[at >>> 6] |= bits << at;
    words[(at >>> 6) + 1] |= bits >>> 1 >>> ~at;
  }
}
