package roost.scan.table;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import roost.scan.text.SampleName;

/**
 * The ids that may be a FID and an IID which PLINK has joined, as F0_1001, by that IID. Among 1_1,
 * 2_1 and 3_1 it only numbers a family's members, and so names nobody.
 */
final class JoinedIds {
  /** Of the IIDs of one length. A cohort may join a study of families with others. */
  private static final class Counts {
    int all;
    int repeated;
  }

  private final Map<String, List<Integer>> rowsByIid = new HashMap<>();
  private final Map<Integer, Counts> countsByLength = new HashMap<>();

  JoinedIds(SampleIds ids) {
    IntStream.range(0, ids.size()).forEach(row -> iidsIn(ids.id(row)).forEach(id -> add(id, row)));
  }

  private void add(String iid, int row) {
    List<Integer> rows = rowsByIid.computeIfAbsent(iid, _ -> new ArrayList<>(1));
    Counts counts = countsByLength.computeIfAbsent(iid.length(), _ -> new Counts());
    counts.all++;
    counts.repeated += rows.isEmpty() ? 0 : 1;
    rows.add(row);
  }

  /** Either part may hold underscores. An ending without a digit is a note. */
  static Stream<String> iidsIn(String joined) {
    return IntStream.range(0, joined.length())
        .filter(at -> joined.charAt(at) == '_')
        .mapToObj(at -> joined.substring(at + 1))
        .filter(Spelling::hasDigit);
  }

  /** Those that may be this person's, under any FID. */
  List<Integer> rowsOf(String iid) {
    Counts counts = countsByLength.get(iid.length());
    return counts == null || SampleName.areNumberedInFamilies(counts.repeated, counts.all)
        ? List.of()
        : rowsByIid.getOrDefault(iid, List.of());
  }
}
