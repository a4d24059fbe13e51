package roost.scan;

import java.util.ArrayList;
import java.util.List;
import roost.scan.shuffle.SampleSet;
import roost.scan.table.Table;
import roost.scan.vcf.VcfHeader;

/**
 * A header's samples, matched with the table. Two are equal if they have the same samples, so what
 * a map emits doesn't depend on which of them the machine's cache has kept.
 *
 * @param strangers the ids that the table lacks
 */
record Batch(SampleSet set, List<String> strangers) {
  static Batch match(VcfHeader header, Table table) {
    List<String> ids = header.sampleIds();
    List<String> strangers = new ArrayList<>();
    int[] rows = new int[ids.size()];
    for (int column = 0; column < rows.length; column++) {
      rows[column] = table.rowOf(ids.get(column));
      if (rows[column] == Table.NO_ROW) {
        strangers.add(ids.get(column));
      }
    }
    return new Batch(new SampleSet(rows, table), strangers);
  }

  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof Batch batch
            && set.hasEncoding(batch.set.encoded())
            && strangers.equals(batch.strangers));
  }

  @Override
  public int hashCode() {
    return Long.hashCode(set.id()) + (strangers.isEmpty() ? 0 : strangers.getFirst().hashCode());
  }
}
