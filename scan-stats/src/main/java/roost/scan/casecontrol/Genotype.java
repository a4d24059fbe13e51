package roost.scan.casecontrol;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import roost.scan.casecontrol.Sides.Side;
import roost.scan.genotype.Units;
import roost.scan.sums.Calls;
import roost.scan.sums.CarrierBits;
import roost.scan.sums.CarrierLister;
import roost.scan.sums.Dosages;
import roost.scan.sums.Listed;
import roost.scan.sums.Spans;

/** One variant's calls, and what all diseases' rows need of them. Each is made on first use. */
final class Genotype {
  /** Some carriers, and the copies that each has, in whole strips. */
  @SuppressWarnings("ArrayRecordComponent")
  record Carrying(People people, float[] copies) {}

  /** A variant is common if one slot in so many carries it. That decides only the speed. */
  static final int COMMON = 32;

  /** With fewer carriers than one slot in so many, the covariates explain little of g. */
  private static final int WORTH_A_BASELINE = 512;

  /** A cut that no carrier reaches. */
  static final int ABOVE_ALL = 1 << Character.SIZE;

  private static final Listed NONE = Listed.of(new int[0]);

  final Calls calls;

  /** A group that counts as absent, and the uncalled samples outside it. */
  final @Nullable Side absent;

  final Listed missing;
  final int carriers;
  final boolean common;

  /** Whether {@link DenseScores} sums it. */
  final boolean dense;

  /** Whether its carriers are so few that {@link StripCarriers} sums them. */
  final boolean rare;

  /** Its {@link Baseline}, if it needs one, and what that predicts for each of the missing. */
  final double @Nullable [] baseline;

  final float[] baselineOfMissing;

  /** How many times a sum over its spans is rounded, or 0 without spans. */
  final int spanRoundings;

  private final Samples samples;
  private final VariantFacts facts;

  /** For a list of carriers: a word of their bits, and then the place of its first, and so on. */
  private long[] index = {};

  private Listed large = NONE;
  private List<Carrying> gathered = List.of();
  private int gatheredCut;
  private @Nullable BitSet called;

  Genotype(Samples samples, VariantFacts facts, Baseline finder) {
    this.samples = samples;
    this.facts = facts;
    calls = facts.calls;
    absent = samples.sides.uncalledAt(calls);
    missing = absent == null ? calls.missing() : outside(absent, calls.missing());
    carriers = calls.carriers().size();
    common = carriers > samples.slots / COMMON;
    Spans spans = calls.spans();
    spanRoundings = spans == null ? 0 : spans.size() + spans.bounds().length;
    int uncalled =
        carriers > samples.slots / WORTH_A_BASELINE
            ? samples.slots - calledSlots().cardinality()
            : 0;
    dense = DenseScores.takes(samples, carriers, uncalled);
    rare = !dense && !common && carriers <= samples.usualList;
    if (facts.baseline == null && (dense || (uncalled > 0 && !rare))) {
      facts.baseline = finder.of(calls.carriers(), calledSlots());
    }
    baseline = facts.baseline;
    baselineOfMissing = baseline == null ? new float[0] : finder.predict(baseline, missing);
    called = null;
  }

  /** Whether so many carriers make a variant {@link #rare}, whatever its missing calls. */
  static boolean isSurelyRare(Samples samples, int carriers) {
    return carriers <= Math.min(samples.usualList, samples.slots / COMMON)
        && !DenseScores.takes(samples, carriers, 0);
  }

  private static Listed outside(Side side, Listed list) {
    int[] kept = new int[list.size()];
    int count = 0;
    for (int i = list.from(); i < list.to(); i++) {
      kept[count] = list.slots()[i];
      count += 1 - side.has(list.slots()[i]);
    }
    return Listed.of(Arrays.copyOf(kept, count));
  }

  /** Whether each disease has the same totals for both. */
  boolean hasSamplesOf(Genotype other) {
    return calls.spans() == null
        && other.calls.spans() == null
        && Objects.equals(absent, other.absent)
        && calls.lists().equals(other.calls.lists());
  }

  /** See {@link PlainSquares#shareOf}. */
  double missingShare(PlainSquares squares) {
    if (Double.isNaN(facts.missingShare)) {
      facts.missingShare = squares.shareOf(missing);
    }
    return facts.missingShare;
  }

  /** The mean square of what the baseline's slopes predict. */
  double baselineSquares() {
    double squares = 0;
    for (int j = 0; baseline != null && j < samples.slopes; j++) {
      squares += baseline[j] * baseline[j];
    }
    return squares;
  }

  /** Lets go of all that takes much heap. */
  void forget() {
    index = new long[0];
    large = NONE;
    gathered = List.of();
    gatheredCut = 0;
    called = null;
  }

  /** Not to be changed. */
  BitSet calledSlots() {
    if (called == null) {
      called = calls.calledSlots(samples.lists);
    }
    return called;
  }

  /** With those of absent batches. */
  int[] uncalledSlots() {
    BitSet slots = calls.calledSlots(samples.lists);
    slots.flip(0, samples.slots);
    return slots.stream().toArray();
  }

  /** Whether it has no dosage but 0, 1 and 2. */
  boolean isWhole() {
    Boolean isWhole = facts.isWhole;
    if (isWhole == null) {
      isWhole =
          switch (calls.carriers()) {
            case Listed list -> areWhole(list.units(), list.from(), list.to());
            case CarrierBits _ -> true;
            case Dosages(char[] units, _) -> areWhole(units, 0, units.length);
          };
      facts.isWhole = isWhole;
    }
    return isWhole;
  }

  private static boolean areWhole(char[] units, int from, int to) {
    for (int i = from; i < to; i++) {
      if (units[i] % UNITS_PER_COPY != 0) {
        return false;
      }
    }
    return true;
  }

  /** The carriers that reach a cut, which is a power of two in units. */
  int count(int cut) {
    int power = Integer.numberOfTrailingZeros(cut);
    int count = facts.atLeast.get(power);
    if (count < 0) {
      count =
          switch (calls.carriers()) {
            case Listed list ->
                Units.countReaching(list.units(), list.from(), list.to(), (char) cut);
            case Dosages(char[] units, _) ->
                Units.countReaching(units, 0, units.length, (char) cut);
            case CarrierBits bits -> cut <= UNITS_PER_COPY ? carriers : bits.twos().size();
          };
      facts.atLeast.set(power, count);
    }
    return count;
  }

  /** The least cut that at most so many carriers reach. */
  int cutFor(int most) {
    int cut = ABOVE_ALL;
    while (cut > 1 && count(cut / 2) <= most) {
      cut /= 2;
    }
    return cut;
  }

  /** The carriers that reach a cut. */
  List<Carrying> reaching(int cut, CarrierLister lister) {
    if (cut == gatheredCut) {
      return gathered;
    }
    List<Carrying> found = new ArrayList<>();
    Listed list = exactly(cut, lister);
    for (int left = count(cut), at = list.from(); left > 0; left -= People.MOST) {
      int size = Math.min(left, People.MOST);
      Carrying some =
          new Carrying(new People(samples, size), new float[Floats.roundUp(size, Floats.STRIP)]);
      for (int i = 0; i < size; i++, at++) {
        some.people().slots[i] = list.slots()[at];
        some.copies()[i] = list.units()[at] / (float) UNITS_PER_COPY;
      }
      some.people().gather(samples, size);
      found.add(some);
    }
    if (count(cut) <= samples.usualList) {
      gathered = found;
      gatheredCut = cut;
    }
    return found;
  }

  /** Lists the carriers that reach a cut. Valid until the lister's next use. */
  Listed exactly(int cut, CarrierLister lister) {
    int count = count(cut);
    if (count == carriers) {
      return lister.of(calls.carriers());
    }
    if (large.size() != count) {
      Listed all =
          switch (calls.carriers()) {
            case Listed list -> list;
            case CarrierBits bits -> lister.of(bits.twos());
            case Dosages dosages -> lister.reaching(dosages, cut, count);
          };
      large = new Listed(new int[count], new char[count], 0, count);
      for (int i = all.from(), at = 0; at < count; i++) {
        i = all.size() == count ? i : Units.nextReaching(all.units(), i, (char) cut);
        large.slots()[at] = all.slots()[i];
        large.units()[at++] = all.units()[i];
      }
    }
    return large;
  }

  /** Gives the units of the first slots. */
  void find(int[] slots, int count, float[] units) {
    switch (calls.carriers()) {
      case Listed list -> find(list, slots, count, units);
      case Dosages(char[] bySlot, _) -> {
        for (int i = 0; i < count; i++) {
          units[i] = bySlot[slots[i]];
        }
      }
      case CarrierBits bits -> {
        for (int i = 0; i < count; i++) {
          units[i] = bits.copies(slots[i]) * UNITS_PER_COPY;
        }
      }
    }
  }

  private void find(Listed list, int[] slots, int count, float[] units) {
    if (index.length == 0) {
      index = new long[2 * Math.ceilDiv(samples.slots, Long.SIZE)];
      for (int i = list.from(); i < list.to(); ) {
        int word = list.slots()[i] >>> 6;
        index[2 * word + 1] = i;
        boolean isFull =
            i + Long.SIZE <= list.to() && list.slots()[i + Long.SIZE - 1] >>> 6 == word;
        long bits = isFull ? -1 : 0;
        for (i += Long.bitCount(bits); i < list.to() && list.slots()[i] >>> 6 == word; i++) {
          bits |= 1L << list.slots()[i];
        }
        index[2 * word] = bits;
      }
    }
    for (int i = 0; i < count; i++) {
      int slot = slots[i];
      long word = index[2 * (slot >>> 6)];
      units[i] =
          (word >>> slot & 1) == 0
              ? 0
              : list.units()[
                  (int) index[2 * (slot >>> 6) + 1] + Long.bitCount(word & ~(-1L << slot))];
    }
  }
}
