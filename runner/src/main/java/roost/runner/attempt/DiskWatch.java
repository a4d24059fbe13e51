package roost.runner.attempt;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Stream;

/**
 * Measures a folder's disk while an attempt runs. The system doesn't say which disk was full, and a
 * task may have removed its files by the time that it fails.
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
  private final LongAccumulator leastFree = new LongAccumulator(Math::min, Long.MAX_VALUE);
  private final Future<?> watching;

  /** The folder need not exist yet. */
  DiskWatch(Path folder) {
    this.folder = folder;
    watching =
        CLOCK.scheduleWithFixedDelay(this::now, EVERY_MILLIS, EVERY_MILLIS, TimeUnit.MILLISECONDS);
  }

  WorkDisk now() {
    Path existing = folder;
    while (!Files.exists(existing) && existing.getParent() != null) {
      existing = existing.getParent();
    }
    WorkDisk disk = diskOf(existing);
    // Both sizes are 0 if the folder has just been removed.
    if (disk.totalBytes() > 0) {
      leastFree.accumulate(disk.freeBytes());
    }
    long least = Math.min(leastFree.get(), disk.freeBytes());
    return new WorkDisk(existing.equals(folder), disk.freeBytes(), least, disk.totalBytes());
  }

  static WorkDisk diskOf(Path existing) {
    File place = existing.toFile();
    long free = place.getUsableSpace();
    return new WorkDisk(false, free, free, place.getTotalSpace());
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
