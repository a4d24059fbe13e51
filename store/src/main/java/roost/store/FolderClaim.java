package roost.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import roost.wire.RoostException;
import roost.wire.WorkerFolder;
import roost.wire.proto.ErrorCode;

/** The right to change a worker's folder: it is locked, in a known format, and this worker's. */
public final class FolderClaim implements AutoCloseable {
  private static final String FORMAT = "1";
  private static final String IDENTITY = "worker.properties";
  private static final String DRAFT = IDENTITY + ".new";
  private static final String LOCK = "worker.lock";
  private static final Pattern FOUND_IN_NEW_FOLDERS =
      Pattern.compile("lost\\+found|.*\\.(log|pid)|" + DRAFT + "|" + LOCK);

  private final WorkerFolder folder;
  private final FileChannel lock;
  private final Properties identity;

  private FolderClaim(WorkerFolder folder, FileChannel lock, Properties identity) {
    this.folder = folder;
    this.lock = lock;
    this.identity = identity;
  }

  /** Claims a new folder or this worker's own. Any other is refused, and left as it was. */
  public static FolderClaim acquire(WorkerFolder folder, String name) throws IOException {
    Path root = folder.disks().getFirst();
    Files.createDirectories(root);
    readIdentity(root, name); // Before the lock file is made, so that a refusal leaves nothing.
    FileChannel lock = FileChannel.open(root.resolve(LOCK), CREATE, WRITE);
    try {
      if (!tryLock(lock)) {
        throw refusal(root, "is in use by another process", "Stop that worker first");
      }
      FolderClaim claim = new FolderClaim(folder, lock, readIdentity(root, name));
      if (!Files.exists(root.resolve(IDENTITY))) {
        claim.save();
      }
      Files.createDirectories(WorkerFolder.blocks(root));
      sync(root);
      sync(root.toAbsolutePath().resolve(".."));
      return claim;
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  public WorkerFolder folder() {
    return folder;
  }

  /** Empty until the worker has first registered. */
  String clusterId() {
    return identity.getProperty("cluster", "");
  }

  /** Ties the folder to a cluster, for good. */
  void join(String clusterId) throws IOException {
    if (clusterId().isEmpty()) {
      identity.setProperty("cluster", clusterId);
      save();
    } else if (!clusterId().equals(clusterId)) {
      throw refusal(
          folder.disks().getFirst(),
          "belongs to cluster " + clusterId() + ", not to " + clusterId,
          "Check the metadata addresses");
    }
  }

  private static Properties readIdentity(Path root, String name) throws IOException {
    Properties identity = new Properties();
    if (!Files.exists(root.resolve(IDENTITY))) {
      requireUnused(root);
      identity.setProperty("format", FORMAT);
      identity.setProperty("name", name);
      return identity;
    }
    try (Reader reader = Files.newBufferedReader(root.resolve(IDENTITY), UTF_8)) {
      identity.load(reader);
    }
    String format = identity.getProperty("format", "unknown");
    if (!format.equals(FORMAT)) {
      throw refusal(
          root,
          "has format " + format + ", and this version reads format " + FORMAT,
          "Run the version of Roost that wrote it");
    }
    if (!name.equals(identity.getProperty("name"))) {
      throw refusal(
          root,
          "belongs to worker " + identity.getProperty("name") + ", not to " + name,
          "Use that name, or another folder");
    }
    return identity;
  }

  private static void requireUnused(Path root) throws IOException {
    try (Stream<Path> entries = Files.list(root)) {
      Optional<String> foreign =
          entries
              .map(entry -> root.relativize(entry).toString())
              .filter(FOUND_IN_NEW_FOLDERS.asMatchPredicate().negate())
              .findFirst();
      if (foreign.isPresent()) {
        throw refusal(
            root, "holds '" + foreign.get() + "' but no " + IDENTITY, "Use an empty folder");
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

  private void save() throws IOException {
    Path draft = folder.disks().getFirst().resolve(DRAFT);
    try (Writer writer = Files.newBufferedWriter(draft, UTF_8)) {
      identity.store(writer, "Whose blocks this folder holds");
    }
    sync(draft);
    Files.move(draft, folder.disks().getFirst().resolve(IDENTITY), ATOMIC_MOVE);
    sync(folder.disks().getFirst());
  }

  private static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }

  private static RoostException refusal(Path root, String cause, String nextStep) {
    return new RoostException(
        ErrorCode.INVALID,
        "The folder %s %s. Nothing was changed. %s.".formatted(root, cause, nextStep));
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
