package roost.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.folders.SpaceLedger;

class DeadLoopTest {
  @Test
  void aStoreWhoseLoopDiesStopsItsNode(@TempDir Path root) throws Exception {
    try (TestCluster cluster = new TestCluster(root, "a1", "a2", "b1")) {
      BlockStore store = cluster.node("a1").store();
      store
          .ledger()
          .open(
              SpaceLedger.Kind.KEPT,
              _ -> {
                throw new LinkageError("on purpose");
              },
              _ -> false);

      assertThat(store.fenced().get(30, TimeUnit.SECONDS)).hasMessageContaining("on purpose");
    }
  }
}
