package roost.scan.plink;

import roost.formats.LittleEndian;
import roost.scan.vcf.MalformedLine;

/** Reads the parts of one record of a .pgen in order, and never past its end. It is reused. */
final class RecordBytes {
  private static final int GROUP = 64;

  private byte[] bytes = {};
  private int at;
  private int end;
  private int samples;
  private int[] listed = {};
  private int valuesAt;

  /** The array must have 16 bytes more. */
  void open(byte[] bytes, int from, int length, int samples) {
    this.bytes = bytes;
    this.samples = samples;
    at = from;
    end = from + length;
    listed = listed.length < samples ? new int[samples] : listed;
  }

  static void require(boolean sound) throws MalformedLine {
    if (!sound) {
      throw new MalformedLine("the record of this variant is damaged, or is that of another");
    }
  }

  byte[] array() {
    return bytes;
  }

  boolean isAtEnd() {
    return at == end;
  }

  /** Passes some bytes, and returns the index of the first. */
  int take(long count) throws MalformedLine {
    require(count <= end - at);
    at += (int) count;
    return at - (int) count;
  }

  /** The same for the whole bytes that hold so many bits. */
  int takeBits(long count) throws MalformedLine {
    return take(Math.ceilDiv(count, Byte.SIZE));
  }

  int nextByte() throws MalformedLine {
    return bytes[take(1)] & 0xFF;
  }

  /** One word of an array of bits that starts at an index. Those past its length are 0. */
  long word(int from, int word, int bits) {
    long within = -1L >>> Math.max(0, Long.SIZE * (word + 1) - bits);
    return LittleEndian.word(bytes, from + Long.BYTES * word) & within;
  }

  int countBits(int from, int bits) {
    int count = 0;
    for (int word = 0; word * Long.SIZE < bits; word++) {
      count += Long.bitCount(word(from, word, bits));
    }
    return count;
  }

  /** An element of a packed array that starts at an index. */
  int element(int from, int index, int width) {
    return (int) LittleEndian.bits(bytes, from, (long) index * width, width);
  }

  /**
   * Reads ascending samples, which the specification calls a difflist, and returns their number.
   *
   * @param withValues whether each has a {@link #listedValue}
   */
  int readList(boolean withValues) throws MalformedLine {
    int count = nextVarint();
    if (count == 0) {
      return 0;
    }
    require(count <= samples);
    int groups = Math.ceilDiv(count, GROUP);
    // PLINK makes room for the number of samples, where its specification says the last sample's.
    int sampleBytes = Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(samples), Byte.SIZE);
    int firstsAt = take((long) groups * (sampleBytes + 1) - 1);
    valuesAt = takeBits(withValues ? 2L * count : 0);
    long last = -1;
    for (int i = 0; i < count; i++) {
      long sample =
          i % GROUP == 0
              ? LittleEndian.number(bytes, firstsAt + i / GROUP * sampleBytes, sampleBytes)
              : last + nextVarint();
      require(sample > last && sample < samples);
      listed[i] = (int) sample;
      last = sample;
    }
    return count;
  }

  /** The samples of the last list. */
  int[] listed() {
    return listed;
  }

  int listedValue(int index) {
    return element(valuesAt, index, 2);
  }

  /** None in a sound file is larger than its number of samples. */
  private int nextVarint() throws MalformedLine {
    int word = (int) LittleEndian.word(bytes, at);
    int length = Integer.numberOfTrailingZeros(~word & 0x80808080) / Byte.SIZE + 1;
    require(length <= Integer.BYTES);
    take(length);
    return Integer.compress(word, 0x7F7F7F7F) & ~(-1 << (7 * length));
  }
}
