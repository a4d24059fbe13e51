package roost.worker.staging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.folders.SpaceLedger;
import roost.throttle.Throttle;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;

class StagingCacheTest {
  private static final int LARGE = 9_000_000;

  @TempDir Path folder;
  private final AtomicLong bytesRead = new AtomicLong();
  private final Map<Path, Long> free = new HashMap<>();
  private StagingCache cache;
  private int jobs;

  @BeforeEach
  void makeCache() throws IOException {
    cache =
        new StagingCache(
            new SpaceLedger(
                List.of(folder, folder.resolve("second")),
                disk -> new SpaceLedger.Gauge(0, free.getOrDefault(disk, 0L))),
            -5,
            Throttle.NONE);
    free.put(folder, Long.MAX_VALUE);
  }

  @Test
  void laterJobsReuseTheCopy() throws Exception {
    StagedFolder first = stage(LARGE);
    first.close();
    StagedFolder second = stage(LARGE);

    assertThat(Files.readAllBytes(reference(second))).isEqualTo(content(LARGE));
    assertThat(second.changedFile()).isEmpty();
    assertThat(bytesRead).hasValue(LARGE);
  }

  @Test
  void anEmptyFileIsStaged() throws Exception {
    assertThat(reference(stage(0))).isEmptyFile();
  }

  @Test
  void aWriteByATaskShows() throws Exception {
    StagedFolder staged = stage(LARGE);

    flipBit(reference(staged));

    assertThat(staged.changedFile()).contains("reference");
  }

  @Test
  void rotInASmallFileShowsAtOnce() throws Exception {
    StagedFolder staged = stage(1000);

    rot(reference(staged));

    assertThat(staged.changedFile()).contains("reference");
  }

  @Test
  void rotAfterASoundReadingSpoilsOnlyLaterOnes() throws Exception {
    StagedFolder staged = stage(1000);
    assertThat(staged.changedFile(0)).isEmpty();
    assertThat(staged.changedFile(7)).isEmpty();

    rot(reference(staged));

    assertThat(staged.changedFile(7)).isEmpty();
    assertThat(staged.changedFile(0)).contains("reference");
    assertThat(staged.changedFile(9)).contains("reference");
    assertThat(staged.changedFile(9)).contains("reference");
  }

  @Test
  void rotCanBeToldFromATasksWrite() throws Exception {
    StagedFolder staged = stage(1000);

    rot(reference(staged));
    assertThat(staged.looksUntouched()).isTrue();

    flipBit(reference(staged));
    assertThat(staged.looksUntouched()).isFalse();
  }

  @Test
  void aRottenCopyIsNotReused() throws Exception {
    StagedFolder first = stage(LARGE);
    rot(reference(first));

    StagedFolder second = stage(LARGE);

    assertThat(Files.readAllBytes(reference(second))).isEqualTo(content(LARGE));
    assertThat(first.changedFile()).contains("reference");
  }

  @Test
  void aCopyGoesSoonAfterItsLastJob() throws Exception {
    StagedFolder staged = stage(1000);
    tick(600);
    assertThat(folder.resolve("scratch/staged")).isNotEmptyDirectory();

    staged.close();
    tick(600);
    assertThat(folder.resolve("scratch/staged")).isEmptyDirectory();
  }

  @Test
  void aFailedDownloadLeavesNothingAndCanBeRetried() throws Exception {
    FileSource broken =
        (_, _, _) -> {
          throw new IOException("no live copy");
        };

    assertThatIOException()
        .isThrownBy(() -> cache.stage(files(LARGE), Path.of("job"), broken))
        .withMessage("no live copy");

    assertThat(folder.resolve("scratch/staged")).isEmptyDirectory();
    assertThat(stage(LARGE).changedFile()).isEmpty();
  }

  @Test
  void rotInALargeFileIsNoticedAfterAnAttempt() throws Exception {
    StagedFolder staged = stage(LARGE);
    rot(reference(staged));

    assertThat(staged.changedFile()).contains("reference");
  }

  @Test
  void filesGoToADiskWithRoomAndAreFoundThereAgain() throws Exception {
    free.putAll(Map.of(folder, LARGE - 1L, folder.resolve("second"), LARGE + 1L));
    assertThat(stage(LARGE).path()).startsWith(folder.resolve("second"));

    free.putAll(Map.of(folder, Long.MAX_VALUE, folder.resolve("second"), 1L));
    stage(LARGE);
    assertThat(bytesRead).hasValue(LARGE);
  }

  @Test
  void filesThatFitNowhereAreBlamedOnSpaceOnceUnusedCopiesHaveGone() throws Exception {
    stage(100).close();
    free.put(folder, LARGE - 1L);

    assertThatExceptionOfType(StagingRefusal.class)
        .isThrownBy(() -> stage(LARGE))
        .matches(refusal -> refusal.blame() == Blame.SPACE);
    assertThat(folder.resolve("scratch/staged")).isEmptyDirectory();
  }

  @Test
  void keptOutputGivesWayUntilTheFilesFit() throws Exception {
    AtomicLong kept = new AtomicLong(1000);
    SpaceLedger ledger =
        new SpaceLedger(List.of(folder), _ -> new SpaceLedger.Gauge(0, LARGE + 750 - kept.get()));
    ledger.open(SpaceLedger.Kind.KEPT, _ -> kept.get(), _ -> kept.addAndGet(-100) >= 0);
    cache = new StagingCache(ledger, 0, Throttle.NONE);

    assertThat(reference(stage(LARGE))).hasSize(LARGE);
    assertThat(kept).hasValue(700);
  }

  @Test
  void noVirtualThreadWaitsForTheDisk() throws Exception {
    List<Thread> writers = new CopyOnWriteArrayList<>();
    cache.stage(files(LARGE), Path.of("job"), (_, _, _) -> writers.add(Thread.currentThread()));

    assertThat(writers).isNotEmpty().noneMatch(Thread::isVirtual);
  }

  private StagedFolder stage(int size) throws Exception {
    byte[] content = content(size);
    return cache.stage(
        files(size),
        Path.of("job" + jobs++),
        (_, position, into) -> {
          System.arraycopy(content, (int) position, into, 0, into.length);
          bytesRead.addAndGet(into.length);
        });
  }

  private void tick(int seconds) throws IOException {
    for (int i = 0; i < seconds; i++) {
      cache.tick();
    }
  }

  private static List<NamedFile> files(int size) {
    FileData data = FileData.newBuilder().setSize(size).build();
    return List.of(NamedFile.newBuilder().setPath("reference").setData(data).build());
  }

  private static byte[] content(int size) {
    byte[] content = new byte[size];
    new Random(size).nextBytes(content);
    return content;
  }

  private static Path reference(StagedFolder staged) {
    return staged.path().resolve("reference");
  }

  private static void rot(Path file) throws IOException {
    FileTime modified = Files.getLastModifiedTime(file);
    flipBit(file);
    Files.setLastModifiedTime(file, modified);
  }

  private static void flipBit(Path path) throws IOException {
    assertThat(path.toFile().setWritable(true)).isTrue();
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      int first = file.read();
      file.seek(0);
      file.write(first ^ 1);
    }
  }
}
