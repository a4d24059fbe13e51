package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.meta.TestLog.by;
import static roost.meta.TestLog.move;
import static roost.meta.TestLog.purge;
import static roost.meta.TestLog.restore;
import static roost.meta.TestLog.toTrash;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.PurgeMarks;
import roost.meta.tables.Table;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;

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

  @Test
  void aMarkOutlastsTheRemovalOfItsFolder() throws IOException {
    log.run(by("admin", purge("/c/batch/a")));
    log.run(toTrash("/c/batch"));

    assertThat(covered("/c/batch/a", "/c")).isTrue();
  }

  @Test
  void aMarkAlsoStaysAtThePathThatItsFolderHasLeft() throws IOException {
    log.run(by("admin", purge("/c/batch/a")));
    log.run(move("/c", "/d"));

    assertThat(covered("/c/batch/a", "/c")).isTrue();
    assertThat(covered("/d/batch/a", "/d")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/c/batch/a", "/d/batch/a"})
  void aRemovedFileIsMarkedWhereItWasAndWhereItsFolderIs(String named) throws IOException {
    log.run(toTrash("/c/batch/a"));
    log.run(move("/c", "/d"));
    log.run(by("admin", purge(named)));

    assertThat(covered("/c/batch/a", "/c")).isTrue();
    assertThat(covered("/d/batch/a", "/d")).isTrue();
  }

  @Test
  void aFileOfAnotherSizeInANewFolderIsNew() throws IOException {
    log.run(by("admin", purge("/c/batch/a")));
    log.run(move("/c/batch", "/c/done"));

    assertThat(covered("/c/batch/a", 101, "/c")).isFalse();
    assertThat(covered("/c/done/a", 101, "/c")).isTrue();
  }

  @Test
  void aRestoredFolderBringsItsMarks() throws IOException {
    log.run(toTrash("/c"));
    log.run(by("admin", purge("/c/batch/a")));
    log.run(restore(log.trash("/").getFirst(), "/d"));

    assertThat(covered("/d/batch/a", "/d")).isTrue();
  }

  @Test
  void aPurgedFolderMayBeLoadedAgainWithAllThatItsTrashHeld() throws IOException {
    log.run(toTrash("/c/batch/a"));
    log.run(by("admin", purge("/c")));

    assertThat(covered("/c/batch/a", "/c")).isFalse();
  }

  @Test
  void aPurgedFolderThatIsMadeAgainTakesOnlyNewerFilesFromAnImport() throws IOException {
    log.run(by("admin", purge("/c/batch")));
    NamedFile.Builder newer = log.file("/c/batch/new", 100).toBuilder();
    newer.getDataBuilder().setSourceModifiedNanos((log.timeMillis + 60_000) * 1_000_000);
    assertThatThrownBy(() -> load(newer.build(), false)).hasMessageContaining("purged meanwhile");
    log.put("/c/batch/note");

    assertThat(covered("/c/batch/a", "/c")).isTrue();
    load(newer.build(), false);
    assertThatThrownBy(() -> load(log.file("/c/batch/a", 100), false))
        .hasMessageContaining("purged meanwhile");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/c/batch/a", "/c/batch"})
  void aMarkEndsOnceItsPathIsLoadedAgainOnRequest(String purged) throws IOException {
    log.run(by("admin", purge(purged)));
    load(log.file("/c/batch/a", 100), true);
    log.run(move("/c/batch", "/old"));

    assertThat(covered("/c/batch/a", "/c")).isFalse();
  }

  @Test
  void theRestOfAFolderStaysOutAndALaterPurgeCountsAgain() throws IOException {
    log.run(by("admin", purge("/c/batch")));
    load(log.file("/c/batch/a", 100), true);
    assertThat(covered("/c/batch/b", "/c")).isTrue();

    log.timeMillis += 1000;
    log.run(by("admin", purge("/c/batch")));
    assertThat(covered("/c/batch/a", "/c")).isTrue();
  }

  @Test
  void aFileThatHadTwoSizesStaysOutWhateverItsTime() throws IOException {
    log.run(toTrash("/c/batch/a"));
    log.run(TestLog.createFiles(log.file("/c/batch/a", 7)));
    log.run(by("admin", purge("/c/batch/a")));
    log.run(toTrash("/c/batch"));
    NamedFile.Builder touched = log.file("/c/batch/a", 7).toBuilder();
    touched.getDataBuilder().setSourceModifiedNanos((log.timeMillis + 60_000) * 1_000_000);

    assertThatThrownBy(() -> load(touched.build(), false)).hasMessageContaining("purged meanwhile");
  }

  @Test
  void aFileThatWasMovedBeforeItsPurgeIsMarkedWhereItWas() throws IOException {
    log.run(move("/c/batch", "/c/done"));
    log.run(by("admin", purge("/c/done/a")));

    assertThat(covered("/c/batch/a", "/c")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/out/sub/x", "/out"})
  void soItIsAfterSeveralMovesAndARemoval(String purged) throws IOException {
    log.run(move("/c", "/d"));
    log.run(move("/d/batch/a", "/out/sub/x"));
    log.run(move("/d", "/e"));
    log.run(toTrash("/out"));
    log.run(by("admin", purge(purged)));

    for (String top : List.of("/c", "/d", "/e")) {
      assertThat(covered(top + "/batch/a", top)).isTrue();
      assertThat(covered(top + "/batch/b", top)).isFalse();
    }
  }

  @Test
  void soItIsAfterARestoreElsewhereAndManyMoves() throws IOException {
    log.run(toTrash("/c/batch"));
    log.run(restore(log.trash("/c/batch/a").getFirst(), "/0"));
    for (int i = 0; i < 20; i++) {
      log.run(move("/" + i, "/" + (i + 1)));
    }
    assertThat(log.link("/20").getPastPathsList()).hasSize(8);
    log.run(by("admin", purge("/20")));

    assertThat(covered("/c/batch/a", "/c")).isTrue();
  }

  @Test
  void soItIsOnceALargeTreeHasBeenFreed() throws IOException {
    purgeInALargeTree();
    log.reap(10_000);

    assertThat(covered("/c/batch/a", "/c")).isTrue();
    assertThat(log.rows(Table.UNMARKED_FOLDERS)).isZero();
  }

  @Test
  void soItIsAtOnceInALargeTree() throws IOException {
    Command.Builder round = by("admin", purge("/out"));
    for (long next = purgeInALargeTree();
        next != 0;
        next = log.run(round).getPurged().getNextId()) {
      round.getPurgeBuilder().setFromId(next);
    }

    assertThat(covered("/c/batch/a", "/c")).isTrue();
  }

  @Test
  void aLargeTreeMayBeLoadedAfreshThoughFilesWereMovedWithinIt() throws IOException {
    log.put(IntStream.range(0, 20_001).mapToObj(i -> "/c/" + i).toArray(String[]::new));
    log.run(move("/c/batch", "/c/sub/done"));
    log.run(by("admin", purge("/c")));
    log.reap(10_000);

    assertThat(covered("/c/batch/a", "/c")).isFalse();
  }

  @Test
  void theNextDeliveryTakesThePathOfARemovedFileAndAMovedOne() throws IOException {
    log.run(toTrash("/c/batch/a"));
    load(log.file("/c/batch/a", 7), false);
    log.run(move("/c/batch", "/c/done"));
    log.run(by("admin", purge("/c/done/a")));
    NamedFile.Builder next = log.file("/c/batch/a", 8).toBuilder();
    next.getDataBuilder().setSourceModifiedNanos((log.timeMillis + 1000) * 1_000_000);

    assertThat(covered("/c/batch/a", 100, "/c")).isTrue();
    assertThat(covered("/c/batch/a", 7, "/c")).isTrue();
    load(next.build(), false);
  }

  @Test
  void theMarksOfManyRemovalsWithLongPastsTakeSeveralEntries() throws IOException {
    String deep = "/d".repeat(14) + "/";
    log.put(IntStream.range(0, 100).mapToObj(i -> deep + "0/f" + i).toArray(String[]::new));
    for (int i = 0; i < 7; i++) {
      log.run(move(deep + i, i == 6 ? "/old" : deep + (i + 1)));
    }
    for (int i = 0; i < 100; i++) {
      log.run(toTrash("/old/f" + i));
    }
    Command.Builder round = by("admin", purge("/old"));

    long next = log.run(round).getPurged().getNextId();
    assertThat(log.trash("/")).hasSizeBetween(40, 99);

    while (next != 0) {
      round.getPurgeBuilder().setFromId(next);
      next = log.run(round).getPurged().getNextId();
    }
    assertThat(IntStream.range(0, 100))
        .allSatisfy(i -> assertThat(covered(deep + "0/f" + i, "/d")).isTrue());
  }

  /** Only its first round. Returns where the next would start. */
  private long purgeInALargeTree() throws RoostException {
    log.put(IntStream.range(0, 20_001).mapToObj(i -> "/out/" + i).toArray(String[]::new));
    log.run(move("/c/batch/a", "/out/sub/a"));
    return log.run(by("admin", purge("/out"))).getPurged().getNextId();
  }

  @Test
  void aFileHasNoPathThatItsFolderLeftBeforeItCame() throws IOException {
    log.run(move("/c/batch", "/c/done"));
    log.put("/c/done/later");
    log.run(by("admin", purge("/c/done/later")));

    assertThat(covered("/c/batch/later", "/c")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/c/batch/a", "/c/batch"})
  void theNextDeliveryTakesThePathThatPurgedOnesWereMovedFrom(String moved) throws IOException {
    log.run(move(moved, "/done/1"));
    load(log.file("/c/batch/a", 7), false);
    log.run(move(moved, "/done/2"));
    NamedFile.Builder next = log.file("/c/batch/a", 8).toBuilder();
    next.getDataBuilder().setSourceModifiedNanos((log.timeMillis + 1000) * 1_000_000);
    log.timeMillis += 2000;
    log.run(by("admin", purge("/done")));

    assertThat(covered("/c/batch/a", 100, "/c")).isTrue();
    assertThat(covered("/c/batch/a", 7, "/c")).isTrue();
    load(next.build(), false);
  }

  @Test
  void neitherASuccessorsPathNorAnExpiredFilesIsMarked() throws IOException {
    log.run(move("/c/batch", "/old"));
    log.put("/c/batch/a");
    log.run(by("admin", purge("/old/a")));
    log.run(toTrash("/old"));
    log.run(purge(log.trash("/").getFirst()));
    log.reap(100);

    assertThat(covered("/c/batch/a", "/c")).isFalse();
    assertThat(covered("/c/batch/b", "/c")).isFalse();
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

  private void load(NamedFile file, boolean withPurged) throws RoostException {
    Command.Builder save = TestLog.createFiles(file);
    save.getCreateFilesBuilder().setPurgedBelow("/c").setWithPurged(withPurged);
    log.run(save);
  }

  private boolean covered(String path, String top) throws RoostException {
    return covered(path, 100, top);
  }

  private boolean covered(String path, long size, String top) throws RoostException {
    FileData source = FileData.newBuilder().setSize(size).build();
    return new PurgeMarks(log.store).cover(FilePath.parse(path), source, FilePath.parse(top));
  }
}
