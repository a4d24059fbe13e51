package roost.scan.fit;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import roost.scan.table.Table;

/** The place of each column of each sample list. One without a place gets the one past the last. */
public final class PlacedLists {
  private final Places places;
  private final int[][] lists;
  private final BitSet used = new BitSet();

  /** Takes each column's row of the table. */
  public PlacedLists(Places places, Table table, List<int[]> rows) {
    this.places = places;
    int[] placeOfRow = new int[table.rows()];
    Arrays.fill(placeOfRow, places.size());
    for (int sample = 0; sample < places.samples(); sample++) {
      placeOfRow[places.rows()[sample]] = places.placeOf(sample);
    }
    lists = new int[rows.size()][];
    for (int list = 0; list < lists.length; list++) {
      lists[list] =
          Arrays.stream(rows.get(list))
              .map(row -> row == Table.NO_ROW ? places.size() : placeOfRow[row])
              .toArray();
      used.set(list, Arrays.stream(lists[list]).anyMatch(place -> place < places.size()));
    }
  }

  public Places places() {
    return places;
  }

  int[] of(int list) {
    return lists[list];
  }

  BitSet used() {
    return used;
  }

  boolean hasNobody(int list) {
    return !used.get(list);
  }

  int longest() {
    return Arrays.stream(lists).mapToInt(list -> list.length).max().orElse(0);
  }
}
