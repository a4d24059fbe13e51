package roost.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.consensus.View;
import roost.folders.Trees;

class RocksStoreTest {
  private static final byte[] KEY = {1};
  private static final byte[] VALUE = {2};

  @TempDir Path root;

  @Test
  void afterAnErrorOfTheDiskADatabaseOpensOnlyIfAllOfItCanBeRead() throws IOException {
    RocksStore.loadLibrary(root);
    Path state = root.resolve("state");
    try (RocksStore store = new RocksStore(state);
        View.Snapshot empty = store.snapshot()) {
      BufferedTransaction change = new BufferedTransaction(empty);
      change.put(KEY, VALUE);
      store.commit(change);
      store.flush();
      assertThatThrownBy(() -> store.writeTable(change, root.resolve("no/such/folder")))
          .hasMessageContaining("database failed");
    }
    for (Path file : Trees.list(state)) {
      if (file.toString().endsWith(".sst")) {
        byte[] table = Files.readAllBytes(file);
        table[0]++;
        Files.write(file, table);
      }
    }

    assertThatThrownBy(() -> new RocksStore(state).close())
        .hasMessageContaining("empty the node's folder");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CURRENT", "MANIFEST"})
  void aDatabaseThatLostAFileIsRefusedUntilTheFileIsBack(String name) throws IOException {
    RocksStore.loadLibrary(root);
    Path state = root.resolve("state");
    try (RocksStore store = new RocksStore(state);
        View.Snapshot empty = store.snapshot()) {
      BufferedTransaction change = new BufferedTransaction(empty);
      change.put(KEY, VALUE);
      store.commit(change);
      store.flush();
    }
    Path lost =
        Trees.list(state).stream()
            .filter(file -> file.getFileName().toString().startsWith(name))
            .findFirst()
            .orElseThrow();
    Path aside = Files.move(lost, root.resolve("aside"));

    for (int start = 0; start < 3; start++) {
      assertThatThrownBy(() -> new RocksStore(state).close()).hasMessageContaining("Cannot open");
    }

    Files.move(aside, lost);
    try (RocksStore store = new RocksStore(state);
        View.Snapshot found = store.snapshot()) {
      assertThat(found.get(KEY)).isEqualTo(VALUE);
    }
  }
}
