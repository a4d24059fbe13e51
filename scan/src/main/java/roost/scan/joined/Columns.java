package roost.scan.joined;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import roost.api.BadInputException;
import roost.scan.ploidy.CohortSexes;
import roost.scan.rows.Slots;
import roost.scan.table.Table;

/** The samples that are written, in their order. Immutable. */
public final class Columns {
  final People people;
  final Meetings meetings;
  final Likeness likeness;
  final Slots slots;

  /** By column. */
  final int[] rows;

  final int[] slotOfColumn;

  // By row.
  private final BitSet chosen;
  private final BitSet men = new BitSet();
  private final BitSet women = new BitSet();

  /**
   * @param lists the table's row for each column of each list, or none if it is left out
   */
  public Columns(People people, Table table, List<int[]> lists, CohortSexes sexes) {
    this.people = people;
    chosen = table.chosen();
    likeness = new Likeness(people, chosen, table.removed());
    meetings = new Meetings(people, chosen);
    slots = new Slots(table, lists);
    int[] rowOfSlot = slots.rows();
    int[] slotOfRow = new int[table.rows()];
    IntStream.range(0, rowOfSlot.length).forEach(slot -> slotOfRow[rowOfSlot[slot]] = slot);
    rows = Arrays.stream(rowOfSlot).sorted().toArray();
    slotOfColumn = Arrays.stream(rows).map(row -> slotOfRow[row]).toArray();
    for (int list = 0; sexes.areKnown() && list < lists.size(); list++) {
      mark(sexes.of(list).men(), lists.get(list), men);
      mark(sexes.of(list).women(), lists.get(list), women);
    }
  }

  private static void mark(long[] columns, int[] rows, BitSet into) {
    BitSet.valueOf(columns).stream()
        .map(column -> rows[column])
        .filter(row -> row != Table.NO_ROW)
        .forEach(into::set);
  }

  public void refuseUnclearPeople(Contents counted) throws BadInputException {
    people.refuseUnsure(chosen);
    meetings.refuseUnsettled(counted.settled);
    likeness.refuseUnlessOthers(counted.leads);
  }

  public int count() {
    return rows.length;
  }

  /** As a .psam has it. Where no file gives it, PLINK must still take haploid calls as such. */
  String sex(int column, CopiesOfX copies) {
    int row = rows[column];
    if (!men.get(row) && !women.get(row) && copies.isAlwaysHaploid(slotOfColumn[column])) {
      return "1";
    }
    return men.get(row) == women.get(row) ? "NA" : men.get(row) ? "1" : "2";
  }
}
