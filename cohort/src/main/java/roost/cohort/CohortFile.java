package roost.cohort;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** A genotype file whose bytes are made on demand, on any thread. */
public final class CohortFile {
  private final String name;
  private final FilePlan.Piece piece;
  private final VcfText text;

  CohortFile(String name, FilePlan.Piece piece, VcfText text) {
    this.name = name;
    this.piece = piece;
    this.text = text;
  }

  /** Its path below the cohort's folder. */
  public String name() {
    return name;
  }

  /** A measure of its size. */
  public long calls() {
    return (long) (piece.to() - piece.from()) * piece.batch().samples();
  }

  public byte[] bytes() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(512);
    try {
      writeAndClose(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  void writeAndClose(OutputStream raw) throws IOException {
    try (raw;
        OutputStream out = piece.encoding() == Encoding.PLAIN ? raw : new BgzfOutput(raw)) {
      text.write(piece.from(), piece.to(), piece.encoding() == Encoding.BGZIP_WITH_DEPTH, out);
    }
  }
}
