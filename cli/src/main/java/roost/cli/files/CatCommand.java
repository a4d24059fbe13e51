package roost.cli.files;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import roost.cli.files.Stdout.Body;
import roost.cli.options.Connection;
import roost.client.RoostClient;
import roost.client.RoostInputStream;
import roost.scan.results.InOrder;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/** {@code roost cat}. */
@Command(
    name = "cat",
    description = {
      "Write files to stdout, one after another. A job's output folder gives its parts."
    },
    footer = {"%nExample:", "  roost cat /results/tonight | head"})
public final class CatCommand implements Callable<Integer> {
  /** A small file takes a few round trips, which the next ones need not wait for. */
  private static final int FILES_AT_ONCE = 16;

  private static final int SMALL_FILE_BYTES = 1 << 20;

  @Mixin Connection connection = new Connection();

  @Parameters(
      arity = "1..*",
      paramLabel = "PATH",
      description = "Files, or folders of part-* files.")
  List<String> paths = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    try (RoostClient client = connection.open()) {
      return Stdout.bytes(out -> new Joiner(client).writePaths(paths, out));
    }
  }

  private record Joiner(RoostClient client) {
    private interface Opening<T> {
      Body<WritableByteChannel> open(T file) throws IOException;
    }

    void writePaths(List<String> paths, WritableByteChannel out) throws IOException {
      write(paths, this::open, out);
    }

    private <T> void write(List<T> files, Opening<T> opening, WritableByteChannel out)
        throws IOException {
      InOrder<Body<WritableByteChannel>> ahead =
          new InOrder<>(FILES_AT_ONCE, body -> body.writeTo(out));
      for (T file : files) {
        ahead.add(() -> opening.open(file));
      }
      ahead.drain();
    }

    private Body<WritableByteChannel> open(String path) throws IOException {
      try {
        return start(client.open(path));
      } catch (RoostException e) {
        if (e.code() != ErrorCode.INVALID || !client.stat(path).folder()) {
          throw e;
        }
        return out -> write(Parts.of(client, path), part -> start(part.open()), out);
      }
    }

    /** Reads a small file at once. */
    private static Body<WritableByteChannel> start(RoostInputStream in) throws IOException {
      ByteBuffer start =
          ByteBuffer.wrap(in.size() <= SMALL_FILE_BYTES ? in.readAllBytes() : new byte[0]);
      return out -> {
        try (in) {
          while (start.hasRemaining()) {
            out.write(start);
          }
          in.transferTo(out);
        }
      };
    }
  }
}
