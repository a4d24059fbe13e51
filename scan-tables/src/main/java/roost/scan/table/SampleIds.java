package roost.scan.table;

import static roost.scan.text.SampleName.isFiller;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.scan.text.SampleName;

/** The ids of a table's rows. An IID may be repeated where the FIDs differ. */
final class SampleIds {
  private static final int NO_FAMILY = -1;

  /** For a FID that repeats the IID, as most do. */
  private static final int OWN_FAMILY = -2;

  /** R numbers a row that it has repeated as 7.1. */
  private static final Pattern ROW_NUMBER = Pattern.compile("(0|[1-9]\\d*)(\\.\\d+)?");

  private final TableFile file;
  private final NumberedTexts families = new NumberedTexts();

  /** By row: its IID, or its {@link #key} if an earlier row has that IID. */
  private final NumberedTexts keys = new NumberedTexts();

  /** The first row of each repeated IID. */
  private final BitSet repeated = new BitSet();

  /** Their other rows. */
  private final BitSet repeating = new BitSet();

  private int repeats;
  private int[] familyOfRow = {};

  SampleIds(TableFile file) {
    this.file = file;
  }

  long heapBytes() {
    return families.heapBytes() + keys.heapBytes() + (long) Integer.BYTES * familyOfRow.length;
  }

  /** No decoded cell holds half a surrogate pair, so no IID is like this. */
  private static String key(String family, String id) {
    return family + Character.MIN_HIGH_SURROGATE + id;
  }

  void add(String id, @Nullable String family, long line) throws BadInputException {
    if (id.isEmpty()) {
      throw file.error(line, "IID is empty. Name the sample, or remove the row");
    }
    int row = size();
    int first = keys.add(id);
    if (first != row) {
      String firstFamily = family(first);
      if (family == null
          || firstFamily == null
          || family.isEmpty()
          || firstFamily.isEmpty()
          || family.equals(firstFamily)
          || keys.add(key(family, id)) != row) {
        throw file.error(
            line,
            "IID %s is repeated, and no FID tells its rows apart. Keep one row for each sample"
                .formatted(Spelling.shown(id)));
      }
      repeated.set(first);
      repeating.set(row);
      repeats++;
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

  @Nullable String family(int row) {
    return switch (familyOfRow[row]) {
      case NO_FAMILY -> null;
      case OWN_FAMILY -> id(row);
      default -> families.get(familyOfRow[row]);
    };
  }

  /**
   * Each row's place in another table, or {@link Table#NO_ROW}. That goes by IID, and also by FID
   * if either table repeats an IID. Fills in the FIDs that only the other has.
   */
  int[] join(SampleIds other) throws BadInputException {
    boolean byFamily = !repeated.isEmpty() || !other.repeated.isEmpty();
    int[] rows = new int[size()];
    for (int row = 0; row < rows.length; row++) {
      String id = id(row);
      String family = family(row);
      rows[row] = other.rowOfKey(id);
      if (rows[row] == Table.NO_ROW) {
        continue;
      }
      String otherFamily = other.family(rows[row]);
      if (family != null && otherFamily != null) {
        rows[row] = byFamily ? other.rowInFamily(family, id) : rows[row];
      } else if (byFamily && (isRepeated(id) || other.isRepeated(id))) {
        throw (family == null ? file : other.file)
            .error(
                "it has no column FID, and several families have IID %s in %s. Add that column"
                    .formatted(Spelling.shown(id), (family == null ? other.file : file).name()));
      } else if (family == null) {
        setFamily(row, id, otherFamily);
      }
    }
    return rows;
  }

  int size() {
    return keys.size();
  }

  String id(int row) {
    String key = keys.get(row);
    if (!repeating.get(row)) {
      return key;
    }
    int family = familyOfRow[row];
    return key.substring(
        (family == OWN_FAMILY ? key.length() / 2 : families.get(family).length()) + 1);
  }

  /** FID_IID, with 0 where there is no FID. */
  String full(int row) {
    return Objects.requireNonNullElse(family(row), "0") + "_" + id(row);
  }

  /** For messages: the IID, or FID_IID if that takes both. */
  String shown(int row) {
    return Spelling.shown(
        repeated.get(row) || repeating.get(row) ? family(row) + "_" + id(row) : id(row));
  }

  /** Those whose id can't be a row name of pandas or R, which survive sorting and filtering. */
  IntStream rowsWithoutRowNumber() {
    return IntStream.range(0, size()).filter(row -> !isRowNumber(id(row)));
  }

  static boolean isRowNumber(String text) {
    return ROW_NUMBER.matcher(text).matches();
  }

  /** Whether it is the FID of a row with another IID. */
  boolean hasFamily(String family) {
    return families.find(family) != NumberedTexts.ABSENT;
  }

  IntStream rowsLabelledAsSummary() {
    boolean numbered = Spelling.hasDigit(id(size() / 2)) || Spelling.hasDigit(id(0));
    return IntStream.range(0, size()).filter(row -> Spelling.isSummary(id(row), numbered));
  }

  private int rowOfKey(String key) {
    int row = keys.find(key);
    return row == NumberedTexts.ABSENT ? Table.NO_ROW : row;
  }

  boolean hasIid(String id) {
    return rowOfKey(id) != Table.NO_ROW;
  }

  boolean isRepeated(String id) {
    return !repeated.isEmpty() && hasIid(id) && repeated.get(rowOfKey(id));
  }

  boolean areNumberedWithinFamilies() {
    return SampleName.areNumberedInFamilies(repeats, size());
  }

  /** Whether a known IID says too little by itself. */
  boolean needsFid(String id) {
    return isRepeated(id)
        || (areNumberedWithinFamilies() && id.chars().allMatch(Character::isDigit));
  }

  /** The row whose IID is this one as PLINK exports it when it has no FID. */
  int rowBehindFiller(String id) {
    int doubled = rowOfKey(id + "_" + id);
    // 1_1 may well be the first of family 1.
    return Lookalikes.isShortNumber(id) || doubled == Table.NO_ROW ? rowOfKey("0_" + id) : doubled;
  }

  /** A table may join a study of families with others, whose files have plates for FIDs. */
  boolean seemsOfAFamily(SampleName sample) {
    String family = sample.family();
    return isRepeated(sample.id()) || (family != null && !family.equals("0") && hasFamily(family));
  }

  /** For a known IID that no row has with this FID: whether neither FID is a mere filler. */
  boolean isOfOtherFamily(String family, String id) {
    String known = family(rowOfKey(id));
    // Family 3 may have a member 3.
    return areNumberedWithinFamilies()
        ? !family.equals("0") && known != null
        : !isFiller(family, id) && (isRepeated(id) || !isFiller(known, id));
  }

  /** Unlike {@link #rowInFamily}, it finds no row that has no FID. */
  int rowWithFid(String family, String id) {
    int row = rowInFamily(family, id);
    return row == Table.NO_ROW || family(row) == null ? Table.NO_ROW : row;
  }

  int rowInFamily(String family, String id) {
    int first = rowOfKey(id);
    return first == Table.NO_ROW || isInFamily(first, family) ? first : rowOfKey(key(family, id));
  }

  /**
   * The row of a listed sample. If its IID is unique, a FID that only fills the column fits any.
   */
  int rowOfListed(String family, String id) {
    int first = rowOfKey(id);
    boolean byIid =
        first != Table.NO_ROW
            && !isRepeated(id)
            && (!isOfOtherFamily(family, id)
                || (isFiller(family, id) && isFiller(family(first), id)));
    return byIid ? first : rowInFamily(family, id);
  }

  /** The row with this IID, or else with this FID_IID. Either part may hold underscores. */
  int rowOf(String id) throws BadInputException {
    if (isRepeated(id)) {
      throw file.error(
          "several families have the IID of the VCF sample %s. Name the VCF's samples FID_IID, or keep one row for each IID"
              .formatted(Spelling.shown(id)));
    }
    int found = rowOfKey(id);
    return found != Table.NO_ROW ? found : rowOfFull(id);
  }

  int rowOfFull(String id) throws BadInputException {
    int found = Table.NO_ROW;
    for (int at = id.indexOf('_'); at >= 0; at = id.indexOf('_', at + 1)) {
      int row = rowInFamily(id.substring(0, at), id.substring(at + 1));
      if (row != Table.NO_ROW) {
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

  /** Finds the row of one of some samples. */
  @FunctionalInterface
  interface Search {
    int rowOf(int sample) throws BadInputException;
  }

  /** Every reducer waits for this, and each look-up misses the cache, so all cores share it. */
  static int[] inParallel(int samples, Search search) throws BadInputException {
    int failed = Integer.MIN_VALUE;
    int[] rows = new int[samples];
    Arrays.parallelSetAll(
        rows,
        sample -> {
          try {
            return search.rowOf(sample);
          } catch (BadInputException _) {
            return failed;
          }
        });
    // The first fault is named, whichever thread met one first.
    for (int sample = 0; sample < samples; sample++) {
      rows[sample] = rows[sample] == failed ? search.rowOf(sample) : rows[sample];
    }
    return rows;
  }

  private boolean isInFamily(int row, String family) {
    String known = family(row);
    return known != null ? known.equals(family) : isFiller(family, id(row));
  }
}
