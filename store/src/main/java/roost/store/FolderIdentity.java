package roost.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import roost.wire.RoostException;
import roost.wire.Syncs;
import roost.wire.WorkerFolder;
import roost.wire.proto.ErrorCode;

/** The file in a worker's folder that says whose it is, in which format, and beside which disks. */
final class FolderIdentity {
  static final String DRAFT = WorkerFolder.IDENTITY + ".new";

  private static final String FORMAT = "1";
  private static final String MOUNT_OF = "mount.";

  private final Path root;
  private final Properties values = new Properties();
  private boolean found;

  /** Reads it, if there is one. That of another worker or format is refused. */
  FolderIdentity(Path root, String name) throws IOException {
    this.root = root;
    try (Reader reader = Files.newBufferedReader(root.resolve(WorkerFolder.IDENTITY), UTF_8)) {
      values.load(reader);
      found = true;
    } catch (NoSuchFileException e) {
      values.putAll(Map.of("format", FORMAT, "name", name));
    }
    String format = values.getProperty("format", "unknown");
    if (!format.equals(FORMAT)) {
      throw refusal(
          "has format " + format + ", and this version reads format " + FORMAT,
          "Run the version of Roost that wrote it");
    }
    if (!name.equals(values.getProperty("name"))) {
      throw refusal(
          "belongs to worker " + values.getProperty("name") + ", not to " + name,
          "Use that name, or another folder");
    }
  }

  /** Whether the folder had no such file. */
  boolean isNew() {
    return !found;
  }

  /** Empty until the worker has first registered. */
  String clusterId() {
    return values.getProperty("cluster", "");
  }

  /** For each of the worker's folders, the mount point that it lay under when this one was used. */
  Map<Path, String> mounts() {
    Map<Path, String> mounts = new HashMap<>();
    for (String key : values.stringPropertyNames()) {
      if (key.startsWith(MOUNT_OF)) {
        mounts.put(Path.of(key.substring(MOUNT_OF.length())), values.getProperty(key));
      }
    }
    return mounts;
  }

  void requireCluster(String clusterId) throws RoostException {
    if (!clusterId().isEmpty() && !clusterId().equals(clusterId)) {
      throw refusal(
          "belongs to cluster " + clusterId() + ", not to " + clusterId,
          "Check the folders and the metadata addresses");
    }
  }

  /** Ties the folder to a cluster, for good. */
  void join(String clusterId) throws IOException {
    if (clusterId().isEmpty()) {
      values.setProperty("cluster", clusterId);
      save();
    }
  }

  void remember(Map<Path, String> mounts) throws IOException {
    if (!mounts.equals(mounts()) && !DiskProbe.isFull(root)) {
      values.keySet().removeIf(key -> key.toString().startsWith(MOUNT_OF));
      mounts.forEach((folder, mount) -> values.setProperty(MOUNT_OF + folder, mount));
      save();
    }
  }

  void save() throws IOException {
    Path draft = root.resolve(DRAFT);
    try (Writer writer = Files.newBufferedWriter(draft, UTF_8)) {
      values.store(writer, "Whose blocks this folder holds");
    }
    Syncs.sync(draft);
    Files.move(draft, root.resolve(WorkerFolder.IDENTITY), ATOMIC_MOVE);
    Syncs.sync(root);
  }

  RoostException refusal(String cause, String nextStep) {
    return new RoostException(
        ErrorCode.INVALID,
        "The folder %s %s. Nothing was changed. %s.".formatted(root, cause, nextStep));
  }
}
