package roost.worker.staging;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import roost.throttle.Throttle;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;

/**
 * One copy on this machine of each file that jobs stage, keyed by its extents, which never change.
 * Jobs see hard links to the copies. Thread-safe.
 */
public final class StagingCache {
  private static final int UNUSED_SECONDS = 120;
  private static final long MOST_UNUSED_BYTES = 8L << 30;
  private static final int FILES_AT_ONCE = 4;
  private static final int CHUNKS_AT_ONCE = 6;

  private final Path folder;
  private final int rotation;
  private final Throttle throttle;
  private final Semaphore transfers = new Semaphore(CHUNKS_AT_ONCE, true);
  private final AtomicLong copies = new AtomicLong();
  private final Map<FileData, Entry> entries = new HashMap<>();

  /** {@code rotation} is any number that differs between machines. */
  public StagingCache(Path folder, int rotation, Throttle throttle) throws IOException {
    this.folder = Files.createDirectories(folder);
    this.rotation = rotation;
    this.throttle = throttle;
  }

  /** Makes a new folder with the files in it. They stay cached until the result is closed. */
  public StagedFolder stage(List<NamedFile> files, Path target, FileSource source)
      throws IOException, InterruptedException {
    Files.createDirectories(target);
    Map<Path, LocalCopy> links = new ConcurrentHashMap<>();
    Runnable unpin = () -> files.forEach(file -> pin(file.getData(), -1));
    files.forEach(file -> pin(file.getData(), 1));
    try {
      InParallel.forEach(
          files,
          new Semaphore(FILES_AT_ONCE),
          file -> {
            LocalCopy copy = pin(file.getData(), 0).goodCopy(source);
            Path link = target.resolve(Path.of(file.getPath()).getFileName());
            links.put(Files.createLink(link, copy.path()), copy);
          });
    } catch (IOException | InterruptedException e) {
      unpin.run();
      throw e;
    }
    return new StagedFolder(target, links, unpin);
  }

  private synchronized Entry pin(FileData data, int change) {
    Entry entry = entries.computeIfAbsent(data, Entry::new);
    entry.pins += change;
    entry.unusedSeconds = 0;
    return entry;
  }

  /** Removes copies that have gone unused for too long, or take too much room. Call each second. */
  public void tick() throws IOException {
    for (Entry entry : evict()) {
      entry.remove();
    }
  }

  private synchronized List<Entry> evict() {
    List<Entry> unused = new ArrayList<>(entries.values());
    unused.removeIf(entry -> entry.pins > 0);
    unused.sort(Comparator.comparingInt(entry -> entry.unusedSeconds));
    List<Entry> evicted = new ArrayList<>();
    long bytes = 0;
    for (Entry entry : unused) {
      bytes += entry.data.getSize();
      if (++entry.unusedSeconds > UNUSED_SECONDS || bytes > MOST_UNUSED_BYTES) {
        entries.remove(entry.data);
        evicted.add(entry);
      }
    }
    return evicted;
  }

  /** Its own lock guards the copy, and the cache's lock the counts. */
  private final class Entry {
    final FileData data;
    int pins;
    int unusedSeconds;
    private @Nullable LocalCopy copy;

    Entry(FileData data) {
      this.data = data;
    }

    synchronized LocalCopy goodCopy(FileSource source) throws IOException, InterruptedException {
      if (copy != null && copy.verify()) {
        return copy;
      }
      remove();
      LocalCopy fresh =
          new LocalCopy(data, folder.resolve("" + copies.incrementAndGet()), throttle);
      try {
        fresh.download(source, rotation, transfers);
      } catch (IOException | InterruptedException e) {
        Files.deleteIfExists(fresh.path());
        throw e;
      }
      copy = fresh;
      return fresh;
    }

    synchronized void remove() throws IOException {
      if (copy != null) {
        Files.deleteIfExists(copy.path());
        copy = null;
      }
    }
  }
}
