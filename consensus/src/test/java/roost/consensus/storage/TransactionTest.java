package roost.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.consensus.MemoryStore;
import roost.consensus.Transaction;
import roost.consensus.View;

/** The real store and the one in memory, against the same model. */
class TransactionTest {
  private static final byte[] FIRST = {1};
  private static final byte[] PAST = {-1, -1};

  @TempDir Path root;

  private RocksStore open() throws IOException {
    RocksStore.loadLibrary(root);
    return new RocksStore(root.resolve("state"));
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3})
  void bothStoresAgreeWithASortedMap(long seed) throws IOException {
    Random random = new Random(seed);
    MemoryStore memory = new MemoryStore();
    NavigableMap<Integer, Integer> committed = new TreeMap<>();
    try (RocksStore rocks = open()) {
      for (int round = 0; round < 100; round++) {
        NavigableMap<Integer, Integer> model = new TreeMap<>(committed);
        try (View.Snapshot before = rocks.snapshot();
            View.Snapshot memoryBefore = memory.snapshot()) {
          BufferedTransaction buffered = new BufferedTransaction(before);
          for (int step = 0; step < 30; step++) {
            change(random, List.of(buffered, memory), model, committed);
            check(random, List.of(buffered, memory), model);
          }
          rocks.commit(buffered);
          memory.commit();
          check(random, List.of(before, memoryBefore), committed);
        }
        committed = model;
      }
    }
  }

  @Test
  void soDoesATransactionThatSpills() throws IOException {
    Random random = new Random(4);
    NavigableMap<Integer, Integer> committed = new TreeMap<>();
    for (int round = 0; round < 6; round++) {
      NavigableMap<Integer, Integer> model = new TreeMap<>(committed);
      try (RocksStore rocks = open();
          var spilling = new SpillingTransaction(rocks, 1000, () -> {})) {
        for (int step = 0; step < 50; step++) {
          change(random, List.of(spilling), model, committed);
          check(random, List.of(spilling), model);
        }
        try (View.Snapshot before = rocks.snapshot()) {
          spilling.commit();
          assertThat(scan(before, FIRST, PAST)).isEqualTo(List.copyOf(committed.entrySet()));
        }
        rocks.checkpoint(root.resolve("copy" + round));
      }
      assertThat(root.resolve("state/spill")).doesNotExist();
      committed = model;
    }
  }

  @Test
  void aCursorSeesTheChangesAheadOfItThroughSpills() throws IOException {
    try (RocksStore rocks = open();
        var spilling = new SpillingTransaction(rocks, 300, () -> {});
        View.Cursor cursor = spilling.scan(FIRST, PAST)) {
      for (int key = 1; key <= 10; key++) {
        spilling.put(bytes(key), bytes(key));
        assertThat(cursor.next()).isTrue();
        assertThat(cursor.key()).isEqualTo(bytes(key));
      }
      assertThat(root.resolve("state/spill")).exists();
    }
  }

  private static void change(
      Random random,
      List<Transaction> transactions,
      Map<Integer, Integer> model,
      Map<Integer, Integer> committed) {
    int key = key(random);
    int choice = random.nextInt(40);
    if (choice == 0) {
      transactions.forEach(Transaction::rollBack);
      model.clear();
      model.putAll(committed);
    } else if (choice < 18) {
      transactions.forEach(transaction -> transaction.delete(bytes(key)));
      model.remove(key);
    } else {
      transactions.forEach(transaction -> transaction.put(bytes(key), bytes(choice)));
      model.put(key, choice);
    }
  }

  private static void check(Random random, List<View> views, NavigableMap<Integer, Integer> model) {
    int from = key(random);
    int until = key(random);
    for (View view : views) {
      assertThat(view.get(bytes(from)))
          .isEqualTo(model.containsKey(from) ? bytes(model.get(from)) : null);
      assertThat(scan(view, bytes(from), bytes(until)))
          .isEqualTo(List.copyOf(model.subMap(from, Math.max(from, until)).entrySet()));
    }
  }

  /** Around 128, where signed and unsigned order differ. */
  private static int key(Random random) {
    return random.nextInt(110, 146);
  }

  private static byte[] bytes(int value) {
    return new byte[] {(byte) value};
  }

  private static List<Map.Entry<Integer, Integer>> scan(View view, byte[] from, byte[] until) {
    List<Map.Entry<Integer, Integer>> entries = new ArrayList<>();
    try (View.Cursor cursor = view.scan(from, until)) {
      while (cursor.next()) {
        entries.add(Map.entry(cursor.key()[0] & 0xff, cursor.value()[0] & 0xff));
      }
    }
    return entries;
  }

  @Test
  void keysCanBeDeletedUnderACursor() throws IOException {
    try (RocksStore rocks = open();
        View.Snapshot empty = rocks.snapshot()) {
      BufferedTransaction stored = new BufferedTransaction(empty);
      BufferedTransaction changing = new BufferedTransaction(stored);
      for (int key = 1; key <= 10; key++) {
        (key % 3 == 0 ? changing : stored).put(bytes(key), bytes(key));
      }
      int seen = 0;
      try (View.Cursor cursor = changing.scan(FIRST, PAST)) {
        for (; cursor.next(); seen++) {
          changing.delete(cursor.key());
        }
      }
      assertThat(seen).isEqualTo(10);
      assertThat(scan(changing, FIRST, PAST)).isEmpty();
    }
  }

  @Test
  void aClosedSnapshotThrowsRatherThanCrashes() throws IOException {
    try (RocksStore rocks = open()) {
      View.Snapshot snapshot = rocks.snapshot();
      View.Cursor cursor = snapshot.scan(FIRST, PAST);
      cursor.close();
      snapshot.close();
      snapshot.close();
      assertThat(cursor.next()).isFalse();
      assertThatThrownBy(cursor::key).isInstanceOf(IllegalStateException.class);
      assertThatThrownBy(() -> snapshot.get(FIRST)).isInstanceOf(IllegalStateException.class);
    }
  }
}
