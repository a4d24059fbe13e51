package roost.folders;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;
import java.util.function.LongBinaryOperator;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Tells whether a disk may have refused a write at any time since this was made, by the {@link
 * SpaceLedger}'s measure. One thread uses it. See journal/whole-runs.md.
 */
public final class DiskWatch {
  /** For {@link #writtenBy}. It leaves out pipes and sockets. */
  public static final LongBinaryOperator PAGES = (calls, pages) -> pages;

  private static final int PROBE_BYTES = 16 << 10;

  /** The fastest that a disk is taken to fill: 10 GB/s, as for the ledger's margin. */
  private static final long BYTES_PER_NANO = 10;

  private final Supplier<SpaceLedger.Gauge> disk;
  private final LongSupplier nanoTime;
  private long lastFree;
  private long lastAt;
  private boolean seenFull;

  /** The least room that was small enough to fill between two looks. */
  private long narrowest = Long.MAX_VALUE;

  public DiskWatch(Supplier<SpaceLedger.Gauge> disk, LongSupplier nanoTime) {
    this.disk = disk;
    this.nanoTime = nanoTime;
    lastAt = nanoTime.getAsLong();
    lastFree = measure();
  }

  public static DiskWatch of(Path folder) {
    return new DiskWatch(() -> SpaceLedger.Gauge.of(folder), System::nanoTime);
  }

  /** The more often it is called, the less is in doubt. */
  public void look() {
    long free = measure();
    long now = nanoTime.getAsLong();
    if (lastFree <= Math.min(SpaceLedger.MARGIN_BYTES, (now - lastAt) * BYTES_PER_NANO)) {
      narrowest = Math.min(narrowest, lastFree);
    }
    lastFree = free;
    lastAt = now;
  }

  private long measure() {
    SpaceLedger.Gauge gauge = disk.get();
    seenFull |= gauge.isFull();
    return gauge.freeBytes();
  }

  /**
   * Looks once more, and answers.
   *
   * @param passingBytes the most that the writer may have put on the disk and removed again
   */
  public boolean mayHaveBeenFull(LongSupplier passingBytes) {
    look();
    return seenFull || (narrowest != Long.MAX_VALUE && narrowest <= passingBytes.getAsLong());
  }

  /**
   * With the programs that it has waited for.
   *
   * @param combine gets two counts that overlap: of calls to write, and of pages for a disk
   */
  public static OptionalLong writtenBy(ProcessHandle process, LongBinaryOperator combine) {
    return written(Path.of("/proc/" + process.pid() + "/io"), combine);
  }

  /** Whether what is written in this folder counts as pages for a disk. On tmpfs it doesn't. */
  public static boolean countsPagesIn(Path folder) {
    Path counts = Path.of("/proc/thread-self/io");
    try {
      Path probe = Files.createTempFile(folder, "pages", "");
      try {
        OptionalLong before = written(counts, PAGES);
        Files.write(probe, new byte[PROBE_BYTES]);
        return written(counts, PAGES).orElse(0) - before.orElse(Long.MAX_VALUE) >= PROBE_BYTES;
      } finally {
        Files.delete(probe);
      }
    } catch (IOException e) {
      return false;
    }
  }

  private static OptionalLong written(Path counts, LongBinaryOperator combine) {
    try {
      return Files.readAllLines(counts).stream()
          .filter(line -> line.startsWith("wchar:") || line.startsWith("write_bytes:"))
          .mapToLong(line -> Long.parseLong(line.substring(line.indexOf(' ') + 1)))
          .reduce(combine);
    } catch (IOException e) {
      return OptionalLong.empty();
    }
  }
}
