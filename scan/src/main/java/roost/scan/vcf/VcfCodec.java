package roost.scan.vcf;

import java.io.IOException;
import java.io.UncheckedIOException;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Split;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/** One split's events as they are kept. Each set of samples is a list or a bitmap. */
final class VcfCodec implements Codec<VcfEvent> {
  private static final int START = 0;
  private static final int END = 1;
  private static final int CALLS = 2;
  private static final int DOSAGES = 3;

  /** In place of a list's length, plus one. */
  private static final int BITMAP_FOLLOWS = 0;

  private final Split split;
  private final HeaderCache headers;
  private final ByteWriter out = new ByteWriter();
  private final ByteReader in = new ByteReader();
  private final Variant decoded = new Variant();
  private double[] dosages = {};
  private int samples;

  VcfCodec(Split split, HeaderCache headers) {
    this.split = split;
    this.headers = headers;
  }

  @Override
  public Bytes encode(VcfEvent event) {
    out.clear();
    switch (event) {
      case Variant variant -> write(variant);
      case VcfEvent.Start start -> out.put(START).putSized(start.header().deflated());
      case VcfEvent.End end ->
          out.put(END)
              .putVarint(end.records())
              .putVarint(end.halfCalls())
              .putVarint(end.polyploidCalls());
    }
    return out.view();
  }

  @Override
  public VcfEvent decode(Bytes bytes) {
    int kind = in.open(bytes).get();
    return switch (kind) {
      case START -> readStart();
      case END -> new VcfEvent.End(in.getVarint(), in.getVarint(), in.getVarint());
      default -> readVariant(kind == DOSAGES);
    };
  }

  private VcfEvent readStart() {
    try {
      VcfHeader header = headers.getDeflated(in.getSized(new Bytes()));
      samples = header.samples();
      return new VcfEvent.Start(split, header);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void write(Variant variant) {
    Genotypes genotypes = variant.genotypes();
    double[] values = genotypes.dosages();
    out.put(values == null ? CALLS : DOSAGES)
        .putSized(variant.contig())
        .putVarint(variant.position());
    out.putSized(variant.id()).putSized(variant.ref()).putSized(variant.alt());
    write(genotypes.missing(), genotypes.words());
    write(genotypes.carriers(), genotypes.words());
    write(genotypes.homozygous(), genotypes.words());
    for (int word = 0; values != null && word < genotypes.words(); word++) {
      for (long bits = genotypes.carriers()[word]; bits != 0; bits &= bits - 1) {
        out.putDouble(values[word << 6 | Long.numberOfTrailingZeros(bits)]);
      }
    }
  }

  private Variant readVariant(boolean hasDosages) {
    in.getSized(decoded.contig());
    decoded.position = in.getVarint();
    in.getSized(decoded.id());
    in.getSized(decoded.ref());
    in.getSized(decoded.alt());
    Genotypes genotypes = decoded.genotypes();
    genotypes.reset(samples);
    read(genotypes.missing(), genotypes.words());
    read(genotypes.carriers(), genotypes.words());
    read(genotypes.homozygous(), genotypes.words());
    if (hasDosages) {
      readDosages(genotypes);
    }
    return decoded;
  }

  private void readDosages(Genotypes genotypes) {
    if (dosages.length < samples) {
      dosages = new double[samples];
    }
    for (int word = 0; word < genotypes.words(); word++) {
      for (long bits = genotypes.carriers()[word]; bits != 0; bits &= bits - 1) {
        dosages[word << 6 | Long.numberOfTrailingZeros(bits)] = in.getDouble();
      }
    }
    genotypes.setDosages(dosages);
  }

  private void write(long[] columns, int words) {
    int count = 0;
    for (int word = 0; word < words; word++) {
      count += Long.bitCount(columns[word]);
    }
    if (count >= Long.BYTES * words) {
      out.putVarint(BITMAP_FOLLOWS);
      for (int word = 0; word < words; word++) {
        out.putLong(columns[word]);
      }
      return;
    }
    out.putVarint(count + 1L);
    for (int word = 0, last = 0; word < words; word++) {
      for (long bits = columns[word]; bits != 0; bits &= bits - 1) {
        int column = word << 6 | Long.numberOfTrailingZeros(bits);
        out.putVarint(column - last);
        last = column;
      }
    }
  }

  private void read(long[] columns, int words) {
    int form = in.getCount();
    for (int word = 0; form == BITMAP_FOLLOWS && word < words; word++) {
      columns[word] = in.getLong();
    }
    for (int left = form - 1, column = 0; left > 0; left--) {
      column += in.getCount();
      columns[column >>> 6] |= 1L << column;
    }
  }
}
