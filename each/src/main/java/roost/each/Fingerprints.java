package roost.each;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/** Short texts that change when a file does. Their {@code step} runs between reads. */
final class Fingerprints {
  /** Every runner of a job reads this much of a program at most, often from one share. */
  private static final long MOST_PROGRAM_BYTES = 32 << 20;

  private static final long BYTES_OF_AN_END = 1 << 20;
  private static final int BYTES_OF_A_READ = 1 << 16;

  private Fingerprints() {}

  static String ofWhole(String name, Path file, Runnable step) throws IOException {
    return ofRange(name, file, 0, Long.MAX_VALUE, step);
  }

  /**
   * A large one goes by its time, its size and its ends. That is where an image has its id, a
   * binary its build id, and an archive the checksums of its members.
   */
  static String ofProgram(Path file, Runnable step) throws IOException {
    long size = Files.size(file);
    if (size <= MOST_PROGRAM_BYTES) {
      return ofWhole(file.toString(), file, step);
    }
    String name = List.of(file, size, Files.getLastModifiedTime(file)).toString();
    return ofRange(name, file, 0, BYTES_OF_AN_END, step)
        + ofRange(name, file, size - BYTES_OF_AN_END, BYTES_OF_AN_END, step);
  }

  private static String ofRange(String name, Path file, long from, long most, Runnable step)
      throws IOException {
    // Two checksums with different polynomials, since both run in hardware.
    CRC32 first = new CRC32();
    CRC32C second = new CRC32C();
    byte[] bytes = new byte[BYTES_OF_A_READ];
    long size = 0;
    try (InputStream in = Files.newInputStream(file)) {
      in.skipNBytes(from);
      for (int count = bytes.length; count == bytes.length && size < most; size += count) {
        count = in.readNBytes(bytes, 0, bytes.length);
        first.update(bytes, 0, count);
        second.update(bytes, 0, count);
        step.run();
      }
    }
    return List.of(name, size, first.getValue(), second.getValue()).toString();
  }
}
