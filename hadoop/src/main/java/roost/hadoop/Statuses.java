package roost.hadoop;

import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.permission.FsPermission;
import roost.client.FileLocation;
import roost.client.cluster.EntryStream;
import roost.client.cluster.Namespace;
import roost.wire.proto.Entry;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.WorkerInfo;

/** Describes a cluster's entries, and where their bytes are, in Hadoop's types. */
record Statuses(URI cluster, Namespace namespace) {
  /** Hadoop cuts its input by this. Roost's files begin and end anywhere in a block. */
  static final long BLOCK_BYTES = 128 << 20;

  static final short COPIES = 3;

  /** A listing with locations costs more than asking for those of so few files. */
  private static final int FEW_FILES = 32;

  private static final FsPermission FILE = FsPermission.createImmutable((short) 0644);
  private static final FsPermission FOLDER = FsPermission.createImmutable((short) 0777);

  FileStatus of(String path) throws IOException {
    return status(namespace.look(path).getEntry());
  }

  /** Spark asks for each file's locations in turn, unless the listing has them. */
  List<? extends FileStatus> list(String path) throws IOException {
    List<FileStatus> statuses = new ArrayList<>();
    try (EntryStream entries = namespace.list(path, false, false)) {
      for (int files = 0; files <= FEW_FILES; ) {
        Entry entry = entries.next();
        if (entry == null) {
          return statuses;
        }
        statuses.add(status(entry));
        files += entry.getFolder() ? 0 : 1;
      }
    }
    return listLocated(path);
  }

  List<LocatedFileStatus> listLocated(String path) throws IOException {
    try (EntryStream entries = namespace.list(path, false, true)) {
      List<Entry> all = new ArrayList<>();
      for (Entry entry = entries.next(); entry != null; entry = entries.next()) {
        all.add(entry);
      }
      Map<Integer, GroupLocation> groups = Namespace.byGroup(entries.locations());
      return all.stream()
          .map(
              entry ->
                  new LocatedFileStatus(
                      status(entry),
                      entry.getFolder() ? null : blocks(Namespace.locate(entry.getData(), groups))))
          .toList();
    }
  }

  BlockLocation[] locate(String path, long start, long length) throws IOException {
    return blocks(
        namespace.locate(path).stream()
            .filter(part -> part.offset() + part.length() > start && part.offset() - start < length)
            .toList());
  }

  /** Joins neighbours on the same workers, since Spark runs a task beside its longest block. */
  private static BlockLocation[] blocks(List<FileLocation> parts) {
    List<BlockLocation> blocks = new ArrayList<>();
    for (int i = 0; i < parts.size(); ) {
      FileLocation first = parts.get(i);
      long length = 0;
      while (i < parts.size() && parts.get(i).replicas().equals(first.replicas())) {
        length += parts.get(i++).length();
      }
      List<WorkerInfo> live = first.replicas().stream().filter(w -> !w.getSilent()).toList();
      blocks.add(
          new BlockLocation(
              live.stream().map(WorkerInfo::getAddress).toArray(String[]::new),
              live.stream().map(WorkerInfo::getMachine).toArray(String[]::new),
              live.stream()
                  .map(w -> "/" + w.getRack() + "/" + w.getMachine())
                  .toArray(String[]::new),
              first.offset(),
              length));
    }
    return blocks.toArray(BlockLocation[]::new);
  }

  private FileStatus status(Entry entry) {
    boolean folder = entry.getFolder();
    return new FileStatus(
        entry.getData().getSize(),
        folder,
        folder ? 0 : COPIES,
        folder ? 0 : BLOCK_BYTES,
        entry.getSavedMillis(),
        0,
        folder ? FOLDER : FILE,
        entry.getOwner(),
        entry.getOwner(),
        new Path(cluster.getScheme(), cluster.getAuthority(), entry.getPath()));
  }
}
