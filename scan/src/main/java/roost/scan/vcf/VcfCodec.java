package roost.scan.vcf;

import java.io.IOException;
import java.io.UncheckedIOException;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Split;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/** One split's events as they are kept. */
final class VcfCodec implements Codec<VcfEvent> {
  private static final int START = 0;
  private static final int END = 1;
  private static final int CALLS = 2;
  private static final int DOSAGES = 3;

  private final Split split;
  private final HeaderCache headers;
  private final ByteWriter out = new ByteWriter();
  private final ByteReader in = new ByteReader();
  private final ColumnCoder columns = new ColumnCoder();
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
      case VcfEvent.Start start -> {
        samples = start.header().samples();
        out.put(START).putSized(start.header().deflated());
      }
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
    columns.write(genotypes.missing(), genotypes.missing(), samples, out);
    columns.writeCopies(genotypes, genotypes.carriers(), samples, out);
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
    columns.read(in, samples, genotypes.missing());
    columns.readCopies(in, samples, genotypes);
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
}
