package roost.scan;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.scan.shuffle.SampleSet;
import roost.scan.stats.SampleSums;
import roost.scan.table.Table;

/** The sample sets that a reducer has been told of: their totals, and which of them overlap. */
final class KnownSets {
  /** One set. */
  static final class Entry {
    private final SampleSet set;
    private final SampleSums[] totals;
    private final int[] usableRows;
    private boolean overlapsAnother;
    private long lastCheck;

    private Entry(SampleSet set, Table table) {
      this.set = set;
      usableRows = set.usableRows();
      totals = new SampleSums[table.phenotypes().size()];
      for (int phenotype = 0; phenotype < totals.length; phenotype++) {
        int[] rows = set.usableRows(phenotype);
        totals[phenotype] = new SampleSums(table.model(phenotype));
        totals[phenotype].addRows(rows, rows.length);
        totals[phenotype].trim();
      }
    }

    SampleSet set() {
      return set;
    }

    SampleSums totals(int phenotype) {
      return totals[phenotype];
    }

    /** How many of its samples some phenotype can use. */
    int usableSamples() {
      return usableRows.length;
    }
  }

  /** A usable row that is in two of a list's sets, with their places in the list. */
  record Overlap(int row, int first, int second) {}

  private final Table table;
  private final Map<Long, Entry> byId = new HashMap<>();
  private final @Nullable Entry[] firstHolders;
  private Entry[] lastDisjoint = {};
  private long checks;

  KnownSets(Table table) {
    this.table = table;
    firstHolders = new Entry[table.rows()];
  }

  void add(Bytes encoded) {
    Entry known = byId.get(SampleSet.idOf(encoded));
    if (known != null) {
      if (!known.set.hasEncoding(encoded)) {
        throw new IllegalStateException(
            "Two sets of samples have the same 64-bit id. Swap two rows of the table, and scan again.");
      }
      return;
    }
    SampleSet set = SampleSet.decode(encoded, table);
    Entry entry = new Entry(set, table);
    byId.put(set.id(), entry);
    for (int row : entry.usableRows) {
      Entry holder = firstHolders[row];
      if (holder == null) {
        firstHolders[row] = entry;
      } else {
        holder.overlapsAnother = true;
        entry.overlapsAnother = true;
      }
    }
  }

  Entry get(long id) {
    Entry entry = byId.get(id);
    if (entry == null) {
      throw new IllegalStateException("a variant refers to a set of samples that no map sent");
    }
    return entry;
  }

  /** Looks at single samples only if the list is new, and has sets that might share some. */
  @Nullable Overlap findOverlap(Entry[] entries, int count) {
    checks++;
    int suspects = 0;
    for (int i = 0; i < count; i++) {
      Entry entry = entries[i];
      suspects += entry.lastCheck == checks && entry.usableSamples() > 0 ? 2 : 0;
      suspects += entry.overlapsAnother ? 1 : 0;
      entry.lastCheck = checks;
    }
    if (suspects < 2 || Arrays.equals(entries, 0, count, lastDisjoint, 0, lastDisjoint.length)) {
      return null;
    }
    long[] seen = new long[(table.rows() + 63) >>> 6];
    for (int i = 0; i < count; i++) {
      for (int row : entries[i].usableRows) {
        if ((seen[row >>> 6] >>> row & 1) != 0) {
          return new Overlap(row, firstWith(row, entries), i);
        }
        seen[row >>> 6] |= 1L << row;
      }
    }
    lastDisjoint = Arrays.copyOf(entries, count);
    return null;
  }

  private static int firstWith(int row, Entry[] entries) {
    int i = 0;
    while (Arrays.stream(entries[i].usableRows).noneMatch(other -> other == row)) {
      i++;
    }
    return i;
  }
}
