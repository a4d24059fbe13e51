package roost.scan.fit;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.ToDoubleFunction;
import roost.scan.table.Covariates;

/** Makes a design.bin as format 5 had it, which measured each covariate from its first sample. */
public final class OldDesign {
  private OldDesign() {}

  public static void rewrite(Path file, ToDoubleFunction<Covariates.Name> ofFirstSample)
      throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    DataInputStream in = new DataInputStream(new ByteArrayInputStream(bytes.array()));
    in.readLong();
    Binary.readTexts(in);
    for (int step = 0, steps = in.readInt(); step < steps; step++) {
      double origin = ofFirstSample.applyAsDouble(new Covariates.Name(in.readUTF(), in.readUTF()));
      int at = bytes.limit() - in.available();
      double mean = in.readDouble() + in.readDouble();
      bytes.putDouble(at, origin).putDouble(at + Double.BYTES, mean - origin);
      in.skipNBytes((step + 1L) * Double.BYTES);
    }
    Files.write(file, bytes.array());
  }
}
