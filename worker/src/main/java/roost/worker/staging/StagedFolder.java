package roost.worker.staging;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** One job's staged files, under their names. */
public final class StagedFolder implements AutoCloseable {
  private final Path path;
  private final Map<Path, LocalCopy> links;
  private final Runnable unpin;
  private final Set<Long> soundReadings = ConcurrentHashMap.newKeySet();

  StagedFolder(Path path, Map<Path, LocalCopy> links, Runnable unpin) {
    this.path = path;
    this.links = links;
    this.unpin = unpin;
  }

  public Path path() {
    return path;
  }

  /** Returns the name of a file that has been changed, replaced or removed, if there is one. */
  public Optional<String> changedFile() {
    return links.entrySet().stream()
        .filter(link -> !link.getValue().stillIntact(link.getKey()))
        .map(link -> path.relativize(link.getKey()).toString())
        .findAny();
  }

  /**
   * The same for a task that used only what was read up to some moment. Files that were whole after
   * that moment are not read again.
   *
   * @param reading names the moment, or is 0 if the task may have read them itself
   */
  public Optional<String> changedFile(long reading) {
    if (soundReadings.contains(reading) && looksUntouched()) {
      return Optional.empty();
    }
    Optional<String> changed = changedFile();
    if (changed.isEmpty() && reading != 0) {
      soundReadings.add(reading);
    }
    return changed;
  }

  /** Whether every file has its size and time. A change is then the disk's work, not a task's. */
  public boolean looksUntouched() {
    return links.entrySet().stream()
        .allMatch(link -> link.getValue().looksUntouched(link.getKey()));
  }

  public String sha256(String name) throws IOException {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      Files.copy(
          path.resolve(name), new DigestOutputStream(OutputStream.nullOutputStream(), digest));
      return HexFormat.of().formatHex(digest.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has SHA-256", e);
    }
  }

  /** Lets the cache evict the copies. Call it once. The folder is the caller's to remove. */
  @Override
  public void close() {
    unpin.run();
  }
}
