package roost.shuffle.records;

import java.util.Arrays;
import roost.api.Bytes;

/**
 * Sorts numbered records by key, five bytes at a time, without touching them while it compares.
 *
 * <p>A record is stood in for by one word: five bytes of its key, how many key bytes are left (six
 * for "more"), and its number. The number comes last, so equal keys keep their order of arrival.
 * Where words tie and keys go on, the ties are loaded with their next differing bytes and sorted.
 */
final class KeySorter {
  private static final int NUMBER_BITS = 21;
  static final int MOST_RECORDS = 1 << NUMBER_BITS;

  private static final int WORD_BYTES = 5;
  private static final int MORE = WORD_BYTES + 1;
  private static final long KEY_MASK = -1L << (Long.SIZE - 8 * WORD_BYTES);
  private static final int DIGIT_BITS = 11;
  private static final int FEWEST_FOR_RADIX = 512;

  /** Points a view at a record's key. */
  interface Records {
    void keyOf(int record, Bytes into);
  }

  private final Records records;
  private final Bytes first = new Bytes();
  private final Bytes other = new Bytes();
  private final int[] counts = new int[1 << DIGIT_BITS];

  KeySorter(Records records) {
    this.records = records;
  }

  static int record(long word) {
    return (int) word & (MOST_RECORDS - 1);
  }

  /** The record's word for the {@code left} bytes of its key that start at {@code offset}. */
  static long word(int record, byte[] array, int offset, int left) {
    long bytes = Keys.prefix(array, offset, left) & KEY_MASK;
    return bytes | ((long) Math.min(left, MORE) << NUMBER_BITS) | record;
  }

  /** Sorts words of depth 0, given in order of number. Overwrites the same range of the spare. */
  void sort(long[] words, long[] spare, int from, int to) {
    sort(words, spare, from, to, 0);
  }

  /** A group of over half the range is left to the loop, which keeps the recursion shallow. */
  private void sort(long[] words, long[] spare, int from, int to, int depth) {
    while (true) {
      sortWords(words, spare, from, to);
      int largeFrom = 0;
      int largeTo = 0;
      for (int start = from, end; start < to; start = end) {
        long head = words[start] >> NUMBER_BITS;
        end = start + 1;
        while (end < to && words[end] >> NUMBER_BITS == head) {
          end++;
        }
        if (end - start == 1 || (head & 7) != MORE) {
          continue;
        }
        if (end - start > (to - from) / 2) {
          largeFrom = start;
          largeTo = end;
        } else {
          sort(words, spare, start, end, reload(words, start, end, depth + WORD_BYTES));
        }
      }
      if (largeTo == 0) {
        return;
      }
      from = largeFrom;
      to = largeTo;
      depth = reload(words, from, to, depth + WORD_BYTES);
    }
  }

  /** Skips the further bytes that these keys all share, and returns the depth that it loaded. */
  private int reload(long[] words, int from, int to, int depth) {
    records.keyOf(record(words[from]), first);
    int shared = first.length();
    for (int i = from + 1; i < to && shared > depth; i++) {
      records.keyOf(record(words[i]), other);
      int mismatch =
          Arrays.mismatch(
              first.array(),
              first.offset() + depth,
              first.offset() + shared,
              other.array(),
              other.offset() + depth,
              other.offset() + other.length());
      if (mismatch >= 0) {
        shared = depth + mismatch;
      }
    }
    for (int i = from; i < to; i++) {
      int record = record(words[i]);
      records.keyOf(record, other);
      words[i] = word(record, other.array(), other.offset() + shared, other.length() - shared);
    }
    return shared;
  }

  private void sortWords(long[] words, long[] spare, int from, int to) {
    if (isSorted(words, from, to)) {
      return;
    }
    if (to - from < FEWEST_FOR_RADIX) {
      Arrays.sort(words, from, to);
      return;
    }
    long[] source = words;
    long[] target = spare;
    boolean inSpare = false;
    // The numbers are in order already, and each pass is stable.
    for (int shift = NUMBER_BITS; shift < Long.SIZE; shift += DIGIT_BITS) {
      if (scatter(source, target, from, to, shift)) {
        inSpare = !inSpare;
        source = inSpare ? spare : words;
        target = inSpare ? words : spare;
      }
    }
    if (inSpare) {
      System.arraycopy(spare, from, words, from, to - from);
    }
  }

  /** One pass of a radix sort. Returns false, having moved nothing, if all digits are the same. */
  private boolean scatter(long[] source, long[] target, int from, int to, int shift) {
    Arrays.fill(counts, 0);
    for (int i = from; i < to; i++) {
      counts[digit(source[i], shift)]++;
    }
    if (counts[digit(source[from], shift)] == to - from) {
      return false;
    }
    for (int digit = 0, start = from; digit < counts.length; digit++) {
      int count = counts[digit];
      counts[digit] = start;
      start += count;
    }
    for (int i = from; i < to; i++) {
      target[counts[digit(source[i], shift)]++] = source[i];
    }
    return true;
  }

  private static int digit(long word, int shift) {
    return (int) ((word ^ Long.MIN_VALUE) >>> shift) & ((1 << DIGIT_BITS) - 1);
  }

  private static boolean isSorted(long[] words, int from, int to) {
    for (int i = from + 1; i < to; i++) {
      if (words[i - 1] > words[i]) {
        return false;
      }
    }
    return true;
  }
}
