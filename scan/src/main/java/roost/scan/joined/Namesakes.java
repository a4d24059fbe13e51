package roost.scan.joined;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.scan.joined.People.Doubt;
import roost.scan.text.SampleName;

/**
 * Finds the samples that may have one IID under other FIDs, as plate1 P3, plate2_P3 and P3 do. No
 * name tells a plate that was run again from a clinic that numbers its people like another.
 */
final class Namesakes {
  /**
   * The namesakes of two files, or of one, of which --keep or --remove has parted some.
   *
   * @param pairs enough of them to compare
   * @param withdrawsOneOfFew whether --remove did, and two files share only a few IIDs. Their calls
   *     prove nothing, since a sample is often run again for having been mixed up
   */
  record Group(Doubt parted, List<Doubt> pairs, boolean withdrawsOneOfFew) {}

  /** Of all groups together, unless that leaves a group less than the least. */
  private static final int MOST_PAIRS = 1 << 16;

  private static final int LEAST_PAIRS = 32;

  /** A short ending may be a note, as in P1_2, so it says nothing of the long ones. */
  private record Kind(int list, int other, boolean isShort) {}

  private record Ending(int row, String text) {}

  private static final class Found {
    final List<Doubt> pairs = new ArrayList<>();
    @Nullable Doubt parted;
    boolean isWithdrawn;
    int count;
  }

  private final BitSet chosen;
  private final BitSet removed;
  private final int mostPairs;
  private final Map<Kind, Found> found = new LinkedHashMap<>();

  private Namesakes(BitSet chosen, BitSet removed, int lists) {
    this.removed = removed;
    this.chosen = chosen;
    mostPairs = Math.max(LEAST_PAIRS, MOST_PAIRS / lists / lists);
  }

  /** Takes each row's name, and the first list that has it. */
  static List<Group> partedBy(
      BitSet chosen, BitSet removed, List<SampleName> names, List<Integer> lists) {
    if (chosen.cardinality() == names.size()) {
      return List.of();
    }
    Map<String, List<Integer>> rowsByIid = new LinkedHashMap<>();
    Map<Integer, List<Integer>> rowsByList = byList(IntStream.range(0, names.size()), lists);
    for (List<Integer> rows : rowsByList.values()) {
      for (Ending iid : possibleIids(rows, names)) {
        rowsByIid.computeIfAbsent(iid.text(), _ -> new ArrayList<>(1)).add(iid.row());
      }
    }
    Namesakes all = new Namesakes(chosen, removed, rowsByList.size());
    rowsByIid.forEach(
        (iid, rows) -> {
          if (rows.size() > 1) {
            all.add(byList(rows.stream().mapToInt(row -> row), lists), iid.length() == 1);
          }
        });
    List<Group> groups = new ArrayList<>();
    ToIntFunction<Integer> size = list -> rowsByList.getOrDefault(list, List.of()).size();
    all.found.forEach(
        (kind, own) -> {
          int fewer = Math.min(size.applyAsInt(kind.list), size.applyAsInt(kind.other));
          boolean areFew =
              kind.list != kind.other
                  && !kind.isShort
                  && !SampleName.areNumberedInFamilies(own.count, fewer);
          if (own.parted != null) {
            groups.add(new Group(own.parted, own.pairs, areFew && own.isWithdrawn));
          }
        });
    return groups;
  }

  private static Map<Integer, List<Integer>> byList(IntStream rows, List<Integer> lists) {
    return rows.boxed().collect(groupingBy(lists::get, TreeMap::new, toList()));
  }

  /** Both a FID and an IID may have underscores, so each length of an ending may be the IID. */
  private static List<Ending> possibleIids(List<Integer> rows, List<SampleName> names) {
    List<Ending> iids = new ArrayList<>();
    for (int parts = 0; ; parts++) {
      int length = parts;
      List<Ending> endings =
          rows.stream()
              .map(row -> new Ending(row, endingOf(names.get(row), length)))
              .filter(ending -> !ending.text().isEmpty())
              .toList();
      if (endings.isEmpty()) {
        return iids;
      }
      iids.addAll(withoutMembersNumbers(endings, rows.size()));
    }
  }

  /**
   * A second run gives an IID twice, and families give it many times. They say nothing of the other
   * IIDs in their file.
   */
  private static List<Ending> withoutMembersNumbers(List<Ending> endings, int samples) {
    Map<String, Long> counts = endings.stream().collect(groupingBy(Ending::text, counting()));
    List<Ending> ofFew =
        endings.stream().filter(ending -> counts.getOrDefault(ending.text(), 0L) <= 2).toList();
    return SampleName.areNumberedInFamilies(endings.size() - ofFew.size(), samples)
        ? ofFew
        : endings;
  }

  /** The whole IID for no parts. Else its last ones, if it may be a FID_IID with such an IID. */
  private static String endingOf(SampleName name, int parts) {
    int at = name.id().length();
    for (int part = 0; part < parts; part++) {
      at = name.id().lastIndexOf('_', at - 1);
    }
    if (parts == 0) {
      return name.id();
    }
    return at >= 0 && SampleName.isFiller(name.family(), name.id())
        ? name.id().substring(at + 1)
        : "";
  }

  private void add(Map<Integer, List<Integer>> rowsByList, boolean isShort) {
    rowsByList.forEach(
        (list, rows) -> {
          for (int i = 1; i < rows.size(); i++) {
            add(new Kind(list, list, isShort), rows.get(i), rows.get(i - 1));
          }
          rowsByList.forEach(
              (other, others) -> {
                for (int i = 0; other < list && i < Math.max(rows.size(), others.size()); i++) {
                  add(
                      new Kind(list, other, isShort),
                      rows.get(i % rows.size()),
                      others.get(i % others.size()));
                }
              });
        });
  }

  private void add(Kind kind, int row, int other) {
    Found own = found.computeIfAbsent(kind, _ -> new Found());
    own.count++;
    if (chosen.get(row) != chosen.get(other) && !own.isWithdrawn) {
      own.parted = new Doubt(row, other);
      own.isWithdrawn = removed.get(row) || removed.get(other);
    }
    if (own.pairs.size() < mostPairs) {
      own.pairs.add(new Doubt(row, other));
    }
  }
}
