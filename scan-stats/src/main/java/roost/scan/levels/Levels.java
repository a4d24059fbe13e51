package roost.scan.levels;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import roost.scan.sums.Design;

/** Some slots, level after level. A <em>sample</em> is a place in that order. Immutable. */
public final class Levels {
  final int[] slots;

  /** Each level's first sample, and then the number of samples. */
  private final int[] starts;

  private final int[] levelOf;

  /** Slots that have the same key are a level, and keep their order. */
  public static Levels of(int[] slots, long[] keys) {
    long[] sorted = keys.clone();
    Arrays.sort(sorted);
    int[] starts =
        IntStream.rangeClosed(0, sorted.length)
            .filter(i -> i == 0 || i == sorted.length || sorted[i] != sorted[i - 1])
            .toArray();
    long[] distinct =
        Arrays.stream(starts, 0, starts.length - 1).mapToLong(i -> sorted[i]).toArray();
    int[] next = starts.clone();
    int[] ordered = new int[slots.length];
    for (int i = 0; i < slots.length; i++) {
      ordered[next[Arrays.binarySearch(distinct, keys[i])]++] = slots[i];
    }
    return new Levels(ordered, starts);
  }

  /** Those of a design. */
  public static Levels of(int[] slots, Design design) {
    return of(slots, Arrays.stream(slots).mapToLong(design::level).toArray());
  }

  private Levels(int[] slots, int[] starts) {
    this.slots = slots;
    this.starts = starts;
    levelOf = new int[slots.length];
    for (int level = 0; level < count(); level++) {
      Arrays.fill(levelOf, start(level), end(level), level);
    }
  }

  /** Without the levels whose members all have one outcome, which say nothing. */
  Levels withBothOutcomes(IntPredicate isCase) {
    IntStream.Builder kept = IntStream.builder();
    IntStream.Builder bounds = IntStream.builder().add(0);
    for (int level = 0, size = 0; level < count(); level++) {
      long cases = slotsOf(level).filter(isCase).count();
      if (cases > 0 && cases < size(level)) {
        slotsOf(level).forEach(kept);
        size += size(level);
        bounds.add(size);
      }
    }
    return new Levels(kept.build().toArray(), bounds.build().toArray());
  }

  public int count() {
    return starts.length - 1;
  }

  public int samples() {
    return slots.length;
  }

  public int slotOf(int sample) {
    return slots[sample];
  }

  public int levelOf(int sample) {
    return levelOf[sample];
  }

  public int size(int level) {
    return end(level) - start(level);
  }

  public IntStream slotsOf(int level) {
    return Arrays.stream(slots, start(level), end(level));
  }

  int start(int level) {
    return starts[level];
  }

  int end(int level) {
    return starts[level + 1];
  }
}
