package roost.scan.vcf;

import java.io.IOException;
import roost.api.Codec;
import roost.api.ReusableFormat;
import roost.api.Split;
import roost.formats.LineChunks;

/** VCF files as one job's input. Thread-safe. */
public final class VcfFormat implements ReusableFormat<VcfEvent> {
  /** Raise it with any change to what a file decodes to, or to which files are refused. */
  private static final int VERSION = 4;

  private final boolean useDosages;
  private final HeaderCache headers = new HeaderCache();

  public VcfFormat(boolean useDosages) {
    this.useDosages = useDosages;
  }

  @Override
  public void read(Split split, Sink<VcfEvent> events) throws IOException {
    try (LineChunks chunks = LineChunks.borrow()) {
      new VcfReader(split, chunks, headers, useDosages, events).read();
    }
  }

  @Override
  public boolean accepts(String path) {
    return (path.endsWith(".vcf") || path.endsWith(".vcf.gz") || path.endsWith(".vcf.bgz"))
        && ReusableFormat.super.accepts(path);
  }

  @Override
  public String version() {
    return VERSION + (useDosages ? " DS" : " GT");
  }

  @Override
  public Codec<VcfEvent> codec(Split split) {
    return new VcfCodec(split, headers);
  }
}
