package roost.scan.table;

import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;

/** The ids of a table's rows. */
final class SampleIds {
  private static final int NO_FAMILY = -1;

  /** For a FID that repeats the IID, as most do. */
  private static final int OWN_FAMILY = -2;

  /** R numbers a row that it has repeated as 7.1. */
  private static final Pattern ROW_NUMBER = Pattern.compile("(0|[1-9]\\d*)(\\.\\d+)?");

  private final TableFile file;
  private final NumberedTexts ids = new NumberedTexts();
  private final NumberedTexts families = new NumberedTexts();
  private int[] familyOfRow = {};

  SampleIds(TableFile file) {
    this.file = file;
  }

  void add(String id, @Nullable String family, long line) throws BadInputException {
    if (id.isEmpty()) {
      throw file.error(line, "IID is empty. Name the sample, or remove the row");
    }
    int row = size();
    if (ids.add(id) != row) {
      throw file.error(
          line, "IID %s is repeated. Keep one row for each sample".formatted(Spelling.shown(id)));
    }
    if (row == familyOfRow.length) {
      familyOfRow = Arrays.copyOf(familyOfRow, 2 * row + 1);
    }
    setFamily(row, id, family);
  }

  private void setFamily(int row, String id, @Nullable String family) {
    familyOfRow[row] =
        family == null ? NO_FAMILY : family.equals(id) ? OWN_FAMILY : families.add(family);
  }

  private @Nullable String family(int row) {
    return switch (familyOfRow[row]) {
      case NO_FAMILY -> null;
      case OWN_FAMILY -> id(row);
      default -> families.get(familyOfRow[row]);
    };
  }

  /** Fills in the FIDs that only the other table has. */
  void takeFamiliesFrom(SampleIds other) {
    for (int row = 0; row < size(); row++) {
      int otherRow = familyOfRow[row] == NO_FAMILY ? other.rowOfIid(id(row)) : Table.NO_ROW;
      if (otherRow != Table.NO_ROW) {
        setFamily(row, id(row), other.family(otherRow));
      }
    }
  }

  int size() {
    return ids.size();
  }

  String id(int row) {
    return ids.get(row);
  }

  /** Those whose id can't be a row name of pandas or R, which survive sorting and filtering. */
  IntStream rowsWithoutRowNumber() {
    return IntStream.range(0, size()).filter(row -> !ROW_NUMBER.matcher(id(row)).matches());
  }

  IntStream rowsLabelledAsSummary() {
    boolean numbered = Spelling.hasDigit(id(size() / 2)) || Spelling.hasDigit(id(0));
    return IntStream.range(0, size()).filter(row -> Spelling.isSummary(id(row), numbered));
  }

  int rowOfIid(String id) {
    int row = ids.find(id);
    return row == NumberedTexts.ABSENT ? Table.NO_ROW : row;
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
    String known = family(row);
    return known != null ? known.equals(family) : family.equals("0") || family.equals(id(row));
  }
}
