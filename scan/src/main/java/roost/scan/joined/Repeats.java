package roost.scan.joined;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import roost.scan.joined.People.Doubt;
import roost.scan.text.SampleName;

/**
 * Finds the few people whom two files name FID_IID under other FIDs, as plate1_P3 and plate2_P3.
 * Many such are two clinics that number their people alike, as in {@link Families}.
 */
final class Repeats {
  private record Pair(int list, int other) {}

  private Repeats() {}

  /** Takes each row's name, and the first list that has it. */
  static List<Doubt> among(List<SampleName> names, List<Integer> lists) {
    // Both a FID and an IID may have underscores, so each length of an ending may be the IID.
    List<Doubt> found = new ArrayList<>();
    for (int parts = 1; ; parts++) {
      int length = parts;
      List<String> iids = names.stream().map(name -> endingOf(name, length)).toList();
      if (iids.stream().allMatch(String::isEmpty)) {
        return found;
      }
      found.addAll(withIids(iids, lists));
    }
  }

  private static List<Doubt> withIids(List<String> iids, List<Integer> lists) {
    Map<String, Integer> firstByIid = new HashMap<>();
    Set<String> ofMembers = new HashSet<>();
    Map<Integer, Integer> joined = new HashMap<>();
    Map<Pair, List<Doubt>> found = new LinkedHashMap<>();
    for (int row = 0; row < iids.size(); row++) {
      String iid = iids.get(row);
      if (iid.isEmpty()) {
        continue;
      }
      joined.merge(lists.get(row), 1, Integer::sum);
      Integer first = firstByIid.putIfAbsent(iid, row);
      if (first != null && lists.get(first).equals(lists.get(row))) {
        ofMembers.add(iid);
      } else if (first != null) {
        found
            .computeIfAbsent(new Pair(lists.get(first), lists.get(row)), _ -> new ArrayList<>())
            .add(new Doubt(row, first));
      }
    }
    found
        .entrySet()
        .removeIf(
            own ->
                SampleName.areNumberedInFamilies(
                    own.getValue().size(),
                    Math.min(
                        joined.getOrDefault(own.getKey().list(), 0),
                        joined.getOrDefault(own.getKey().other(), 0))));
    return found.values().stream()
        .flatMap(List::stream)
        .filter(doubt -> !ofMembers.contains(iids.get(doubt.row())))
        .toList();
  }

  /** Its last parts between underscores. Empty unless it may be a FID_IID with such an IID. */
  private static String endingOf(SampleName name, int parts) {
    int at = name.id().length();
    for (int part = 0; part < parts; part++) {
      at = name.id().lastIndexOf('_', at - 1);
    }
    return at >= 0 && SampleName.isFiller(name.family(), name.id())
        ? name.id().substring(at + 1)
        : "";
  }
}
