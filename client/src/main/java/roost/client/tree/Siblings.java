package roost.client.tree;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import roost.client.FileNames;

/**
 * Files that are stored side by side because tools read them together, such as a fileset of
 * plink's.
 *
 * @param files one or more, in name order
 */
record Siblings(List<LocalFile> files, long bytes) {
  /** More with one stem are a series, such as {@code cohort.chr1} to {@code cohort.chr22}. */
  static final int MOST_FILES = 8;

  /** Beside the largest, they may have this much or half its size. More would tip the balance. */
  private static final long FEW_BYTES = 16 << 20;

  /** In the order of their first names. */
  static List<Siblings> among(List<LocalFile> files) {
    List<LocalFile> sorted = new ArrayList<>(files);
    sorted.sort(Comparator.comparing(LocalFile::target));
    Map<String, List<LocalFile>> families = new LinkedHashMap<>(2 * files.size());
    for (LocalFile file : sorted) {
      families
          .computeIfAbsent(FileNames.family(file.target()), unused -> new ArrayList<>(1))
          .add(file);
    }
    List<Siblings> all = new ArrayList<>();
    for (List<LocalFile> family : families.values()) {
      Siblings whole = of(family);
      long largest = whole.largest().size();
      if (family.size() <= MOST_FILES
          && whole.bytes - largest <= Math.max(FEW_BYTES, largest / 2)) {
        all.add(whole);
      } else {
        family.forEach(file -> all.add(of(List.of(file))));
      }
    }
    return all;
  }

  private static Siblings of(List<LocalFile> files) {
    long bytes = 0;
    for (LocalFile file : files) {
      bytes += file.size();
    }
    return new Siblings(files, bytes);
  }

  LocalFile largest() {
    return Collections.max(files, Comparator.comparingLong(LocalFile::size));
  }

  /** All but the largest, which may be none. */
  Siblings others() {
    List<LocalFile> others = new ArrayList<>(files);
    others.remove(largest());
    return of(others);
  }
}
