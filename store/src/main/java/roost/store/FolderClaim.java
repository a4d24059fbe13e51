package roost.store;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.folders.Presence;
import roost.folders.Syncs;
import roost.folders.Trees;
import roost.folders.WorkerFolder;
import roost.wire.RoostException;

/**
 * The right to change a worker's folder on one disk: it is locked, in a known format, and this
 * worker's. A {@link RoostException} is the operator's mistake, and any other failure the disk's.
 */
final class FolderClaim implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(FolderClaim.class);
  private static final String LOCK = "worker.lock";
  private static final Pattern FOUND_IN_NEW_FOLDERS =
      Pattern.compile(
          String.join(
              "|",
              "lost\\+found",
              ".*\\.(log|pid)",
              FolderIdentity.DRAFT,
              IdMemory.FILE + ".*",
              LOCK,
              DiskProbe.FILE));

  private final Path root;
  private final FolderIdentity identity;
  private volatile @Nullable FileChannel lock;
  private volatile @Nullable Presence presence;

  FolderClaim(Path root, String name) {
    this.root = root;
    identity = new FolderIdentity(root, name);
  }

  Path root() {
    return root;
  }

  FolderIdentity identity() {
    return identity;
  }

  String mount() throws IOException {
    return Presence.mountPointOf(root);
  }

  /**
   * Checks that a folder that has joined no cluster may be taken as a new disk.
   *
   * @param oldMount what other disks remember of it, if it has been used before
   */
  void requireUsable(@Nullable String oldMount) throws IOException {
    if (!identity.clusterId().isEmpty() || (oldMount == null && !Files.exists(root))) {
      return;
    }
    if (!Files.exists(root)) {
      throw new IOException("the folder is missing");
    }
    if (oldMount != null && !Path.of(mount()).startsWith(oldMount)) {
      throw new IOException("nothing is mounted at " + oldMount);
    }
    if (identity.isNew()) {
      requireUnused(oldMount != null);
    }
  }

  private void requireUnused(boolean known) throws IOException {
    try (Stream<Path> entries = Files.list(root)) {
      Optional<String> foreign =
          entries
              // A task may have made it in the moment after the disk was emptied.
              .filter(entry -> !known || !entry.equals(WorkerFolder.scratch(root)))
              .map(entry -> root.relativize(entry).toString())
              .filter(FOUND_IN_NEW_FOLDERS.asMatchPredicate().negate())
              .findFirst();
      if (foreign.isPresent()) {
        String cause = "holds '" + foreign.get() + "' but no " + WorkerFolder.IDENTITY;
        throw !known
            ? identity.refusal(cause, "Use an empty folder")
            : new IOException("it " + cause);
      }
    }
  }

  void lock() throws IOException {
    Files.createDirectories(root);
    lock = FileChannel.open(root.resolve(LOCK), CREATE, WRITE);
    if (!tryLock(lock)) {
      throw identity.refusal("is in use by another process", "Stop that worker first");
    }
  }

  /** Makes a new, locked folder this worker's. */
  void identify() throws IOException {
    if (identity.isNew()) {
      Syncs.syncWithParents(root);
      identity.save();
    }
    presence = new Presence(root);
  }

  /** Only once it has been identified. */
  Presence presence() {
    return Objects.requireNonNull(presence);
  }

  /** Makes the folder ready for use. */
  void prepare() throws IOException {
    try (Stream<Path> groups = Files.list(Files.createDirectories(WorkerFolder.blocks(root)))) {
      var _ = groups.toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
    try {
      Files.createDirectories(WorkerFolder.tasks(root));
    } catch (IOException e) {
      LOG.warn("Tasks will do without {}: {}", root, DiskSet.cause(e));
    }
    Syncs.sync(root);
    DiskProbe.check(presence(), true);
  }

  /** What a task left may be impossible to delete, and that is no fault of the disk. */
  void clearScratch() throws IOException {
    Path scratch = WorkerFolder.scratch(root);
    try {
      emptyScratch();
    } catch (IOException first) {
      // Or a thread of the last incarnation added a file. It can't follow to the new name.
      Path aside = Files.move(scratch, root.resolve("scratch." + UUID.randomUUID()), ATOMIC_MOVE);
      try {
        Trees.delete(aside);
      } catch (IOException e) {
        LOG.warn(
            "Cannot delete what a task left in {}. Remove it with rm -rf: {}",
            aside,
            DiskSet.cause(e));
      }
    }
  }

  /** The tasks' folder stays, since a full disk may refuse to make it again. */
  private void emptyScratch() throws IOException {
    Path tasks = WorkerFolder.tasks(root);
    if (!Files.isDirectory(tasks, NOFOLLOW_LINKS)) {
      Trees.delete(WorkerFolder.scratch(root));
      return;
    }
    Trees.empty(tasks);
    for (Path entry : Trees.list(WorkerFolder.scratch(root))) {
      if (!entry.equals(tasks)) {
        Trees.delete(entry);
      }
    }
  }

  private static boolean tryLock(FileChannel lock) throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    if (lock != null) {
      lock.close();
    }
  }
}
