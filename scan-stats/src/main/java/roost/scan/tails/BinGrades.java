package roost.scan.tails;

import java.util.HashMap;
import java.util.Map;

/**
 * How many of a bin's samples have each of one phenotype's {@link Grades}. The variants of an
 * ancestry are cut at many edges of the same few features, so a bin is counted only once. Reused.
 */
final class BinGrades {
  /** By feature and bin, as far as they were needed. */
  private final Map<Long, int[]> kept = new HashMap<>();

  /** Comes before another phenotype's cells. */
  void clear() {
    kept.clear();
  }

  /** A new array, without the slots that lack the phenotype. */
  int[] countOf(Cells.Side side, Features features, Grades.BySlot grades) {
    Feature feature = features.all.get(side.feature());
    int[] counts = new int[Grades.COUNT];
    for (int bin = 0; bin < feature.binCount; bin++) {
      if (side.has(bin) == 1) {
        int[] own = ofBin(side.feature(), feature, bin, grades);
        for (int grade = Grades.NONE + 1; grade < counts.length; grade++) {
          counts[grade] += own[grade];
        }
      }
    }
    return counts;
  }

  private int[] ofBin(int number, Feature feature, int bin, Grades.BySlot grades) {
    return kept.computeIfAbsent(
        (long) number << Character.SIZE | bin,
        _ -> {
          Feature.Index index = feature.index();
          int[] slots = index.slots();
          int[] counts = new int[Grades.COUNT];
          for (int i = index.starts()[bin], end = index.starts()[bin + 1]; i < end; i++) {
            counts[grades.of(slots[i])]++;
          }
          return counts;
        });
  }
}
