package roost.scan.table;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;

/** The ids of a table's rows. */
final class SampleIds {
  private final TableFile file;
  private final List<String> ids = new ArrayList<>();
  private final Map<String, Integer> rowsById = new HashMap<>();

  /** Each row's FID, or null. */
  private final List<@Nullable String> families = new ArrayList<>();

  SampleIds(TableFile file) {
    this.file = file;
  }

  void add(String id, @Nullable String family, long line) throws BadInputException {
    if (id.isEmpty()) {
      throw file.error(line, "IID is empty. Name the sample, or remove the row");
    }
    if (rowsById.putIfAbsent(id, ids.size()) != null) {
      throw file.error(
          line, "IID %s is repeated. Keep one row for each sample".formatted(Spelling.shown(id)));
    }
    ids.add(id);
    families.add(id.equals(family) ? id : family);
  }

  /** Fills in the FIDs that only the other table has. */
  void takeFamiliesFrom(SampleIds other) {
    for (int row = 0; row < size(); row++) {
      int otherRow = families.get(row) == null ? other.rowOfIid(id(row)) : Table.NO_ROW;
      if (otherRow != Table.NO_ROW) {
        families.set(row, other.families.get(otherRow));
      }
    }
  }

  int size() {
    return ids.size();
  }

  String id(int row) {
    return ids.get(row);
  }

  /** Whether the ids count up from 0 or 1, as the row names of pandas and R do. */
  boolean areRowNumbers() {
    int first = ids.getFirst().equals("0") ? 0 : 1;
    for (int row = 0; row < size(); row++) {
      if (!id(row).equals(Integer.toString(first + row))) {
        return false;
      }
    }
    return true;
  }

  int rowOfIid(String id) {
    return rowsById.getOrDefault(id, Table.NO_ROW);
  }

  /** The row with this IID, or else with this FID_IID. Either part may hold underscores. */
  int rowOf(String id) throws BadInputException {
    int found = rowOfIid(id);
    if (found != Table.NO_ROW) {
      return found;
    }
    for (int at = id.indexOf('_'); at >= 0; at = id.indexOf('_', at + 1)) {
      int row = rowOfIid(id.substring(at + 1));
      if (row != Table.NO_ROW && isInFamily(row, id.substring(0, at))) {
        if (found != Table.NO_ROW) {
          throw file.error(
              "the VCF sample %s is the FID_IID of both IID %s and IID %s. Rename one"
                  .formatted(
                      Spelling.shown(id), Spelling.shown(id(found)), Spelling.shown(id(row))));
        }
        found = row;
      }
    }
    return found;
  }

  /** Where it is given no FID, PLINK takes 0 or the IID for it. */
  private boolean isInFamily(int row, String family) {
    String known = families.get(row);
    return known != null ? known.equals(family) : family.equals("0") || family.equals(id(row));
  }
}
