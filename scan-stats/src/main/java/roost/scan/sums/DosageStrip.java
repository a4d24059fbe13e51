package roost.scan.sums;

import static jdk.incubator.vector.VectorOperators.LSHR;
import static roost.scan.genotype.Units.FLOATS;
import static roost.scan.genotype.Units.SHORTS;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The units of a few variants side by side, for a tile of slots. With a lane for each variant, a
 * sum takes the slots in order, whatever the processor and the other variants. It is reused.
 */
public final class DosageStrip {
  public static final int VARIANTS = 32;

  /** A lane holds two slots' units. */
  private static final VectorSpecies<Integer> PAIRS = FLOATS.withLanes(int.class);

  private static final int STEP = SHORTS.length();

  /** Takes lanes from two vectors in turns. It fills two, from their first halves and second. */
  private static final int[] IN_TURNS =
      IntStream.range(0, 2 * PAIRS.length()).map(i -> i / 2 + i % 2 * PAIRS.length()).toArray();

  /** So many slots of each variant are fetched at once, and so many turned in the first cache. */
  private static final int PART = 1024;

  private static final int TURNED = 128;

  /** With a little more than a power of two, the variants fall on different sets of the cache. */
  private static final int ROOM = PART + Carriers.OVERRUN + 32;

  /** Or-ed into a small whole number, this makes it a float that is 2²³ larger. */
  private static final int TWO_TO_THE_23 = 0x4b000000;

  /** Slot after slot. More may follow the last. */
  public final float[] units;

  private final char[] byVariant = new char[VARIANTS * ROOM];

  /** Eight rows of four variants each, and then two of sixteen. */
  private final char[] fours = new char[VARIANTS * TURNED];

  private final char[] sixteens = new char[VARIANTS * TURNED];

  public DosageStrip(int mostSlots) {
    units = new float[(mostSlots + TURNED) * VARIANTS];
  }

  /** How many strips so many variants fill. */
  public static int count(int variants) {
    return Math.ceilDiv(variants, VARIANTS);
  }

  /** Takes one strip of a list of variants. Lanes beyond its end get 0. */
  public void load(List<Carriers> all, int strip, int firstSlot, int count) {
    int variants = Math.min(VARIANTS, all.size() - strip * VARIANTS);
    Arrays.fill(byVariant, variants * ROOM, byVariant.length, (char) 0);
    for (int done = 0; done < count; done += PART) {
      int size = Math.min(PART, count - done);
      for (int i = 0; i < variants; i++) {
        all.get(strip * VARIANTS + i).copyUnits(firstSlot + done, size, byVariant, i * ROOM);
      }
      for (int slot = 0; slot < size; slot += TURNED) {
        turn(slot, (done + slot) * VARIANTS);
      }
    }
  }

  /** Each step interleaves rows that lie evenly apart. That is far quicker than gathering lanes. */
  private void turn(int slot, int to) {
    for (int row = 0; row < 8; row++) {
      interleaveFour(byVariant, row * ROOM + slot, 8 * ROOM, TURNED, fours, row * 4 * TURNED);
    }
    for (int row = 0; row < 2; row++) {
      interleaveFour(fours, row * 4 * TURNED, 8 * TURNED, 4 * TURNED, sixteens, row * 16 * TURNED);
    }
    interleaveLastTwo(0, to);
    interleaveLastTwo(1, to + PAIRS.length());
  }

  private static void interleaveFour(
      char[] rows, int from, int apart, int count, char[] into, int to) {
    IntVector first = IntVector.fromArray(PAIRS, IN_TURNS, 0);
    IntVector second = IntVector.fromArray(PAIRS, IN_TURNS, PAIRS.length());
    for (int i = 0; i < count; i += STEP) {
      IntVector a = pairs(rows, from + i);
      IntVector b = pairs(rows, from + i + apart);
      IntVector c = pairs(rows, from + i + 2 * apart);
      IntVector d = pairs(rows, from + i + 3 * apart);
      int at = to + 4 * i;
      IntVector even = first.selectFrom(a, c);
      IntVector odd = first.selectFrom(b, d);
      first.selectFrom(even, odd).reinterpretAsShorts().intoCharArray(into, at);
      second.selectFrom(even, odd).reinterpretAsShorts().intoCharArray(into, at + STEP);
      even = second.selectFrom(a, c);
      odd = second.selectFrom(b, d);
      first.selectFrom(even, odd).reinterpretAsShorts().intoCharArray(into, at + 2 * STEP);
      second.selectFrom(even, odd).reinterpretAsShorts().intoCharArray(into, at + 3 * STEP);
    }
  }

  /** The two rows have 32 chars for each two slots, which get 64 floats. */
  private void interleaveLastTwo(int half, int to) {
    IntVector turns = IntVector.fromArray(PAIRS, IN_TURNS, half * PAIRS.length());
    for (int i = 0; i < 16 * TURNED; i += STEP) {
      IntVector both = turns.selectFrom(pairs(sixteens, i), pairs(sixteens, i + 16 * TURNED));
      int at = to + 2 * i - (i & (VARIANTS - 1));
      both.and(Character.MAX_VALUE)
          .or(TWO_TO_THE_23)
          .reinterpretAsFloats()
          .sub(0x1p23f)
          .intoArray(units, at);
      both.lanewise(LSHR, Character.SIZE)
          .or(TWO_TO_THE_23)
          .reinterpretAsFloats()
          .sub(0x1p23f)
          .intoArray(units, at + VARIANTS);
    }
  }

  private static IntVector pairs(char[] rows, int at) {
    return ShortVector.fromCharArray(SHORTS, rows, at).reinterpretAsInts();
  }
}
