package roost.scan.casecontrol;

import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static roost.scan.casecontrol.Floats.FLOATS;
import static roost.scan.casecontrol.Floats.INTS;
import static roost.scan.casecontrol.Floats.LANES;
import static roost.scan.casecontrol.Floats.STRIP;

import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;

/**
 * A panel's odds and spreads by slot, with a lane for each disease. One cache line then serves a
 * strip of sixteen. Lanes beyond the panel's hold nothing of meaning. It is reused.
 */
final class PanelOdds {
  /** So many slots are turned at once. Their codes are a whole number of words. */
  private static final int STRETCH = 16 * Transposer.LENGTH;

  private final int slots;

  /** How far apart the slots lie. A narrow panel takes no heap for the lanes that it lacks. */
  private final int stride;

  /** By strip. A word has the {@link CoarseSpreads} codes of four slots. */
  private final float[][] odds;

  private final int[][] codes;

  /** What each lane's codes count from, and the bits of its largest spread. */
  private final int[] bases;

  private final int[] tops;
  private int width;
  private final Transposer transposer = new Transposer();
  private final float[] turned = new float[Transposer.LENGTH * STRIP];
  private final int[] range = new int[Transposer.LENGTH];

  /** Takes the most diseases of any panel. */
  PanelOdds(Samples samples, int mostLanes) {
    slots = samples.slots;
    stride = Math.min(STRIP, mostLanes);
    int strips = Math.ceilDiv(mostLanes, STRIP);
    odds = new float[strips][Math.multiplyExact(slots, stride) + STRIP];
    codes = new int[strips][Math.ceilDiv(slots, Integer.BYTES) * stride + STRIP];
    bases = new int[strips * STRIP];
    tops = new int[bases.length];
  }

  /** The heap for each lane. */
  static long bytesEach(Samples samples) {
    return (Float.BYTES + 1L) * samples.slots;
  }

  /** The lanes in use of the strip that starts with one. */
  private int lanesFrom(int first) {
    return Math.min(STRIP, width - first);
  }

  void load(List<Lane> panel) {
    width = panel.size();
    for (int first = 0; first < width; first += STRIP) {
      List<Lane> strip = panel.subList(first, first + lanesFrom(first));
      float[][] arrays = strip.stream().map(lane -> lane.odds).toArray(float[][]::new);
      for (int from = 0; from < slots; from += Transposer.LENGTH) {
        turn(arrays, from, odds[first / STRIP]);
      }
      for (int from = 0; from < slots; from += STRETCH) {
        for (int lane = 0; lane < strip.size(); lane++) {
          turnCodes(strip.get(lane).model, first + lane, from);
        }
      }
    }
  }

  private void turn(float[][] arrays, int from, float[] into) {
    int count = Math.min(Transposer.LENGTH, slots - from);
    transposer.turn(arrays, arrays.length, from, count, turned);
    if (stride == STRIP) {
      System.arraycopy(turned, 0, into, from * STRIP, count * STRIP);
      return;
    }
    for (int lane = 0; lane < stride; lane++) {
      for (int i = 0; i < count; i++) {
        into[(from + i) * stride + lane] = turned[i * STRIP + lane];
      }
    }
  }

  /** A model without {@link Leverages} gets spreads of 0. */
  private void turnCodes(NullModel model, int lane, int from) {
    Leverages leverages = model.leverages();
    bases[lane] = leverages == null ? 0 : leverages.spreads().base;
    tops[lane] = leverages == null ? 0 : leverages.spreads().top;
    if (leverages != null) {
      int at = from / Integer.BYTES * stride + lane % STRIP;
      int count = Math.min(STRETCH, slots - from);
      leverages.spreads().readWords(from, count, codes[lane / STRIP], at, stride);
    }
  }

  /** Gives a strip of odds for each of some slots. In so short a loop, many are fetched at once. */
  void fetchOdds(int first, int[] list, int from, int count, float[] into, int to) {
    float[] own = odds[first / STRIP];
    for (int lane = 0; lane < lanesFrom(first); lane += LANES) {
      for (int i = 0; i < count; i++) {
        FloatVector.fromArray(FLOATS, own, list[from + i] * stride + lane)
            .intoArray(into, to + i * STRIP + lane);
      }
    }
  }

  /** The same for the spreads. */
  void fetchSpreads(int first, int[] list, int from, int count, float[] into) {
    int[] own = codes[first / STRIP];
    for (int lane = 0; lane < lanesFrom(first); lane += LANES) {
      IntVector base = IntVector.fromArray(INTS, bases, first + lane);
      IntVector top = IntVector.fromArray(INTS, tops, first + lane);
      for (int i = 0; i < count; i++) {
        int slot = list[from + i];
        IntVector code =
            IntVector.fromArray(INTS, own, (slot >> 2) * stride + lane)
                .lanewise(LSHR, (slot & 3) * Byte.SIZE)
                .and(CoarseSpreads.LAST);
        code.add(base)
            .lanewise(LSHL, CoarseSpreads.SHIFT)
            .min(top)
            .blend(top, code.eq(CoarseSpreads.LAST))
            .reinterpretAsFloats()
            .intoArray(into, i * STRIP + lane);
      }
    }
  }

  /** Gives both for a range of up to {@link Transposer#LENGTH} slots. */
  void fetch(int first, int from, int count, float[] intoOdds, float[] intoSpreads) {
    Arrays.setAll(range, i -> from + i);
    fetchOdds(first, range, 0, count, intoOdds, 0);
    fetchSpreads(first, range, 0, count, intoSpreads);
  }
}
