package roost.cli.training;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import roost.client.ClientConfig;
import roost.client.MemoryFile;
import roost.client.Progress;
import roost.client.RoostClient;

/** Closes, reads and a load of small files, whose code a node would take minutes to find hot. */
final class SmallFilesRehearsal {
  private static final int CLIENTS = 32;
  private static final int CLOSES_OF_EACH = 200;
  private static final int LOADED_FILES = 60_000;

  private SmallFilesRehearsal() {}

  static void run(Path clientFile) throws IOException, InterruptedException {
    ClientConfig config = ClientConfig.load(clientFile);
    List<Callable<Long>> clients =
        IntStream.range(0, CLIENTS)
            .<Callable<Long>>mapToObj(number -> () -> closeAndRead(config, "/closes/" + number))
            .toList();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<Long> client : threads.invokeAll(clients)) {
        var _ = client.get();
      }
    } catch (ExecutionException e) {
      throw new IOException("A small file failed", e);
    }
    try (RoostClient client = RoostClient.connect(config, null)) {
      client.put(
          IntStream.range(0, LOADED_FILES)
              .mapToObj(i -> new MemoryFile(i / 1000 + "/" + i, ByteBuffer.allocate(100)))
              .iterator(),
          "/tiny",
          new Progress());
    }
  }

  private static long closeAndRead(ClientConfig config, String folder) throws IOException {
    long bytesRead = 0;
    try (RoostClient client = RoostClient.connect(config, null)) {
      for (int i = 0; i < CLOSES_OF_EACH; i++) {
        try (OutputStream out = client.create(folder + "/" + i)) {
          out.write(new byte[4096]);
        }
        try (InputStream in = client.open(folder + "/" + i)) {
          bytesRead += in.readAllBytes().length;
        }
      }
    }
    return bytesRead;
  }
}
