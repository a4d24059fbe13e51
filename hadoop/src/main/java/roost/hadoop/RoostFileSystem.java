package roost.hadoop;

import com.google.protobuf.ByteString;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.URI;
import java.util.EnumSet;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.CompositeCrcFileChecksum;
import org.apache.hadoop.fs.ContentSummary;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileAlreadyExistsException;
import org.apache.hadoop.fs.FileChecksum;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.ParentNotDirectoryException;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathFilter;
import org.apache.hadoop.fs.PathIsNotEmptyDirectoryException;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.util.DataChecksum;
import org.apache.hadoop.util.Progressable;
import org.apache.hadoop.util.functional.RemoteIterators;
import org.jspecify.annotations.Nullable;
import roost.client.RoostClient;
import roost.client.RoostInputStream;
import roost.client.cluster.Namespace;
import roost.client.cluster.RoostPaths;
import roost.client.write.Description;
import roost.wire.Asker;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Remove;
import roost.wire.proto.Replaces;
import roost.wire.proto.Totals;

/** {@code roost://}, over the Java client. Thread-safe. */
public final class RoostFileSystem extends FileSystem {
  private static final String SCHEME = "roost";

  /** Every file that ends with the CRC32C of the rest has this one. */
  private static final int CRC_OF_ANY_SELF_CHECKED_FILE = 0x48674bc7;

  private record Connection(URI uri, RoostClient client, Replaces overwrites) {}

  private interface Call<T> {
    T on(String path) throws IOException;
  }

  private volatile @Nullable Connection connection;
  private volatile Path workingFolder = new Path("/");
  private volatile boolean closed;

  @Override
  public void initialize(URI name, Configuration conf) throws IOException {
    super.initialize(name, conf);
    setConf(conf);
    Committers.makeDefault(conf);
    Settings settings = Settings.of(name, conf);
    workingFolder = new Path(SCHEME, name.getAuthority(), "/");
    connection = new Connection(workingFolder.toUri(), settings.connect(), settings.overwrites());
  }

  @Override
  public String getScheme() {
    return SCHEME;
  }

  @Override
  public URI getUri() {
    return connection().uri();
  }

  /** There are no delegation tokens, and a cluster's name is no host to look up. */
  @Override
  public @Nullable String getCanonicalServiceName() {
    return null;
  }

  @Override
  public FSDataInputStream open(Path file, int bufferSize) throws IOException {
    return new FSDataInputStream(new SeekingStream(call(file, this::openFile), statistics));
  }

  private RoostInputStream openFile(String path) throws IOException {
    try {
      return client().open(path);
    } catch (RoostException e) {
      throw e.code() == ErrorCode.INVALID && isFolder(path)
          ? new FileNotFoundException(e.getMessage())
          : e;
    }
  }

  @Override
  public FSDataOutputStream create(
      Path file,
      FsPermission permission,
      boolean overwrite,
      int bufferSize,
      short replication,
      long blockSize,
      @Nullable Progressable progress)
      throws IOException {
    Replaces replaces = overwrite ? connection().overwrites() : Replaces.NO_FILE;
    return call(
        file,
        path -> {
          requireRoom(path, replaces);
          NamedFile name = NamedFile.newBuilder().setPath(path).setReplaces(replaces).build();
          Asker writer = SameFolder.writerIn(client(), RoostPaths.parent(path));
          return new SavingStream(client().create(name, Description.md5(), writer), statistics);
        });
  }

  /** Hadoop's callers expect a refusal at once. The close checks again, and decides. */
  private void requireRoom(String path, Replaces replaces) throws IOException {
    Entry obstacle = namespace().obstacle(path, replaces);
    if (obstacle == null) {
      return;
    }
    if (!obstacle.getPath().equals(path)) {
      throw new ParentNotDirectoryException(obstacle.getPath() + " is a file, not a folder");
    }
    boolean settingHelps = replaces == Replaces.EMPTY_FILE && !obstacle.getFolder();
    throw new FileAlreadyExistsException(
        path
            + " already exists. Remove it, or "
            + (settingHelps
                ? "set " + Settings.OVERWRITE + "=true to replace files that aren't empty."
                : "choose another path."));
  }

  @Override
  public FSDataOutputStream createNonRecursive(
      Path file,
      FsPermission permission,
      EnumSet<CreateFlag> flags,
      int bufferSize,
      short replication,
      long blockSize,
      @Nullable Progressable progress)
      throws IOException {
    Path parent = makeQualified(file).getParent();
    if (parent != null && !exists(parent)) {
      throw new FileNotFoundException(parent + " does not exist");
    }
    return create(
        file,
        permission,
        flags.contains(CreateFlag.OVERWRITE),
        bufferSize,
        replication,
        blockSize,
        progress);
  }

  @Override
  public FSDataOutputStream append(Path file, int bufferSize, @Nullable Progressable progress) {
    throw new UnsupportedOperationException(
        "Cannot append to " + file + ": Roost's files are written once. Write a new file.");
  }

  /** Moves into the target if that is a folder. As on HDFS, most refusals return false. */
  @Override
  public boolean rename(Path source, Path target) throws IOException {
    String to = pathOf(target);
    return call(
        source,
        from ->
            move(from, to)
                || (isFolder(to)
                    && !from.equals("/")
                    && move(from, RoostPaths.child(to, makeQualified(source).getName()))));
  }

  private boolean move(String from, String to) throws IOException {
    if (from.equals(to)) {
      return client().exists(from);
    }
    if (to.startsWith(RoostPaths.child(from, ""))) {
      return false;
    }
    try {
      client().move(from, to);
      return true;
    } catch (RoostException e) {
      if (e.code() == ErrorCode.NOT_FOUND || e.code() == ErrorCode.ALREADY_EXISTS) {
        return false;
      }
      throw e;
    }
  }

  /** Unlike {@link #rename}, it fails if the target exists. */
  void moveExactly(Path source, Path target) throws IOException {
    client().move(pathOf(source), pathOf(target));
  }

  void merge(Path source, Path target) throws IOException {
    new FolderMerge(client(), pathOf(source), pathOf(target)).run();
  }

  private boolean isFolder(String path) throws IOException {
    Entry entry = namespace().find(path);
    return entry != null && entry.getFolder();
  }

  /** Moves it to Roost's trash. The root is never removed. */
  @Override
  public boolean delete(Path entry, boolean recursive) throws IOException {
    if (!makeQualified(entry).isRoot()) {
      return call(entry, path -> remove(path, recursive));
    }
    if (!recursive && listStatus(entry).length > 0) {
      throw new PathIsNotEmptyDirectoryException(entry.toString());
    }
    return false;
  }

  private boolean remove(String path, boolean recursive) throws IOException {
    try {
      // A committer removes its empty _temporary after every write.
      Remove.Builder remove = Remove.newBuilder().setPath(path).setRecursive(recursive);
      remove.setToTrash(true).setUnlistedIfNoFiles(true);
      client().meta().mutate(Command.newBuilder().setRemove(remove));
      return true;
    } catch (RoostException e) {
      if (e.code() == ErrorCode.NOT_FOUND) {
        return false;
      }
      throw e;
    }
  }

  @Override
  public boolean mkdirs(Path folder, FsPermission permission) throws IOException {
    return call(
        folder,
        path -> {
          Committers.checkNewFolder(path, client());
          client().makeFolder(path);
          return true;
        });
  }

  @Override
  public FileStatus getFileStatus(Path entry) throws IOException {
    return call(entry, statuses()::of);
  }

  @Override
  public FileStatus[] listStatus(Path folder) throws IOException {
    try {
      return call(folder, statuses()::list).toArray(FileStatus[]::new);
    } catch (IOException e) {
      if (e instanceof FileNotFoundException || !Callers.dropWhatTheyCannotList()) {
        throw e;
      }
      return new FileStatus[] {new FailedListing(folder, e)};
    }
  }

  @Override
  protected RemoteIterator<LocatedFileStatus> listLocatedStatus(Path folder, PathFilter filter)
      throws IOException {
    return RemoteIterators.remoteIteratorFromIterator(
        call(folder, statuses()::listLocated).stream()
            .filter(status -> filter.accept(status.getPath()))
            .iterator());
  }

  @Override
  public BlockLocation @Nullable [] getFileBlockLocations(
      @Nullable FileStatus file, long start, long length) throws IOException {
    if (file == null || file.isDirectory() || start < 0 || length < 0) {
      return super.getFileBlockLocations(file, start, length);
    }
    return call(file.getPath(), path -> statuses().locate(path, start, length));
  }

  @Override
  public ContentSummary getContentSummary(Path top) throws IOException {
    Entry entry = call(top, path -> namespace().look(path).getEntry());
    Totals totals = Namespace.totals(entry);
    return new ContentSummary.Builder()
        .length(totals.getBytes())
        .fileCount(totals.getFiles())
        .directoryCount(totals.getFolders() + (entry.getFolder() ? 1 : 0))
        .spaceConsumed(Statuses.COPIES * totals.getBytes())
        .build();
  }

  /** None where DistCp would take one of another kind or block size for a corruption. */
  @Override
  public @Nullable FileChecksum getFileChecksum(Path file, long length) throws IOException {
    boolean composite =
        "COMPOSITE_CRC".equalsIgnoreCase(getConf().getTrimmed("dfs.checksum.combine.mode"));
    if (!composite && !Callers.decideWhetherToUpdate()) {
      return null;
    }
    Entry entry = call(file, path -> namespace().look(path).getEntry());
    if (entry.getFolder()) {
      return null;
    }
    FileData data = entry.getData();
    if (!composite) {
      return entry.getRestricted()
          ? null
          : new HdfsChecksum(this, file, data.getSize(), storedMd5(data));
    }
    int crc =
        data.hasCrc32C() && length >= data.getSize() ? data.getCrc32C() : readCrc(file, length);
    if (crc == CRC_OF_ANY_SELF_CHECKED_FILE && Callers.decideWhetherToUpdate()) {
      return new HdfsChecksum(this, file, data.getSize(), storedMd5(data));
    }
    return new CompositeCrcFileChecksum(crc, DataChecksum.Type.CRC32C, HdfsChecksum.CHUNK_BYTES);
  }

  private static byte @Nullable [] storedMd5(FileData data) {
    ByteString md5 = data.getMd5().isEmpty() ? data.getLaterMd5() : data.getMd5();
    return md5.isEmpty() ? null : md5.toByteArray();
  }

  private int readCrc(Path file, long length) throws IOException {
    CRC32C crc = new CRC32C();
    byte[] buffer = new byte[64 << 10];
    try (FSDataInputStream in = open(file)) {
      for (int count; length > 0 && (count = in.read(buffer)) > 0; length -= count) {
        crc.update(buffer, 0, (int) Math.min(count, length));
      }
    }
    return (int) crc.getValue();
  }

  @Override
  public long getDefaultBlockSize(Path file) {
    return Statuses.BLOCK_BYTES;
  }

  @Override
  public short getDefaultReplication(Path file) {
    return Statuses.COPIES;
  }

  @Override
  public Path getWorkingDirectory() {
    return workingFolder;
  }

  @Override
  public void setWorkingDirectory(Path folder) {
    workingFolder = makeQualified(folder);
  }

  @Override
  public synchronized void close() throws IOException {
    try {
      super.close();
    } finally {
      if (connection != null && !closed) {
        closed = true;
        connection().client().close();
      }
    }
  }

  private <T> T call(Path path, Call<T> call) throws IOException {
    try {
      return call.on(pathOf(path));
    } catch (RoostException e) {
      throw Errors.typed(e);
    }
  }

  private String pathOf(Path path) throws RoostException {
    return RoostPaths.normalize("/" + makeQualified(path).toUri().getPath());
  }

  private Connection connection() {
    return Objects.requireNonNull(connection, "The file system is not initialized");
  }

  private RoostClient client() throws IOException {
    if (closed) {
      throw new IOException("The file system " + getUri() + " is closed");
    }
    return connection().client();
  }

  private Namespace namespace() throws IOException {
    return new Namespace(client().meta());
  }

  private Statuses statuses() throws IOException {
    return new Statuses(getUri(), namespace());
  }
}
