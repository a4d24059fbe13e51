package roost.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.consensus.storage.RocksStore;

class TrimmerTest {
  private static final String TABLES = "glob:**.sst";

  @Test
  void theStateIsFlushedLongBeforeTheLogIsTrimmed(@TempDir Path root) throws IOException {
    RocksStore.loadLibrary(root);
    Path state = root.resolve("state");
    try (Replica replica = new Replica(null, new RocksStore(state))) {
      long start = System.nanoTime();
      Trimmer trimmer = new Trimmer(replica, Limits.DEFAULT.trimBytes());
      replica.apply(TermIndex.valueOf(1, 1), ByteString.EMPTY);

      trimmer.flushIfDue(start);
      trimmer.awaitFlush();
      assertThat(state).isDirectoryNotContaining(TABLES);

      trimmer.flushIfDue(start + Duration.ofHours(1).toNanos());
      trimmer.awaitFlush();
      assertThat(state).isDirectoryContaining(TABLES);
      assertThat(trimmer.maybeRaiseFloor()).isFalse();
    }
  }
}
