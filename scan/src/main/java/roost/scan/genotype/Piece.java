package roost.scan.genotype;

import java.util.Arrays;
import roost.scan.text.ByteReader;

/** What {@link GenotypeEncoder} wrote, read back as lists of columns. It is reused. */
public final class Piece {
  /** Dosages of up to four decimals are whole numbers of units, and two copies fit in a char. */
  public static final int UNITS_PER_COPY = 30_000;

  private final SetCoder sets = new SetCoder();
  private final IndexList missing = new IndexList();
  private final IndexList carriers = new IndexList();
  private final IndexList homozygous = new IndexList();
  private char[] units = {};

  /** Reads a piece of a file with so many samples, and leaves the reader after it. */
  public void read(ByteReader in, int samples) {
    int head = in.getCount();
    sets.read(in, head >>> 1, samples, missing);
    int count = in.getCount();
    sets.read(in, count, samples, carriers);
    if (count == 0) {
      return;
    }
    if (units.length < count) {
      units = new char[2 * count];
    }
    if ((head & 1) == 0) {
      readCalls(in, count);
    } else {
      readDosages(in, count);
    }
  }

  private void readCalls(ByteReader in, int count) {
    Arrays.fill(units, 0, count, (char) UNITS_PER_COPY);
    sets.read(in, in.getCount(), count, homozygous);
    int[] indexes = homozygous.indexes();
    for (int i = 0; i < homozygous.size(); i++) {
      units[indexes[i]] = 2 * UNITS_PER_COPY;
    }
  }

  private void readDosages(ByteReader in, int count) {
    int step = in.getCount();
    int width = in.get();
    for (int i = 0; i < count; i++) {
      units[i] = (char) (step * BitString.peek(in, i * width, width));
    }
    in.skip(BitString.bytesFor(count * width));
  }

  public IndexList missing() {
    return missing;
  }

  /** The called columns that have any of the allele. */
  public IndexList carriers() {
    return carriers;
  }

  /** How much of the allele each of the {@link #carriers} has, in their order. */
  public char[] units() {
    return units;
  }
}
