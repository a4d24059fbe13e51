package roost.scan.shuffle;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import roost.api.Bytes;
import roost.scan.table.Table;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;
import roost.scan.text.Names;

/** The distinct samples that some files name. Counters can't give this, since files overlap. */
public final class Census {
  private final BitSet rows = new BitSet();
  private final Set<String> strangers = new HashSet<>();

  /**
   * Adds a header.
   *
   * @param strangerIds the file's samples that the table lacks
   */
  public void add(SampleSet set, Collection<String> strangerIds) {
    for (int column = 0; column < set.columns(); column++) {
      if (set.row(column) != Table.NO_ROW) {
        rows.set(set.row(column));
      }
    }
    strangers.addAll(strangerIds);
  }

  public Bytes encode() {
    ByteWriter out = new ByteWriter().putSized(Bytes.of(rows.toByteArray()));
    out.putVarint(strangers.size());
    strangers.stream().sorted().forEach(id -> out.putSized(Names.bytes(id)));
    return out.view();
  }

  public void addEncoded(Bytes encoded) {
    ByteReader in = new ByteReader().open(encoded);
    Bytes part = new Bytes();
    rows.or(BitSet.valueOf(in.getSized(part).copy()));
    for (int left = in.getCount(); left > 0; left--) {
      in.getSized(part);
      strangers.add(Names.raw(part.array(), part.offset(), part.offset() + part.length()));
    }
  }

  /** The table's rows that were seen. */
  public BitSet rows() {
    return rows;
  }

  public int strangers() {
    return strangers.size();
  }
}
