package roost.scan.sums;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import org.jspecify.annotations.Nullable;

/** Gives carriers as a list, which is valid until it gives another. Not thread-safe. */
public final class CarrierLister {
  private int[] slots = {};
  private char[] units = {};
  private Listed listed = Listed.of(slots);
  private @Nullable CarrierBits listedWhole;

  @SuppressWarnings("ReferenceEquality") // Arrays are used again, but each variant has its record.
  public Listed of(Carriers carriers) {
    return switch (carriers) {
      case Listed list -> list;
      case CarrierBits bits -> {
        if (bits != listedWhole) {
          of(bits, 0, bits.slots());
          listedWhole = bits;
        }
        yield listed;
      }
    };
  }

  /** Those among the slots from {@code from} up to {@code to}. */
  Listed of(CarrierBits bits, int from, int to) {
    int most = bits.countAround(from, to);
    if (slots.length < most) {
      slots = new int[most + most / 2];
      units = new char[slots.length];
    }
    int[] slots = this.slots;
    char[] units = this.units;
    int count = 0;
    for (int word = from >>> 6; word << 6 < to; word++) {
      long twos = bits.homozygous(word);
      for (long rest = bits.carrying(word, from, to); rest != 0; rest &= rest - 1) {
        int bit = Long.numberOfTrailingZeros(rest);
        slots[count] = (word << 6) + bit;
        units[count++] = (char) (UNITS_PER_COPY << (twos >>> bit & 1));
      }
    }
    listedWhole = null;
    listed = new Listed(slots, units, 0, count);
    return listed;
  }
}
