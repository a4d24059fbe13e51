package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.TestLog.by;
import static roost.meta.TestLog.move;
import static roost.meta.TestLog.purge;
import static roost.meta.TestLog.restore;
import static roost.meta.TestLog.toTrash;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.PurgeMarks;
import roost.meta.tables.Table;
import roost.wire.RoostException;

class PurgeMarksTest {
  private final TestLog log = TestLog.withBlock();

  PurgeMarksTest() throws IOException {
    log.countAll();
    log.put("/c/batch/a", "/c/batch/b");
  }

  @Test
  void aMarkFollowsItsFolderAndCoversWhatWasBelowIt() throws IOException {
    log.run(by("admin", purge("/c/batch")));
    log.run(move("/c", "/d"));

    assertThat(covered("/d/batch/a", "/d")).isTrue();
    assertThat(covered("/d/batch/a", "/d/batch")).isFalse();
    assertThat(covered("/d/other/a", "/d")).isFalse();
  }

  @Test
  void aFileOfARemovedFolderIsMarkedAlone() throws IOException {
    log.run(toTrash("/c/batch"));
    log.run(by("admin", purge("/c/batch/a")));

    assertThat(covered("/c/batch/a", "/c")).isTrue();
    assertThat(covered("/c/batch/b", "/c")).isFalse();
    log.run(restore(log.trash("/").getFirst(), "/c/batch"));
    assertThat(covered("/c/batch/a", "/c")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/c/batch/a", "/c"})
  void itGoesWithARemovalOfItsSuccessorOrWithItsFolder(String removed) throws IOException {
    log.run(by("admin", purge("/c/batch/a")));
    log.put("/c/batch/a");
    log.run(toTrash(removed));
    log.run(purge(log.trash("/").getFirst()));
    log.reap(100);

    assertThat(log.rows(Table.PURGE_MARKS)).isZero();
  }

  private boolean covered(String path, String top) throws RoostException {
    return new PurgeMarks(log.store).cover(FilePath.parse(path), FilePath.parse(top));
  }
}
