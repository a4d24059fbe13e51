package roost.cli.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.StreamHandler;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class LogOptionsTest {
  @TempDir Path scratch;

  @Test
  void fiveFilesOfTenMibKeepTheLatestLinesAcrossRestarts() throws IOException {
    Path dir = scratch.resolve("100%h");
    String long1Mib = "x".repeat(1 << 20);
    log(dir, Stream.generate(() -> long1Mib).limit(65));
    log(dir, Stream.of("the latest"));

    try (Stream<Path> files = Files.list(dir)) {
      assertThat(files).hasSize(5).allMatch(file -> file.toFile().length() < 11 << 20);
    }
    assertThat(Files.readAllLines(dir.resolve("w1.0.log")))
        .hasSize(6)
        .last()
        .asString()
        .endsWith("the latest");
  }

  @Test
  void aUsersTextCannotPassForARecordOrActOnATerminal() throws IOException {
    log(scratch, Stream.of("/in/a\n2027-01-01T00:00:00Z SEVERE \033[2J {0}"));

    assertThat(Files.readAllLines(scratch.resolve("w1.0.log")).getLast())
        .isEqualTo("\t2027-01-01T00:00:00Z SEVERE \\x1b[2J {0}");
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aLogThatHangsHoldsUpNobodyAndSaysWhatItDropped() throws Exception {
    CompletableFuture<Boolean> diskMoves = new CompletableFuture<>();
    BlockingQueue<String> written = new LinkedBlockingQueue<>();
    LogOptions options =
        new LogOptions() {
          @Override
          Handler destination(String node) {
            return new StreamHandler() {
              @Override
              public void publish(LogRecord record) {
                diskMoves.join();
                written.add(record.getMessage());
              }
            };
          }
        };
    Handler handler = options.handler("w1");
    String large = "x".repeat(BackgroundHandler.MOST_WAITING_CHARS / 2);

    for (int i = 0; i < 10; i++) {
      handler.publish(new LogRecord(Level.SEVERE, large));
    }
    handler.close();

    diskMoves.complete(true);
    assertThat(written.take()).hasSameSizeAs(large);
    assertThat(written.take()).matches("7 records were dropped.*");
  }

  private static void log(Path dir, Stream<String> messages) throws IOException {
    LogOptions options = new LogOptions();
    options.dir = dir;
    Handler handler = options.handler("w1");
    messages.forEach(message -> handler.publish(new LogRecord(Level.INFO, message)));
    handler.close();
  }
}
