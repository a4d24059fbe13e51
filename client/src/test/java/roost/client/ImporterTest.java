package roost.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.client.tree.ImportEntry;
import roost.client.tree.ImportSource;
import roost.client.tree.TreeImport;
import roost.client.tree.UnfinishedFiles;
import roost.client.tree.Vanished;
import roost.testing.KnownBug;
import roost.wire.proto.ErrorCode;

class ImporterTest extends ClusterTestBase {
  @TempDir Path source;
  @TempDir Path outside;
  private final List<String> problems = new CopyOnWriteArrayList<>();

  @Test
  void whatIsExcludedComesInByNoOtherName() throws IOException {
    file("b1/kept");
    Files.createLink(source.resolve("hard"), file("b2/withdrawn"));
    link("latest", source.resolve("b2"));
    link("b1/one", file("b2/deep/one"));
    Path far = Files.writeString(outside.resolve("far"), "far");
    link("b2/far", far);
    link("near", far);
    link("alias", source.resolve("b1"));

    assertThat(deal("b2", "alias")).extracting(ImportEntry::target).containsExactly("/t/b1/kept");
    assertThat(problems)
        .hasSize(2)
        .anyMatch(p -> p.contains("/hard: "))
        .anyMatch(p -> p.contains("/near: "));
  }

  @Test
  void norByAHardLinkToAnExcludedLink() throws IOException {
    file(".store/content");
    Files.createDirectory(source.resolve("b2"));
    link("b2/one", Path.of("../.store/content"));
    Files.createLink(
        Files.createDirectory(source.resolve("copy")).resolve("one"), source.resolve("b2/one"));
    link("through", Path.of("copy/one"));

    assertThat(deal("b2"))
        .extracting(ImportEntry::target)
        .doesNotContain("/t/copy/one", "/t/through");
    assertThat(problems)
        .hasSize(2)
        .anyMatch(p -> p.contains("/copy/one: "))
        .anyMatch(p -> p.contains("/through: "));
  }

  @ParameterizedTest
  @ValueSource(strings = {"b2", "b2/one"})
  void norByALinkToAnExcludedFileThatIsItselfALink(String excluded) throws IOException {
    file(".store/content");
    file("b1/kept");
    Files.createDirectory(source.resolve("b2"));
    link("b2/one", Path.of("../.store/content"));
    link("b1/direct", Path.of("../b2/one"));
    link("latest", Path.of("b2"));
    link("b1/roundabout", Path.of("../latest/one"));
    link("b1/wanted", Path.of("../b2/../b1/kept"));

    assertThat(deal(excluded))
        .extracting(ImportEntry::target)
        .filteredOn(target -> !target.equals("/t/b2") && !target.equals("/t/latest"))
        .containsExactlyInAnyOrder("/t/.store/content", "/t/b1/kept", "/t/b1/wanted");
    assertThat(problems).isEmpty();
  }

  /** Java would drop the slashes from a link that it made. */
  @ParameterizedTest
  @ValueSource(strings = {"b2/", "b2//", "b2/.", "./b2/./", "b2//one", "b2/deep/..", ".//b2/"})
  void norByALinkWhoseTargetIsSpeltWithMoreSlashes(String target) throws Exception {
    file(".store/4f2a/one");
    file(".store/4f2a/deep/two");
    link("b2", Path.of(".store/4f2a"));
    run("ln", "-s", target, source.resolve("latest").toString());

    assertThat(deal("b2"))
        .extracting(ImportEntry::target)
        .containsExactlyInAnyOrder("/t/.store/4f2a/one", "/t/.store/4f2a/deep/two");
    assertThat(problems).isEmpty();
  }

  @Test
  void aNameThatWasListedTwiceIsStoredOnce() throws IOException {
    file("a");
    file("b");
    List<ImportEntry> entries = deal();
    entries.add(entries.getFirst());
    importer().copy(entries.iterator(), 0, 1, 0);

    assertThat(cluster.meta.entries).containsOnlyKeys("/", "/t", "/t/a", "/t/b");
    assertThat(problems).isEmpty();
  }

  @Test
  void aFileThatIsStillOpenForWritingIsLeftForLater() throws IOException {
    try (OutputStream paused = Files.newOutputStream(source.resolve("f"))) {
      paused.write(1);
      importer().copy(deal().iterator(), 0, 1, 0);
    }

    assertThat(cluster.meta.entries).doesNotContainKey("/t/f");
  }

  @Test
  void aPutLeavesItOutTooButTakesATemporaryFileThatIsOpenBothWays() throws IOException {
    link("link", Path.of("cut"));
    try (OutputStream paused = Files.newOutputStream(source.resolve("cut"));
        var temporary = new RandomAccessFile(source.resolve("whole").toFile(), "rw")) {
      paused.write(1);
      temporary.write(1);
      assertThatThrownBy(() -> client.put(source, "/t")).hasMessageContaining("open for writing");
      assertThatThrownBy(() -> client.put(source.resolve("cut"), "/cut"))
          .hasMessageContaining("open for writing");
    }
    client.put(source.resolve("cut"), "/closed");

    assertThat(cluster.meta.entries).containsOnlyKeys("/", "/t", "/t/whole", "/closed");
  }

  @Test
  void theCommandFindsAWriterBehindSymbolicLinks() throws IOException {
    Path work = Files.createDirectory(folder.resolve("work"));
    Files.createSymbolicLink(work.resolve("loop"), work);
    link("file", work.resolve("cut"));
    link("excluded", work.resolve("cut"));
    link("broken", work.resolve("none"));
    link("folder", work);
    try (OutputStream paused = Files.newOutputStream(work.resolve("cut"))) {
      paused.write(1);
      assertThat(UnfinishedFiles.below(source, List.of(Path.of("excluded"))))
          .containsExactly(Path.of("file"), Path.of("folder/cut"));
    }
    assertThat(UnfinishedFiles.below(source, List.of())).isEmpty();
    assertThat(UnfinishedFiles.below(source.resolve("absent"), List.of())).isEmpty();
  }

  @Test
  @KnownBug("Unless the source is known to be on a local disk, only its first names are walked")
  void andOneBehindALinkAmongManyNames() throws IOException {
    for (int i = 0; i < 10_000; i++) {
      link("old" + i, folder.resolve("none"));
    }
    Files.createDirectory(source.resolve("new"));
    link("new/file", folder.resolve("cut"));
    try (OutputStream paused = Files.newOutputStream(folder.resolve("cut"))) {
      paused.write(1);
      assertThat(UnfinishedFiles.below(source, List.of())).containsExactly(Path.of("new/file"));
    }
  }

  @Test
  void andOneUnderEachNameOfItsFolder() throws IOException {
    Path batch = Files.createDirectory(source.resolve("batch"));
    link("latest", batch);
    link("batch/up", source);
    try (OutputStream paused = Files.newOutputStream(batch.resolve("cut"))) {
      paused.write(1);
      assertThat(UnfinishedFiles.below(source, List.of()))
          .containsExactly(Path.of("batch/cut"), Path.of("latest/cut"));
    }
  }

  @Test
  void andOneBehindAHardLink() throws IOException {
    try (OutputStream paused = Files.newOutputStream(folder.resolve("cut"))) {
      paused.write(1);
      Files.createLink(source.resolve("f"), folder.resolve("cut"));
      assertThat(UnfinishedFiles.below(source, List.of())).containsExactly(Path.of("f"));
    }
  }

  @Test
  @KnownBug("A file looks finished if its writer is elsewhere, or closes it between its parts")
  void aFileThatIsWrittenInPartsIsLeftForLater() throws IOException {
    file("f");
    importer().copy(deal().iterator(), 0, 1, 0);
    Files.writeString(source.resolve("f"), "the rest", StandardOpenOption.APPEND);

    assertThat(cluster.meta.entries).doesNotContainKey("/t/f");
  }

  @Test
  void aChangedFileCountsAsReplacedThoughAnotherAttemptStoredIt() throws IOException {
    file("done");
    file("new");
    Path lost = file("lost");
    List<ImportEntry> share = deal();
    Files.delete(lost);
    importer().copy(share.iterator(), 0, 1, 0);

    TreeImport repeated = importer();
    share.stream().filter(each -> !each.target().equals("/t/new")).forEach(repeated::expectChanged);
    repeated.copy(share.iterator(), 0, 1, 0);

    assertThat(repeated.filesReplaced()).isOne();
  }

  @Test
  void aFileDatedAfter2262IsStoredAndItsChangesAreSeen() throws Exception {
    date(file("f"), "2300-01-01");
    importer().copy(deal().iterator(), 0, 1, 0);
    assertThat(deal()).isEmpty();
    assertThat(problems).isEmpty();

    date(source.resolve("f"), "2301-01-01");
    assertThat(deal()).isEmpty();
    assertThat(problems).singleElement().asString().contains("has changed");
  }

  @Test
  void aVanishedFileFromBeforeTheTagsIsNamed() throws IOException {
    Path gone = file("gone");
    file("kept");
    importer().copy(deal().iterator(), 0, 1, 0);
    Files.delete(gone);

    Vanished vanished = importer().vanished();
    vanished.list(Set.of(), (_, path, tag) -> assertThat(vanished.remove(path, tag, 1)).isFalse());

    assertThat(problems).singleElement().asString().contains("/t/gone stays");
  }

  @Test
  void beforeFormat8TheSourceIsLookedAtAgainBeforeACommit() throws IOException {
    Path withdrawn = file("withdrawn");
    file("kept");
    Progress withdrawing =
        new Progress() {
          @Override
          public void skipped(String problem) {
            assertThat(withdrawn.toFile().delete() || Files.notExists(withdrawn)).isTrue();
          }
        };
    List<ImportEntry> share = deal();
    share.add(new ImportEntry("/t/withdrawn.later", false, 1, Instant.EPOCH));

    client.importer(ImportSource.of(source), "/t", withdrawing).copy(share.iterator(), 0, 1, 0);

    assertThat(cluster.meta.entries).doesNotContainKey("/t/withdrawn");
  }

  @Test
  void aStoredCopyThatCannotBeReadNowIsNoFaultOfItsSource() throws IOException {
    Path file = file("f");
    try (OutputStream undated = client.create("/t/f")) {
      undated.write(Files.readAllBytes(file));
    }
    List<ImportEntry> share = deal();
    for (FakeWorker worker : cluster.workers) {
      worker.close();
    }

    assertFails(
        ErrorCode.UNAVAILABLE, "with /t/f", () -> importer().copy(share.iterator(), 0, 1, 0));
    assertThat(problems).isEmpty();
  }

  @Test
  void aSourceThatIsUnmountedMeanwhileFailsEachStep() throws IOException {
    Path stored = file("stored");
    importer().copy(deal().iterator(), 0, 1, 0);
    Path fresh = file("new");
    List<ImportEntry> share = deal();
    Files.delete(stored);
    Files.delete(fresh);

    assertThatThrownBy(this::deal).hasMessageContaining("Mount it");
    assertThatThrownBy(() -> importer().copy(share.iterator(), 0, 1, 0))
        .hasMessageContaining("Mount it");
    assertThatThrownBy(() -> importer().vanished().remove("/t/stored", 0, 1))
        .hasMessageContaining("Mount it");
  }

  /** Java can't set such a time. */
  private static void date(Path file, String day) throws Exception {
    run("touch", "-d", day, file.toString());
  }

  private static void run(String... command) throws Exception {
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
  }

  private List<ImportEntry> deal(String... excluded) throws IOException {
    List<ImportEntry> entries = new ArrayList<>();
    importer()
        .deal(0, 1, Stream.of(excluded).map(Path::of).toList(), (_, entry) -> entries.add(entry));
    return entries;
  }

  private TreeImport importer() throws IOException {
    return client.importer(
        ImportSource.of(source),
        "/t",
        new Progress() {
          @Override
          public void skipped(String problem) {
            problems.add(problem);
          }
        });
  }

  private Path file(String name) throws IOException {
    Files.createDirectories(source.resolve(name).resolveSibling(""));
    return Files.writeString(source.resolve(name), name);
  }

  private void link(String name, Path target) throws IOException {
    Files.createSymbolicLink(source.resolve(name), target);
  }
}
