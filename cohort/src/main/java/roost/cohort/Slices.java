package roost.cohort;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Makes the slices of one file on all cores, and writes them in order. */
final class Slices {
  private static final int AT_ONCE = Math.min(16, 2 * Runtime.getRuntime().availableProcessors());

  private Slices() {}

  static void write(int slices, IntFunction<ByteBuffer> make, OutputStream out) throws IOException {
    for (int first = 0; first < slices; first += AT_ONCE) {
      IntStream next = IntStream.range(first, Math.min(slices, first + AT_ONCE));
      for (ByteBuffer slice : next.parallel().mapToObj(make).toList()) {
        out.write(slice.array(), slice.arrayOffset(), slice.limit());
      }
    }
  }
}
