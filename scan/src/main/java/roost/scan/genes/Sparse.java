package roost.scan.genes;

import static java.util.Objects.requireNonNull;
import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/**
 * The genotypes that are not 0, by rising place, in units of a dosage. An imputed variant has very
 * many tiny ones, so each is packed into two to five bytes. Immutable.
 */
final class Sparse {
  static final Sparse EMPTY = new Builder().build();

  /** Where the packed bytes of one lie that is not in the heap. */
  @FunctionalInterface
  interface Blocks {
    /** Fills an array of {@link #BLOCK} bytes. */
    void read(int index, byte[] into);
  }

  static final int BLOCK = 512;

  /** Takes entries by rising place, and passes over those of 0. */
  static final class Builder {
    private final ByteWriter out = new ByteWriter();
    private int last;

    void add(int place, int units) {
      if (units > 0) {
        out.putVarint(place - last).putVarint(units);
        last = place;
      }
    }

    Sparse build() {
      return new Sparse(out.view().copy());
    }
  }

  /** It starts before the first entry. */
  final class Cursor {
    /** {@link Integer#MAX_VALUE} after the last entry. */
    int place;

    int units;

    private final byte[] block = stored == null ? packed : new byte[BLOCK];
    private int at = stored == null ? 0 : BLOCK;
    private int left = length;

    boolean next() {
      if (left == 0) {
        place = Integer.MAX_VALUE;
        return false;
      }
      place += varint();
      units = varint();
      return true;
    }

    double copies() {
      return (double) units / UNITS_PER_COPY;
    }

    private int varint() {
      int value = 0;
      for (int shift = 0; ; shift += 7) {
        if (at == block.length) {
          requireNonNull(stored).read((length - left) / BLOCK, block);
          at = 0;
        }
        left--;
        byte part = block[at++];
        value |= (part & 0x7f) << shift;
        if (part >= 0) {
          return value;
        }
      }
    }
  }

  /** Empty if they are stored. */
  private final byte[] packed;

  private final @Nullable Blocks stored;
  private final int length;

  private Sparse(byte[] packed) {
    this.packed = packed;
    stored = null;
    length = packed.length;
  }

  /** Takes so many bytes that {@link #packed} gave. */
  Sparse(Blocks stored, int length) {
    packed = new byte[0];
    this.stored = stored;
    this.length = length;
  }

  /** Takes the units of every place. */
  static Sparse of(int[] units) {
    Builder builder = new Builder();
    for (int place = 0; place < units.length; place++) {
      builder.add(place, units[place]);
    }
    return builder.build();
  }

  static Sparse read(ByteReader in) {
    return new Sparse(in.getSized(new Bytes()).copy());
  }

  /** Not to be changed. */
  byte[] packed() {
    if (stored == null) {
      return packed;
    }
    byte[] all = new byte[length];
    byte[] block = new byte[BLOCK];
    for (int from = 0; from < length; from += BLOCK) {
      stored.read(from / BLOCK, block);
      System.arraycopy(block, 0, all, from, Math.min(BLOCK, length - from));
    }
    return all;
  }

  boolean isStored() {
    return stored != null;
  }

  void write(ByteWriter out) {
    out.putSized(Bytes.of(packed()));
  }

  Cursor cursor() {
    return new Cursor();
  }

  boolean isEmpty() {
    return length == 0;
  }

  /** Raises each place's units to its own. */
  void raise(int[] units) {
    for (Cursor entry = cursor(); entry.next(); ) {
      units[entry.place] = Math.max(units[entry.place], entry.units);
    }
  }

  void addTo(int[] units) {
    for (Cursor entry = cursor(); entry.next(); ) {
      units[entry.place] = Math.addExact(units[entry.place], entry.units);
    }
  }

  /** Σg. */
  double copies() {
    long units = 0;
    for (Cursor entry = cursor(); entry.next(); ) {
      units += entry.units;
    }
    return (double) units / UNITS_PER_COPY;
  }

  /** About the room that it takes. */
  long bytes() {
    return 32L + length;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Sparse sparse
        && length == sparse.length
        && Arrays.equals(packed(), sparse.packed());
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(packed());
  }
}
