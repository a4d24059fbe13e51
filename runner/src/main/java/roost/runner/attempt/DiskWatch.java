package roost.runner.attempt;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Measures the disks of a folder and of /tmp while an attempt runs. The system doesn't say which
 * disk was full, and a task may have removed its files by the time that it fails.
 */
final class DiskWatch implements AutoCloseable {
  private static final long EVERY_MILLIS = 100;
  private static final List<Path> TEMPORARY = List.of(Path.of("/tmp"), Path.of("/var/tmp"));
  private static final ScheduledExecutorService CLOCK =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform()
              .daemon()
              .inheritInheritableThreadLocals(false)
              .name("disk-watch")
              .factory());

  private final Path folder;
  private final Function<Path, WorkDisk> measure;
  private final LongAccumulator leastFree = new LongAccumulator(Math::min, Long.MAX_VALUE);
  private final LongAccumulator leastFreeInTmp = new LongAccumulator(Math::min, Long.MAX_VALUE);
  private final OptionalLong writtenBefore = writtenByThisProcess();
  private final Future<?> watching;

  /** The folder need not exist yet. */
  DiskWatch(Path folder) {
    this(folder, DiskWatch::diskOf);
  }

  DiskWatch(Path folder, Function<Path, WorkDisk> measure) {
    this.folder = folder;
    this.measure = measure;
    watching =
        CLOCK.scheduleWithFixedDelay(this::look, EVERY_MILLIS, EVERY_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void look() {
    var _ = now();
    var _ = temporaryNow();
  }

  WorkDisk now() {
    Path existing = folder;
    while (!Files.exists(existing) && existing.getParent() != null) {
      existing = existing.getParent();
    }
    return measured(existing, existing.equals(folder), leastFree);
  }

  /** A runner's own temporary folders lie on one disk. */
  WorkDisk temporaryNow() {
    return measured(TEMPORARY.getFirst(), false, leastFreeInTmp);
  }

  private WorkDisk measured(Path existing, boolean used, LongAccumulator leastSeen) {
    WorkDisk disk = measure.apply(existing);
    // Both sizes are 0 if the folder has just been removed.
    if (disk.totalBytes() > 0) {
      leastSeen.accumulate(disk.freeBytes());
    }
    long least = Math.min(leastSeen.get(), disk.freeBytes());
    return new WorkDisk(used, disk.freeBytes(), least, disk.totalBytes());
  }

  private static WorkDisk diskOf(Path existing) {
    File place = existing.toFile();
    long free = place.getUsableSpace();
    return new WorkDisk(false, free, free, place.getTotalSpace());
  }

  /** Of the bytes that came back to a disk, no more are the attempt's than its runner wrote. */
  long ownPartOf(long returnedBytes) {
    OptionalLong written = writtenByThisProcess();
    return written.isPresent() && writtenBefore.isPresent()
        ? Math.min(returnedBytes, written.getAsLong() - writtenBefore.getAsLong())
        : returnedBytes;
  }

  /** With the programs that it has waited for. The second count has writes to mapped files. */
  private static OptionalLong writtenByThisProcess() {
    try {
      return Files.readAllLines(Path.of("/proc/self/io")).stream()
          .filter(line -> line.startsWith("wchar:") || line.startsWith("write_bytes:"))
          .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
          .reduce(Long::sum);
    } catch (IOException e) {
      return OptionalLong.empty();
    }
  }

  /**
   * What stands in for the machine's temporary folders, beside these folders of a job. Only there
   * are they free of mounts, such as that of a worker's folder under /tmp.
   */
  static List<Path> ownTemporaryFolders(List<Path> jobFolders) {
    return jobFolders.stream()
        .flatMap(folder -> Stream.ofNullable(folder.resolveSibling("").toFile().listFiles()))
        .flatMap(Stream::of)
        .map(File::toPath)
        .filter(sibling -> TEMPORARY.stream().anyMatch(each -> standsIn(sibling, each)))
        .toList();
  }

  private static boolean standsIn(Path folder, Path temporary) {
    try {
      return !folder.equals(temporary) && Files.isSameFile(folder, temporary);
    } catch (IOException e) {
      return false;
    }
  }

  @Override
  public void close() {
    watching.cancel(false);
  }
}
