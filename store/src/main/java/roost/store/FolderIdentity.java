package roost.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import java.util.zip.CRC32C;
import roost.folders.Syncs;
import roost.folders.WorkerFolder;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/** The file in a worker's folder that says whose it is, in which format, and beside which disks. */
final class FolderIdentity {
  static final String DRAFT = WorkerFolder.IDENTITY + ".new";

  private static final String FORMAT = "2";

  /** Format 1 differs only in that it has no spent ids, and no id of ten digits. */
  private static final Set<String> READABLE = Set.of("1", FORMAT);

  private static final String MOUNT_OF = "mount.";
  private static final String CHECKSUM = "checksum";

  private final Path root;
  private final String name;
  private final Properties values = new Properties();
  private boolean found;

  FolderIdentity(Path root, String name) {
    this.root = root;
    this.name = name;
  }

  /**
   * Reads the file, if there is one. That of another worker or format is refused. A damaged one is
   * the disk's failure, and not the operator's mistake.
   */
  void read() throws IOException {
    try (Reader reader = Files.newBufferedReader(root.resolve(WorkerFolder.IDENTITY), UTF_8)) {
      values.load(reader);
      found = true;
    } catch (NoSuchFileException e) {
      values.putAll(Map.of("format", FORMAT, "name", name));
    } catch (IllegalArgumentException | CharacterCodingException e) {
      throw new IOException("its " + WorkerFolder.IDENTITY + " is damaged", e);
    }
    String format = values.getProperty("format", "unknown");
    if (isDamaged()) {
      throw new IOException(
          "its %s is damaged, or was edited. It has format %s, and belongs to worker %s"
              .formatted(WorkerFolder.IDENTITY, format, values.getProperty("name", "unknown")));
    }
    if (!READABLE.contains(format)) {
      throw refusal(
          "has format " + format + ", and this version reads formats up to " + FORMAT,
          "Run the version of Roost that wrote it");
    }
    if (!name.equals(values.getProperty("name"))) {
      throw refusal(
          "belongs to worker " + values.getProperty("name") + ", not to " + name,
          "Use that name, or another folder");
    }
  }

  /** Earlier versions wrote no checksum. */
  private boolean isDamaged() {
    return !values.containsKey("format")
        || (READABLE.contains(values.getProperty("format")) && !values.containsKey("name"))
        || !values.getProperty(CHECKSUM, checksum()).equals(checksum());
  }

  private String checksum() {
    CRC32C crc = new CRC32C();
    for (String key : new TreeSet<>(values.stringPropertyNames())) {
      if (!key.equals(CHECKSUM)) {
        crc.update((key + "=" + values.getProperty(key) + "\n").getBytes(UTF_8));
      }
    }
    return Long.toHexString(crc.getValue());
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
    boolean older = !FORMAT.equals(values.getProperty("format")) || !values.containsKey(CHECKSUM);
    if (clusterId().isEmpty() || (older && !DiskProbe.isFull(root))) {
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
    Writer text = new StringWriter();
    values.setProperty("format", FORMAT);
    values.setProperty(CHECKSUM, checksum());
    values.store(text, "Whose blocks this folder holds");
    Syncs.replace(root.resolve(WorkerFolder.IDENTITY), text.toString().getBytes(UTF_8));
  }

  RoostException refusal(String cause, String nextStep) {
    return new RoostException(
        ErrorCode.INVALID,
        "The folder %s %s. Nothing was changed. %s.".formatted(root, cause, nextStep));
  }
}
