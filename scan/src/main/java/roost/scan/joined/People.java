package roost.scan.joined;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import roost.api.BadInputException;
import roost.scan.text.Names;
import roost.scan.text.SampleName;

/**
 * Everyone in a cohort's files, once each, in the order in which the files first name them. They
 * take the place of a scan's table. Ids are {@link Names raw}. See journal/who-is-who.md.
 */
public final class People {
  /** A distinct header's samples, and a file that has it. */
  public record Listed(String path, List<SampleName> names) {}

  /** Two rows that may be one person's. They are two people if some variant has both. */
  record Doubt(int row, int other) {}

  private final List<Listed> lists;
  private final Families families;

  /** By row, the name that says most, and the first list that has the person. */
  private final List<SampleName> names = new ArrayList<>();

  private final List<Integer> firstLists = new ArrayList<>();
  private final List<int[]> rowsByList = new ArrayList<>();

  /** The person that each FID_IID stands for. */
  private final Map<String, Set<String>> keysByJoined = new HashMap<>();

  private final Map<String, Integer> rowsByKey = new HashMap<>();
  private final List<Doubt> doubts = new ArrayList<>();

  public People(List<Listed> lists) throws BadInputException {
    this.lists = lists;
    List<Integer> order = new ArrayList<>();
    for (int list = 0; list < lists.size(); list++) {
      order.add(list);
      rowsByList.add(new int[lists.get(list).names().size()]);
    }
    order.sort(Comparator.comparing(list -> lists.get(list).path()));
    families = new Families(order.stream().map(lists::get).toList());
    lists.stream()
        .flatMap(list -> list.names().stream())
        .filter(name -> families.isReal(name) || families.tellApart(name))
        .forEach(
            name ->
                keysByJoined.computeIfAbsent(name.joined(), _ -> new HashSet<>()).add(keyOf(name)));
    for (int list : order) {
      add(list);
    }
    findDoubts();
  }

  private String keyOf(SampleName name) {
    return families.tellApart(name) ? name.encode() : name.id();
  }

  private void add(int list) throws BadInputException {
    Listed listed = lists.get(list);
    List<String> keys = new ArrayList<>();
    Map<String, Integer> uses = new HashMap<>();
    for (SampleName name : listed.names()) {
      keys.add(personOf(name, listed.path()));
      uses.merge(keys.getLast(), 1, Integer::sum);
    }
    for (int column = 0; column < keys.size(); column++) {
      SampleName name = listed.names().get(column);
      // Beside 1, in one file, 1_1 is somebody else.
      String key = uses.getOrDefault(keys.get(column), 0) > 1 ? keyOf(name) : keys.get(column);
      int row = rowsByKey.computeIfAbsent(key, _ -> names.size());
      if (row == names.size()) {
        names.add(name);
        firstLists.add(list);
      } else if (worth(name, key) > worth(names.get(row), key)) {
        names.set(row, name);
      }
      rowsByList.get(list)[column] = row;
    }
  }

  private int worth(SampleName name, String key) {
    return !keyOf(name).equals(key) ? 0 : families.isReal(name) ? 2 : 1;
  }

  /** PLINK exports FID_IID as one id, and may read that again as an IID. */
  private String personOf(SampleName name, String path) throws BadInputException {
    String id = name.id();
    if (families.isReal(name) || families.tellApart(name)) {
      return keyOf(name);
    }
    Set<String> joined = keysByJoined.getOrDefault(id, Set.of());
    if (joined.size() > 1 || families.share(id)) {
      throw new BadInputException(
          "%s has sample %s, which fits several people of other files. Name its samples FID_IID, and give each person a FID_IID of their own."
              .formatted(path, Names.shown(id)));
    }
    if (!joined.isEmpty()) {
      return joined.iterator().next();
    }
    String iid = SampleName.withoutFiller(id);
    return iid.equals(id) || families.share(iid) ? id : personOf(new SampleName(null, iid), path);
  }

  private void findDoubts() {
    Map<String, Integer> firstByIid = new HashMap<>();
    for (int row = 0; row < names.size(); row++) {
      SampleName name = names.get(row);
      if (families.tellApart(name)) {
        Integer first = firstByIid.putIfAbsent(name.id(), row);
        if (first != null && !families.surelyTellApart(name)) {
          doubts.add(new Doubt(row, first));
        }
      } else if (!families.isReal(name)) {
        // It may be the FID_IID of someone whose other files lack that FID.
        String id = name.id();
        for (int at = id.indexOf('_'); at >= 0; at = id.indexOf('_', at + 1)) {
          Integer other = rowsByKey.get(id.substring(at + 1));
          if (other != null && !firstLists.get(other).equals(firstLists.get(row))) {
            doubts.add(new Doubt(row, other));
          }
        }
      }
    }
  }

  public int count() {
    return names.size();
  }

  /** The row of each of a list's columns. */
  public int[] rowsOf(int list) {
    return rowsByList.get(list).clone();
  }

  int lists() {
    return lists.size();
  }

  int firstListOf(int row) {
    return firstLists.get(row);
  }

  List<Doubt> doubts() {
    return doubts;
  }

  /**
   * Refuses namesakes who were taken for one person with no sign that they are. Refuses lists that
   * part P1 from F1_P1: a variant with both may show a repeated sample.
   */
  void refuseUnsure(BitSet chosen) throws BadInputException {
    for (Map.Entry<String, Families.Namesakes> unsure : families.unsure().entrySet()) {
      Integer row = rowsByKey.get(unsure.getKey());
      if (row != null && chosen.get(row)) {
        throw unclear(unsure.getValue().one(), unsure.getValue().other(), "");
      }
    }
    for (Doubt doubt : doubts) {
      boolean joined = !iid(doubt.row()).equals(iid(doubt.other()));
      if (joined && chosen.get(doubt.row()) != chosen.get(doubt.other())) {
        throw parted(doubt, "If not, give them unlike IIDs.");
      }
    }
  }

  List<Namesakes.Group> partedBy(BitSet chosen, BitSet removed) {
    return Namesakes.partedBy(chosen, removed, names, firstLists);
  }

  BadInputException parted(Doubt doubt, String more) {
    return new BadInputException(
        "%s and %s may be one person or two, and --keep or --remove leaves out only one of them. If they are one, list both names or neither. %s"
            .formatted(sightingOf(doubt.other()), sightingOf(doubt.row()), more));
  }

  BadInputException unclear(Doubt doubt) {
    return unclear(
        sightingOf(doubt.other()),
        sightingOf(doubt.row()),
        ", and none of the chosen variants has both");
  }

  private Families.Sighting sightingOf(int row) {
    int list = firstLists.get(row);
    int column = 0;
    while (rowsByList.get(list)[column] != row) {
      column++;
    }
    return new Families.Sighting(lists.get(list).names().get(column), lists.get(list).path());
  }

  private static BadInputException unclear(
      Families.Sighting one, Families.Sighting other, String detail) {
    return new BadInputException(
        "%s and %s may be one person or two%s. If they are one, name them alike in both files. If not, give them unlike IIDs."
            .formatted(one, other, detail));
  }

  boolean haveFamilies() {
    return names.stream().anyMatch(name -> name.family() != null);
  }

  /** With PLINK's filler where there is none. */
  String family(int row) {
    return Objects.requireNonNullElse(names.get(row).family(), "0");
  }

  String iid(int row) {
    return names.get(row).id();
  }

  String uniqueId(int row) {
    SampleName name = names.get(row);
    return families.tellApart(name) ? name.joined() : name.id();
  }

  /** For --keep and --remove. */
  public void writeTable(OutputStream out) throws IOException {
    Names.bytes("FID\tIID\n").writeTo(out);
    for (int row = 0; row < count(); row++) {
      Names.bytes(quoted(family(row)) + "\t" + quoted(iid(row)) + "\n").writeTo(out);
    }
  }

  private static String quoted(String id) {
    return '"' + id.replace("\"", "\"\"") + '"';
  }
}
