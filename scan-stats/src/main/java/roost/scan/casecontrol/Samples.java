package roost.scan.casecontrol;

import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import roost.scan.exact.Tiles;
import roost.scan.stats.RawCovariates;
import roost.scan.sums.Design;
import roost.scan.sums.SampleLists;
import roost.scan.support.Indexes;

/** What all diseases share: each slot's covariates as floats, and its sample lists. Immutable. */
public final class Samples {
  final RawCovariates raw;
  final Tiles tiles;
  final Design design;
  final SampleLists lists;
  final Sides sides;
  final int slots;
  final int slopes;
  final int levels;
  final int[] levelSizes;

  /** Up to here, listing a variant's carriers costs less than finding enough of them in a draw. */
  final int usualList;

  /** Slot after slot, with room to read vectors past the end. */
  final float[] covariates;

  /** Of each slot's covariates, with its 1. */
  final float[] squaredLengths;

  /** Whether one slot has a tenth of all squares in some direction, or may have. */
  final boolean hasOutlier;

  /** A uniform random number for each slot. */
  final float[] luck;

  /** A list's samples of one level are a cell. These are the levels of each list's cells. */
  final int[][] cells;

  /** See {@link ListTotals#starts}. */
  final int[] listStarts;

  /** Slots in the same lists are of one kind. A kind is an earlier kind and one more list. */
  final int[] kindOfSlot;

  private final int[] parentOfKind;
  private final int[] listOfKind;

  /** Takes the samples' names, by slot. They decide the draws, so that no order of files does. */
  public Samples(RawCovariates raw, IntFunction<String> names) {
    this.raw = raw;
    tiles = new Tiles(raw);
    design = raw.design();
    lists = raw.lists();
    sides = new Sides(raw);
    slots = design.slots();
    slopes = design.layout().slopes();
    levels = design.layout().levels();
    usualList = (int) Math.sqrt(32.0 * slots);
    covariates = new float[Math.multiplyExact(slots, slopes) + 2 * Floats.STRIP];
    levelSizes = new int[levels];

    squaredLengths = new float[slots];
    for (int slot = 0, at = 0; slot < slots; slot++) {
      levelSizes[design.level(slot)]++;
      squaredLengths[slot] = 1;
      for (int j = 0; j < slopes; j++, at++) {
        covariates[at] = (float) design.covariate(slot, j);
        squaredLengths[slot] += covariates[at] * covariates[at];
      }
    }
    hasOutlier = holdsMore(squaredLengths, slots / 10f);
    luck = luckOf(names, slots);
    cells = new int[lists.size()][];
    kindOfSlot = new int[slots];
    IntStream.Builder parents = IntStream.builder().add(0);
    IntStream.Builder added = IntStream.builder().add(0);
    for (int list = 0, kinds = 1; list < cells.length; list++) {
      int[] own = lists.slotsOf(list);
      cells[list] = Arrays.stream(own).map(design::level).distinct().toArray();
      int[] before = Arrays.stream(own).map(slot -> kindOfSlot[slot]).distinct().sorted().toArray();
      for (int slot : own) {
        kindOfSlot[slot] = kinds + Arrays.binarySearch(before, kindOfSlot[slot]);
      }
      for (int parent : before) {
        parents.add(parent);
        added.add(list);
      }
      kinds += before.length;
    }
    listStarts = ListTotals.starts(lists, cells, slopes);
    parentOfKind = parents.build().toArray();
    listOfKind = added.build().toArray();
  }

  public Tiles tiles() {
    return tiles;
  }

  private static float[] luckOf(IntFunction<String> names, int slots) {
    float[] luck = new float[slots];
    IntStream.range(0, slots).parallel().forEach(slot -> luck[slot] = luckOf(names.apply(slot)));
    return luck;
  }

  private static float luckOf(String name) {
    long seed = 0;
    for (int i = 0; i < name.length(); i++) {
      seed = seed * 1_000_003 + name.charAt(i);
    }
    return (float) new SplittableRandom(seed).nextDouble();
  }

  /** For the covariates, the genotype and the levels. */
  double[] newVector() {
    return new double[slopes + 1 + levels];
  }

  /** A slot's product with a vector, but for the genotype's part. */
  double predict(int slot, double[] vector) {
    double sum = vector[slopes + 1 + design.level(slot)];
    for (int j = 0, at = slot * slopes; j < slopes; j++) {
      sum += vector[j] * covariates[at + j];
    }
    return sum;
  }

  /** Reads a little of some slots' covariates. In so short a loop, many are fetched at once. */
  int touch(int[] list, int from, int count) {
    int sum = 0;
    for (int i = from; i < from + count; i++) {
      int at = list[i] * slopes;
      sum += Float.floatToRawIntBits(covariates[at]);
      sum += Float.floatToRawIntBits(covariates[at + slopes / 2]);
      sum += Float.floatToRawIntBits(covariates[at + slopes]);
    }
    return sum;
  }

  void copyCovariates(int slot, double[] into) {
    for (int j = 0, at = slot * slopes; j < slopes; j++) {
      into[j] = covariates[at + j];
    }
  }

  /** For each kind, a bit for each of up to 32 sets of lists that has it. */
  int[] presence(BitSet[] sets) {
    int[] byList = new int[lists.size()];
    for (int i = 0; i < sets.length; i++) {
      for (int list = sets[i].nextSetBit(0); list >= 0; list = sets[i].nextSetBit(list + 1)) {
        byList[list] |= 1 << i;
      }
    }
    int[] byKind = new int[parentOfKind.length];
    for (int kind = 1; kind < byKind.length; kind++) {
      byKind[kind] = byKind[parentOfKind[kind]] | byList[listOfKind[kind]];
    }
    return byKind;
  }

  private static boolean holdsMore(float[] values, float limit) {
    return Indexes.below(values.length, i -> values[i] > limit).length > 0;
  }
}
