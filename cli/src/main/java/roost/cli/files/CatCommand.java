package roost.cli.files;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import roost.cli.Connection;
import roost.client.RoostClient;
import roost.client.RoostInputStream;
import roost.client.cluster.Pause;

/** {@code roost cat}. */
@Command(
    name = "cat",
    description = {"Write files to stdout, one after another."},
    footer = {"%nExample:", "  roost cat /results/tonight/part-00000 | head"})
public final class CatCommand implements Callable<Integer> {
  /** A small file takes a few round trips, which the next ones need not wait for. */
  private static final int FILES_AT_ONCE = 16;

  private static final int SMALL_FILE_BYTES = 1 << 20;

  @Mixin Connection connection = new Connection();

  @Parameters(arity = "1..*", paramLabel = "PATH", description = "The files.")
  List<String> paths = new ArrayList<>();

  /** A file's content if it is small, and a stream of whatever is left. */
  private record Opened(ByteBuffer start, RoostInputStream rest) {}

  @Override
  public Integer call() throws IOException {
    ExecutorService openers = Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    try (RoostClient client = connection.open()) {
      return Stdout.bytes(
          out -> {
            Deque<Future<Opened>> ahead = new ArrayDeque<>();
            for (String path : paths) {
              ahead.addLast(openers.submit(() -> open(client, path)));
              if (ahead.size() == FILES_AT_ONCE) {
                write(ahead.removeFirst(), out);
              }
            }
            for (Future<Opened> file : ahead) {
              write(file, out);
            }
          });
    } finally {
      openers.shutdownNow();
    }
  }

  private static Opened open(RoostClient client, String path) throws IOException {
    RoostInputStream in = client.open(path);
    return new Opened(
        ByteBuffer.wrap(in.size() <= SMALL_FILE_BYTES ? in.readAllBytes() : new byte[0]), in);
  }

  private static void write(Future<Opened> opening, WritableByteChannel out) throws IOException {
    Opened file = Pause.until(opening);
    try (RoostInputStream rest = file.rest()) {
      while (file.start().hasRemaining()) {
        out.write(file.start());
      }
      rest.transferTo(out);
    }
  }
}
