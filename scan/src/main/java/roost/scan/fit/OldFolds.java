package roost.scan.fit;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import roost.api.BadInputException;
import roost.scan.table.Table;

/**
 * Models of format 5 took a sample's fold from its IID, even if several families had that.
 * Relatives in one fold don't predict each other, so they stay uncorrected.
 */
final class OldFolds {
  /** Of the pairs within families. Chance puts a fifth in one fold. */
  private static final double MOST_TOGETHER = 0.25;

  /** So many pairs more, for each of the model's samples, inflate nothing. */
  private static final double HARMLESS = 0.02;

  private OldFolds() {}

  /**
   * @param rows the table's row for each of the model's samples, or {@link Table#NO_ROW}
   */
  static void refuseIfFamiliesShareThem(Table table, int[] rows, String path)
      throws BadInputException {
    MessageDigest sha = Places.sha256();
    Map<String, long[]> families = new HashMap<>();
    for (int row : rows) {
      if (row != Table.NO_ROW && !table.uniqueId(row).equals(table.iid(row))) {
        String full = table.fullId(row);
        String iid = table.iid(row);
        String family = full.substring(0, full.length() - iid.length());
        families.computeIfAbsent(family, _ -> new long[Ridge.FOLDS])[Places.foldOfId(iid, sha)]++;
      }
    }
    long pairs = 0;
    long together = 0;
    for (long[] byFold : families.values()) {
      pairs += pairsOf(Arrays.stream(byFold).sum());
      together += Arrays.stream(byFold).map(OldFolds::pairsOf).sum();
    }
    if (together > MOST_TOGETHER * pairs + HARMLESS * rows.length) {
      throw new BadInputException(
          "An earlier release fitted the model of %s. With IIDs that are numbered within families, it put relatives in one fold, so it doesn't correct for them. Run roost fit again."
              .formatted(path));
    }
  }

  private static long pairsOf(long people) {
    return people * (people - 1) / 2;
  }
}
