package roost.scan.table;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import roost.api.BadInputException;
import roost.scan.text.SampleName;

/** Matches the samples of a file of predictions with the table's rows. */
public final class PredictedSamples {
  private static final Pattern WHITE_SPACE = Pattern.compile("[\\s\\x00]");

  private PredictedSamples() {}

  /** A sample's name in a header of predictions. A model's own list has it unchanged. */
  public static String asWord(String name) {
    return WHITE_SPACE.matcher(name).replaceAll("_");
  }

  /**
   * @param areFull whether each is known to be a FID_IID, though it may also be another's IID
   */
  static int[] rows(SampleIds ids, List<String> names, boolean areFull, String path)
      throws BadInputException {
    boolean mostAreIids =
        !areFull
            && 2 * names.stream().filter(ids::hasIid).count() > Math.min(names.size(), ids.size());
    int[] rows =
        SampleIds.inParallel(
            names.size(),
            i -> {
              int row = mostAreIids ? Table.NO_ROW : ids.rowOfFull(names.get(i));
              return row == Table.NO_ROW && !areFull ? ids.rowOf(names.get(i)) : row;
            });
    BitSet taken = new BitSet();
    for (int i = 0; i < rows.length; i++) {
      if (rows[i] != Table.NO_ROW) {
        if (taken.get(rows[i])) {
          throw new BadInputException(
              "%s: it has sample %s twice. Remove one.".formatted(path, ids.shown(rows[i])));
        }
        taken.set(rows[i]);
      }
    }
    if (taken.cardinality() < rows.length) {
      matchOtherSpellings(ids, names, rows, taken);
    }
    return rows;
  }

  /** Gives out only rows that no name has exactly. */
  private static void matchOtherSpellings(
      SampleIds ids, List<String> names, int[] rows, BitSet taken) {
    Map<String, Integer> byWord = new HashMap<>();
    for (int row = taken.nextClearBit(0); row < ids.size(); row = taken.nextClearBit(row + 1)) {
      byWord.merge(asWord(ids.full(row)), row, (_, _) -> Table.NO_ROW);
    }
    Map<Integer, Integer> claims = new HashMap<>();
    for (int i = 0; i < rows.length; i++) {
      if (rows[i] == Table.NO_ROW) {
        int row = byWord.getOrDefault(names.get(i), rowDespiteAFiller(ids, names.get(i)));
        if (row != Table.NO_ROW && !taken.get(row)) {
          claims.merge(row, i, (_, _) -> -1);
        }
      }
    }
    claims.values().removeIf(name -> name < 0);
    claims.forEach((row, name) -> rows[name] = row);
  }

  /** A name that starts with a filler has no other reading, whatever underscores its IID has. */
  private static int rowDespiteAFiller(SampleIds ids, String name) {
    String iid = SampleName.withoutFiller(name);
    if (!iid.equals(name)) {
      return ids.rowOfListed(name.substring(0, name.length() - iid.length() - 1), iid);
    }
    int row = Table.NO_ROW;
    for (int at = name.indexOf('_');
        at >= 0 && row == Table.NO_ROW;
        at = name.indexOf('_', at + 1)) {
      row = ids.rowOfListed(name.substring(0, at), name.substring(at + 1));
    }
    return row;
  }
}
