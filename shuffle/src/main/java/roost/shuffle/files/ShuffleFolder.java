package roost.shuffle.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;
import roost.folders.Trees;
import roost.throttle.DiskFile;

/** The logs and runs of one shuffle, in a folder on each disk. Thread-safe. */
public final class ShuffleFolder {
  private static final SecureRandom IDS = new SecureRandom();

  final Disks disks;
  final AtomicLongArray bytesByDisk;
  private final List<Path> paths;
  private boolean deleted;

  ShuffleFolder(Disks disks, List<Path> paths) {
    this.disks = disks;
    this.paths = paths;
    bytesByDisk = new AtomicLongArray(paths.size());
  }

  public List<Path> paths() {
    return paths;
  }

  public long bytes() {
    return IntStream.range(0, paths.size()).mapToLong(bytesByDisk::get).sum();
  }

  public long bytesOn(Path disk) {
    return bytesByDisk.get(disks.roots().indexOf(disk));
  }

  /** An empty file with a new id. */
  public ShuffleFile create() throws IOException {
    return create(disks.choose());
  }

  public synchronized ShuffleFile create(int disk) throws IOException {
    if (deleted) {
      throw new NoSuchFileException(paths.get(disk).toString());
    }
    long id = IDS.nextLong();
    if (!disks.isMounted(disk)) {
      throw new IOException("The disk of " + paths.get(disk) + " has gone");
    }
    return disks.changes.make(
        () -> {
          Files.createDirectories(paths.get(disk));
          return new ShuffleFile(
              this, disk, id, DiskFile.create(pathOf(disk, id), disks.throttle()));
        });
  }

  /** Replaces any file of that name. It waits for {@link #delete}, which would miss the new one. */
  public synchronized void rename(ShuffleFile file, String name) throws IOException {
    disks.changes.make(
        () ->
            Files.move(
                file.path(), file.path().resolveSibling(name), StandardCopyOption.ATOMIC_MOVE));
  }

  /** A file that an earlier process wrote, if it is still there. */
  public Optional<ShuffleFile> find(long id) throws IOException {
    for (int disk = 0; disk < paths.size(); disk++) {
      Path path = pathOf(disk, id);
      if (Files.exists(path)) {
        return Optional.of(new ShuffleFile(this, disk, id, DiskFile.open(path, disks.throttle())));
      }
    }
    return Optional.empty();
  }

  private Path pathOf(int disk, long id) {
    return paths.get(disk).resolve(HexFormat.of().toHexDigits(id));
  }

  public void deleteAllBut(Set<Long> ids, String name) throws IOException {
    Set<String> names = ids.stream().map(HexFormat.of()::toHexDigits).collect(Collectors.toSet());
    for (Path folder : paths) {
      try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
        IOConsumer.forAll(
            Trees::delete,
            files.filter(
                file -> !file.endsWith(name) && !names.contains(file.getFileName().toString())));
      }
    }
  }

  /** No file can be made afterwards. */
  public synchronized void delete() throws IOException {
    deleted = true;
    disks.changes.make(
        () -> {
          removeAll();
          return true;
        });
  }

  /** The same without waiting for the disks. */
  public void deleteSoon() {
    disks.changes.removeSoon(paths, this::removeAll);
  }

  private synchronized void removeAll() throws IOException {
    deleted = true;
    IOConsumer.forAll(Trees::delete, paths);
  }
}
