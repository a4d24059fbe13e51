package roost.runner.imports;

import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import roost.api.Bytes;
import roost.api.InputFormat;
import roost.api.Split;

/** What the copying leaves for the removals: findings, each after its length. */
record FindingFiles() implements InputFormat<Finding> {
  static void write(Finding finding, OutputStream out) throws IOException {
    Bytes encoded = Finding.CODEC.encode(finding);
    out.write(ByteBuffer.allocate(Integer.BYTES).putInt(encoded.length()).array());
    encoded.writeTo(out);
  }

  @Override
  public void read(Split file, Sink<Finding> findings) throws IOException {
    for (long at = 0; at < file.fileSize(); ) {
      int length = ByteBuffer.wrap(bytesOf(file, at, Integer.BYTES)).getInt();
      findings.accept(Finding.CODEC.decode(Bytes.of(bytesOf(file, at + Integer.BYTES, length))));
      at += Integer.BYTES + length;
    }
  }

  private static byte[] bytesOf(Split file, long position, int length) throws IOException {
    byte[] bytes = new byte[length];
    if (file.read(position, bytes, 0, length) != length) {
      throw new EOFException(file.path() + " ends within a finding");
    }
    return bytes;
  }

  @Override
  public boolean splittable() {
    return false;
  }
}
