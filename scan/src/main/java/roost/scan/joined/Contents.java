package roost.scan.joined;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import roost.api.Bytes;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;
import roost.scan.text.Names;

/** What a file's header must say of the variants that follow it. */
public final class Contents {
  final SequencedSet<String> contigs = new LinkedHashSet<>();

  /** By variant. */
  final BitSet provisional = new BitSet();

  /** The questions of {@link Meetings} that have an answer. */
  final BitSet settled = new BitSet();

  /** What {@link Likeness} has counted. */
  long[] leads = {};

  final CopiesOfX copiesOfX = new CopiesOfX();
  boolean hasEnds;
  private int variants;

  public int variants() {
    return variants;
  }

  void add(Site site) {
    contigs.add(site.contig());
    hasEnds |= site.hasEnd();
    provisional.set(variants++, site.provisional());
  }

  public ByteWriter write(ByteWriter out) {
    out.putVarint(variants).putSized(Bytes.of(provisional.toByteArray())).putVarint(contigs.size());
    contigs.forEach(contig -> out.putSized(Names.bytes(contig)));
    copiesOfX.write(out.putVarint(hasEnds ? 1 : 0));
    out.putVarint(leads.length);
    Arrays.stream(leads).forEach(out::putLong);
    return out.putSized(Bytes.of(settled.toByteArray()));
  }

  /** Adds the variants that come next. */
  public void addWritten(ByteReader in) {
    int before = variants;
    variants = Math.addExact(variants, in.getCount());
    bitsIn(in).stream().forEach(variant -> provisional.set(before + variant));
    for (int left = in.getCount(); left > 0; left--) {
      byte[] name = in.getSized(new Bytes()).copy();
      contigs.add(Names.raw(name, 0, name.length));
    }
    hasEnds |= in.getCount() > 0;
    copiesOfX.addWritten(in);
    int groups = in.getCount();
    leads = Arrays.copyOf(leads, Math.max(leads.length, groups));
    for (int group = 0; group < groups; group++) {
      leads[group] += in.getLong();
    }
    settled.or(bitsIn(in));
  }

  static BitSet bitsIn(ByteReader in) {
    return BitSet.valueOf(in.getSized(new Bytes()).copy());
  }
}
