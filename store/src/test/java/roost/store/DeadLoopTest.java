package roost.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeadLoopTest {
  @Test
  void aStoreWhoseLoopDiesStopsItsNode(@TempDir Path root) throws Exception {
    try (TestCluster cluster = new TestCluster(root, "a1", "a2", "b1")) {
      BlockStore store = cluster.node("a1").store();
      store.countAsFree(
          () -> {
            throw new LinkageError("on purpose");
          });

      assertThat(store.fenced().get(30, TimeUnit.SECONDS)).hasMessageContaining("on purpose");
    }
  }
}
