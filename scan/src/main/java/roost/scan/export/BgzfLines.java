package roost.scan.export;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import roost.formats.Bgzf;

/** Converts and compresses lines on several cores, and writes them in order. */
final class BgzfLines {
  private static final int BATCH_BYTES = 1 << 20;
  private static final int BATCHES_AT_ONCE = 16;

  private final OutputStream out;
  private final Function<String, @Nullable String> convert;
  private final Deque<CompletableFuture<byte[]>> packing = new ArrayDeque<>();
  private List<String> batch = new ArrayList<>();
  private int batchBytes;
  private long added;

  /** {@code convert} runs on any thread, and gives null to leave a line out. */
  BgzfLines(OutputStream out, String header, Function<String, @Nullable String> convert)
      throws IOException {
    this.out = out;
    this.convert = convert;
    out.write(compress(header + "\n", false));
  }

  void add(String line) throws IOException {
    added++;
    batch.add(line);
    batchBytes += line.length() + 1;
    if (batchBytes >= BATCH_BYTES) {
      submit(false);
    }
  }

  /** Ends the file, and returns the number of lines that were added. */
  long finish() throws IOException {
    submit(true);
    return added;
  }

  private void submit(boolean last) throws IOException {
    List<String> lines = batch;
    batch = new ArrayList<>();
    batchBytes = 0;
    packing.addLast(CompletableFuture.supplyAsync(() -> pack(lines, last)));
    while (packing.size() > (last ? 0 : BATCHES_AT_ONCE)) {
      try {
        out.write(packing.removeFirst().join());
      } catch (CompletionException e) {
        throw e.getCause() instanceof RuntimeException cause ? cause : e;
      }
    }
  }

  private byte[] pack(List<String> lines, boolean last) {
    StringBuilder text = new StringBuilder();
    for (String line : lines) {
      String converted = convert.apply(line);
      if (converted != null) {
        text.append(converted).append('\n');
      }
    }
    return compress(text.toString(), last);
  }

  private static byte[] compress(String text, boolean last) {
    return Bgzf.compress(ByteBuffer.wrap(text.getBytes(ISO_8859_1)), last);
  }
}
