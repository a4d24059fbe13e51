package roost.cohort;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import roost.formats.Bgzf;

/** A genotype file whose bytes are made on demand, on any thread. */
public final class CohortFile {
  private static final int CALLS_PER_SLICE = 1 << 19;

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
    return text.calls(piece.to() - piece.from());
  }

  /** About how many bytes it stores. */
  public long storedBytes() {
    return text.storedBytes(piece);
  }

  public byte[] bytes() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(512);
    try {
      writeTo(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  public void writeTo(OutputStream out) throws IOException {
    int lines = Math.max(1, CALLS_PER_SLICE / piece.batch().samples());
    Slices.write(
        Math.ceilDiv(piece.to() - piece.from(), lines),
        slice -> slice(piece.from() + slice * lines, lines),
        out);
  }

  private ByteBuffer slice(int from, int lines) {
    int to = Math.min(piece.to(), from + lines);
    boolean withDepth = piece.encoding() == Encoding.BGZIP_WITH_DEPTH;
    ByteBuffer plain = text.lines(from, to, from == piece.from(), withDepth);
    return piece.encoding() == Encoding.PLAIN
        ? plain
        : ByteBuffer.wrap(Bgzf.compress(plain, to == piece.to()));
  }
}
