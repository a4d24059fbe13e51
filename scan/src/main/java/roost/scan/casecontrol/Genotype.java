package roost.scan.casecontrol;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.Arrays;
import roost.scan.sums.Calls;
import roost.scan.sums.CarrierBits;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Listed;

/** One variant's carriers, for looking up slots and for listing those with the largest amounts. */
final class Genotype {
  private static final Listed NONE = Listed.of(new int[0]);

  final Calls calls;
  final int carriers;

  /**
   * How many carriers have at least 1, 2, 4 and so on units. Made on first use, as are the rest.
   */
  private int[] atLeast = {};

  /** Where each stretch of slots starts in a list of carriers. */
  private int[] stretchStarts = {};

  private Listed large = NONE;

  Genotype(Calls calls) {
    this.calls = calls;
    carriers =
        switch (calls.carriers()) {
          case Listed list -> list.size();
          case CarrierBits bits -> bits.size();
        };
  }

  /** The least power of two, in units, that at most so many carriers reach. */
  int cutFor(int most, CarrierLister lister) {
    if (carriers <= most) {
      return 1;
    }
    if (atLeast.length == 0) {
      atLeast = new int[Character.SIZE + 1];
      Listed all = lister.of(calls.carriers());
      for (int i = all.from(); i < all.to(); i++) {
        atLeast[31 - Integer.numberOfLeadingZeros(all.units()[i] | 1)]++;
      }
      for (int bit = Character.SIZE - 1; bit >= 0; bit--) {
        atLeast[bit] += atLeast[bit + 1];
      }
    }
    int bit = 0;
    while (atLeast[bit] > most) {
      bit++;
    }
    return 1 << bit;
  }

  /** Has all carriers that reach a cut, and maybe others. Valid until the lister's next use. */
  Listed reaching(int cut, CarrierLister lister) {
    if (cut == 1) {
      return lister.of(calls.carriers());
    }
    int count = atLeast[Integer.numberOfTrailingZeros(cut)];
    if (large.size() < count) {
      Listed all = lister.of(calls.carriers());
      large = new Listed(new int[count], new char[count], 0, count);
      for (int i = all.from(), at = 0; at < count; i++) {
        large.slots()[at] = all.slots()[i];
        large.units()[at] = all.units()[i];
        at += all.units()[i] >= cut ? 1 : 0;
      }
    }
    return large;
  }

  /**
   * Sets the units of those among some ascending slots that are carriers. Returns whether any is.
   */
  boolean find(int[] slots, int count, float[] units) {
    boolean any = false;
    if (calls.carriers() instanceof Listed list && carriers < count) {
      for (int i = list.from(); i < list.to(); i++) {
        int place = Arrays.binarySearch(slots, 0, count, list.slots()[i]);
        if (place >= 0) {
          units[place] = list.units()[i];
          any = true;
        }
      }
      return any;
    }
    for (int i = 0; i < count; i++) {
      units[i] =
          switch (calls.carriers()) {
            case Listed list -> unitsOf(slots[i], list);
            case CarrierBits bits -> bits.copies(slots[i]) * UNITS_PER_COPY;
          };
      any |= units[i] > 0;
    }
    return any;
  }

  private int unitsOf(int slot, Listed list) {
    // The index is no longer than the list.
    int shift =
        Math.max(4, 32 - Integer.numberOfLeadingZeros(list.slots()[list.to() - 1] / carriers));
    if (stretchStarts.length == 0) {
      stretchStarts = new int[(list.slots()[list.to() - 1] >>> shift) + 2];
      for (int i = list.from(); i < list.to(); i++) {
        stretchStarts[(list.slots()[i] >>> shift) + 1]++;
      }
      stretchStarts[0] = list.from();
      for (int stretch = 1; stretch < stretchStarts.length; stretch++) {
        stretchStarts[stretch] += stretchStarts[stretch - 1];
      }
    }
    int stretch = slot >>> shift;
    if (stretch + 1 >= stretchStarts.length) {
      return 0;
    }
    int place =
        Arrays.binarySearch(list.slots(), stretchStarts[stretch], stretchStarts[stretch + 1], slot);
    return place < 0 ? 0 : list.units()[place];
  }
}
