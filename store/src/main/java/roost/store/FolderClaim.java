package roost.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;
import roost.wire.RoostException;
import roost.wire.Syncs;
import roost.wire.WorkerFolder;
import roost.wire.proto.ErrorCode;

/**
 * The right to change a worker's folder on one disk: it is locked, in a known format, and this
 * worker's. A {@link RoostException} is the operator's mistake, and any other failure the disk's.
 */
final class FolderClaim implements Closeable {
  private static final String FORMAT = "1";
  private static final String DRAFT = WorkerFolder.IDENTITY + ".new";
  private static final String LOCK = "worker.lock";
  private static final String PROBE = "disk.probe";
  private static final String MOUNT_OF = "mount.";
  private static final Pattern FOUND_IN_NEW_FOLDERS =
      Pattern.compile("lost\\+found|.*\\.(log|pid)|" + DRAFT + "|" + LOCK + "|" + PROBE);

  /** With less room than this, a failed write means a full disk and not a broken one. */
  private static final long FULL_BELOW_BYTES = 1 << 20;

  private final Path root;
  private final Properties identity = new Properties();
  private boolean saved;
  private @Nullable FileChannel lock;

  private FolderClaim(Path root) {
    this.root = root;
  }

  /** Reads a new folder or this worker's own, and changes nothing. Any other is refused. */
  static FolderClaim inspect(Path root, String name) throws IOException {
    FolderClaim claim = new FolderClaim(root);
    try (Reader reader = Files.newBufferedReader(root.resolve(WorkerFolder.IDENTITY), UTF_8)) {
      claim.identity.load(reader);
      claim.saved = true;
    } catch (NoSuchFileException e) {
      claim.identity.putAll(Map.of("format", FORMAT, "name", name));
    }
    String format = claim.identity.getProperty("format", "unknown");
    if (!format.equals(FORMAT)) {
      throw claim.refusal(
          "has format " + format + ", and this version reads format " + FORMAT,
          "Run the version of Roost that wrote it");
    }
    if (!name.equals(claim.identity.getProperty("name"))) {
      throw claim.refusal(
          "belongs to worker " + claim.identity.getProperty("name") + ", not to " + name,
          "Use that name, or another folder");
    }
    return claim;
  }

  Path root() {
    return root;
  }

  /** Empty until the worker has first registered. */
  String clusterId() {
    return identity.getProperty("cluster", "");
  }

  /** For each of the worker's folders, the mount point that it lay under when this one was used. */
  Map<Path, String> mounts() {
    Map<Path, String> mounts = new HashMap<>();
    for (String key : identity.stringPropertyNames()) {
      if (key.startsWith(MOUNT_OF)) {
        mounts.put(Path.of(key.substring(MOUNT_OF.length())), identity.getProperty(key));
      }
    }
    return mounts;
  }

  String mount() throws IOException {
    FileStore volume = Files.getFileStore(root);
    // Java gives the mount point only in this text. The device's name may change at a boot.
    return volume.toString().replace(" (" + volume.name() + ")", "");
  }

  /**
   * Checks that a folder that has joined no cluster may be taken as a new disk.
   *
   * @param oldMount what other disks remember of it, if it has been used before
   */
  void requireUsable(@Nullable String oldMount) throws IOException {
    if (!clusterId().isEmpty() || (oldMount == null && !Files.exists(root))) {
      return;
    }
    if (!Files.exists(root)) {
      throw new IOException("the folder is missing");
    }
    if (oldMount != null && !Path.of(mount()).startsWith(oldMount)) {
      throw new IOException("nothing is mounted at " + oldMount);
    }
    if (!saved) {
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
        throw !known ? refusal(cause, "Use an empty folder") : new IOException("it " + cause);
      }
    }
  }

  void requireCluster(String clusterId) throws RoostException {
    if (!clusterId().isEmpty() && !clusterId().equals(clusterId)) {
      throw refusal(
          "belongs to cluster " + clusterId() + ", not to " + clusterId,
          "Check the folders and the metadata addresses");
    }
  }

  void lock() throws IOException {
    Files.createDirectories(root);
    lock = FileChannel.open(root.resolve(LOCK), CREATE, WRITE);
    if (!tryLock(lock)) {
      throw refusal("is in use by another process", "Stop that worker first");
    }
  }

  /** Makes a locked folder ready for use. */
  void prepare() throws IOException {
    if (!saved) {
      Syncs.syncWithParents(root);
      save();
    }
    Files.createDirectories(WorkerFolder.blocks(root));
    // Twice, since a thread of the last incarnation may yet add a file.
    if (!FileUtils.deleteQuietly(WorkerFolder.scratch(root).toFile())) {
      FileUtils.deleteDirectory(WorkerFolder.scratch(root).toFile());
    }
    Syncs.sync(root);
    probe(true);
  }

  /** Ties the folder to a cluster, for good. */
  void join(String clusterId) throws IOException {
    if (clusterId().isEmpty()) {
      identity.setProperty("cluster", clusterId);
      save();
    }
  }

  void remember(Map<Path, String> mounts) throws IOException {
    if (!mounts.equals(mounts()) && !isFull()) {
      identity.keySet().removeIf(key -> key.toString().startsWith(MOUNT_OF));
      mounts.forEach((folder, mount) -> identity.setProperty(MOUNT_OF + folder, mount));
      save();
    }
  }

  /** Fails unless the folder is still there and can be written. Only a write reaches the device. */
  void probe(boolean write) throws IOException {
    try {
      Files.size(root.resolve(WorkerFolder.IDENTITY));
    } catch (NoSuchFileException e) {
      throw new IOException("it was emptied or unmounted", e);
    }
    try (FileChannel file = FileChannel.open(root.resolve(PROBE), CREATE, WRITE)) {
      if (write) {
        file.write(ByteBuffer.allocate(1), 0);
        file.force(false);
      }
    } catch (IOException e) {
      if (!Files.isWritable(root) || !isFull()) {
        throw e;
      }
    }
  }

  private boolean isFull() throws IOException {
    return Files.getFileStore(root).getUsableSpace() < FULL_BELOW_BYTES;
  }

  private static boolean tryLock(FileChannel lock) throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  private void save() throws IOException {
    Path draft = root.resolve(DRAFT);
    try (Writer writer = Files.newBufferedWriter(draft, UTF_8)) {
      identity.store(writer, "Whose blocks this folder holds");
    }
    Syncs.sync(draft);
    Files.move(draft, root.resolve(WorkerFolder.IDENTITY), ATOMIC_MOVE);
    Syncs.sync(root);
  }

  private RoostException refusal(String cause, String nextStep) {
    return new RoostException(
        ErrorCode.INVALID,
        "The folder %s %s. Nothing was changed. %s.".formatted(root, cause, nextStep));
  }

  @Override
  public void close() throws IOException {
    if (lock != null) {
      lock.close();
    }
  }
}
