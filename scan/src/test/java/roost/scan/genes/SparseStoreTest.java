package roost.scan.genes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SparseStoreTest {
  @Test
  void anEntryThatTheDiskDamagedIsNotGivenBack(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("columns");
    int[] units = new Random(1).ints(1000, 1, 100).toArray();
    Sparse kept = new SparseStore(file, 0).keep(Sparse.of(units));
    kept.addTo(new int[units.length]);
    try (RandomAccessFile bytes = new RandomAccessFile(file.toFile(), "rw")) {
      bytes.seek(1501);
      int sound = bytes.read();
      bytes.seek(1501);
      bytes.write(sound ^ 1);
    }
    assertThatThrownBy(() -> kept.addTo(new int[units.length]))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("disk damaged");
  }

  @Test
  void columnsBeyondItsRoomKeepTheirEntriesInAFile(@TempDir Path folder) throws IOException {
    Random random = new Random(1);
    SparseStore store = new SparseStore(folder.resolve("columns"), 10_000);
    for (int set = 0; set < 2; set++) {
      List<int[]> columns =
          Stream.generate(() -> random.ints(1000, 0, 60_001).toArray()).limit(20).toList();
      List<Sparse> kept = new ArrayList<>();
      for (int[] units : columns) {
        kept.add(store.keep(Sparse.of(units)));
      }
      assertThat(store.usesFile()).isTrue();
      for (int j = 0; j < columns.size(); j++) {
        int[] found = new int[1000];
        kept.get(j).addTo(found);
        assertThat(found).isEqualTo(columns.get(j));
      }
      store.clear();
      assertThat(folder).isEmptyDirectory();
    }
  }
}
