package roost.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import roost.client.cluster.EntryStream;
import roost.client.cluster.Namespace;
import roost.client.cluster.RoostPaths;
import roost.client.cluster.Workers;
import roost.client.read.BlockReader;
import roost.client.read.LocalBlocks;
import roost.client.read.ReadScope;
import roost.client.tree.ImportSource;
import roost.client.tree.TreeGet;
import roost.client.tree.TreeImport;
import roost.client.tree.TreePut;
import roost.client.write.BlockWriter;
import roost.client.write.Description;
import roost.client.write.NewFile;
import roost.client.write.StreamUpload;
import roost.folders.WorkerFolder;
import roost.throttle.Throttle;
import roost.wire.Asker;
import roost.wire.Checksums;
import roost.wire.MetaClient;
import roost.wire.RackBudget;
import roost.wire.RoostException;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Chown;
import roost.wire.proto.Command;
import roost.wire.proto.Empty;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FileData;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.Health;
import roost.wire.proto.Move;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Provenance;
import roost.wire.proto.Replaces;
import roost.wire.proto.StatReply;
import roost.wire.proto.Totals;
import roost.wire.proto.WorkerInfo;

/**
 * Roost's files, for Java programs. Thread-safe: one client serves a whole process.
 *
 * <p>Paths are absolute. Calls ride through failed workers and changes of leader. What is left
 * comes as a {@link RoostException}, whose code says whether anything changed.
 *
 * {@snippet :
 * try (RoostClient roost = RoostClient.connect(ClientConfig.load(Path.of("client.conf")), null)) {
 *   roost.put(Path.of("cohort"), "/cohorts/2027");
 *   try (InputStream in = roost.open("/cohorts/2027/samples.tsv")) {
 *     in.transferTo(System.out);
 *   }
 * }
 * }
 */
public final class RoostClient implements AutoCloseable {
  private final MetaClient meta;
  private final Namespace namespace;
  private final Workers workers;
  private final BlockReader reader;
  private final BlockWriter writer;
  private final boolean ownsConnections;

  private RoostClient(MetaClient meta, Workers workers, @Nullable LocalBlocks local) {
    this.meta = meta;
    this.workers = workers;
    namespace = new Namespace(meta);
    reader = new BlockReader(meta, workers, local);
    writer =
        new BlockWriter(
            meta, workers, reader, local == null ? RackBudget.UNLIMITED : local.throttle());
    ownsConnections = local == null;
  }

  /**
   * Makes a client, which opens connections as it needs them.
   *
   * @param node the worker to read and write through, or null for the one on this host, if any
   */
  public static RoostClient connect(ClientConfig config, @Nullable String node) {
    return over(new MetaClient(config.rpc(), config.metaAddresses()), node);
  }

  /** As {@link #connect}, over connections that the caller has set up. The client closes them. */
  public static RoostClient over(MetaClient meta, @Nullable String node) {
    return new RoostClient(meta, Workers.near(meta, node), null);
  }

  /**
   * Makes a client for a worker or its runner. Given the worker's folder, it reads the block files
   * there.
   */
  public static RoostClient onWorker(
      MetaClient meta, WorkerInfo worker, @Nullable WorkerFolder folder, Throttle throttle) {
    LocalBlocks local = new LocalBlocks(meta.rpc(), worker, folder, throttle);
    return new RoostClient(meta, Workers.on(meta, worker), local);
  }

  public RoostInputStream open(String path) throws IOException {
    return open(path, new ReadMeter());
  }

  public RoostInputStream open(String path, ReadMeter meter) throws IOException {
    StatReply file = namespace.statFile(RoostPaths.normalize(path));
    return open(file.getEntry().getData(), file.getLocationsList(), meter);
  }

  RoostInputStream open(FileData data, List<GroupLocation> locations, ReadMeter meter) {
    return new RoostInputStream(data, new ReadScope(reader, locations, meter, data, false));
  }

  /** Reads every copy of a file. Fails with UNAVAILABLE unless three machines have each byte. */
  public void requireCopies(StatReply file) throws IOException {
    reader.requireCopies(file);
  }

  /** Opens a file whose extents are known and that many machines read, through the rack's cache. */
  public RoostInputStream openShared(
      FileData data, List<GroupLocation> locations, ReadMeter meter) {
    return new RoostInputStream(data, new ReadScope(reader, locations, meter, data, true));
  }

  /**
   * Starts a new file. It appears, with its parents, when its close returns. If the path is taken,
   * a write or the close fails with ALREADY_EXISTS.
   */
  public RoostOutputStream create(String path) throws IOException {
    return create(path, Replaces.NO_FILE);
  }

  /**
   * The same, but the close may replace a file that the caller may remove. In one step, the old
   * file goes to the {@link #trash} and the new one appears.
   */
  public RoostOutputStream create(String path, Replaces replaces) throws IOException {
    NamedFile.Builder name = NamedFile.newBuilder().setPath(RoostPaths.normalize(path));
    return create(name.setReplaces(replaces).build(), Description.md5());
  }

  /** The same, for callers that speak the protocol. The path must be normalized. */
  public RoostOutputStream create(NamedFile name, Description description) {
    return create(name, description, Asker.CALLER);
  }

  /** The same for a client of the caller's. */
  public RoostOutputStream create(NamedFile name, Description description, Asker asker) {
    return new NewFile(namespace, writer, name, description, asker);
  }

  /** Saves a stream as a new file, or nothing if reading it fails. */
  public void put(InputStream source, String path, Progress progress) throws IOException {
    new TreePut(namespace, workers, writer, progress).put(source, RoostPaths.normalize(path));
  }

  /**
   * Saves a local file, or a folder's content under the path, spread over the workers. Never
   * overwrites. Each file is saved whole or not at all; a failure says how many were.
   */
  public void put(Path local, String path) throws IOException {
    put(local, path, new Progress());
  }

  public void put(Path local, String path, Progress progress) throws IOException {
    new TreePut(namespace, workers, writer, progress).put(local, RoostPaths.normalize(path));
  }

  /**
   * As {@link #put(Path, String, Progress)}, but passes over the files that are stored already. One
   * whose size or modification time is not the one that was stored is left out and fails the put.
   */
  public void resumePut(Path local, String path, Progress progress) throws IOException {
    resumePut(local, path, false, progress);
  }

  /** What was purged from below the path is left out too, unless {@code withPurged}. */
  public void resumePut(Path local, String path, boolean withPurged, Progress progress)
      throws IOException {
    new TreePut(namespace, workers, writer, progress)
        .resume(local, RoostPaths.normalize(path), this::open, withPurged);
  }

  /** Saves files that never lie on a local disk under the path, spread as a folder's are. */
  public void put(Iterator<MemoryFile> files, String path, Progress progress) throws IOException {
    new TreePut(namespace, workers, writer, progress).put(files, RoostPaths.normalize(path));
  }

  /**
   * The same, but spread only over this machine's workers. It suits a tree of which every machine
   * saves an equal part, and spares each a connection to all the others.
   */
  public void putHere(Iterator<MemoryFile> files, String path, Progress progress)
      throws IOException {
    new TreePut(namespace, workers, writer, progress).putHere(files, RoostPaths.normalize(path));
  }

  /** For the tasks of an import job. */
  public TreeImport importer(ImportSource source, String path, Progress progress)
      throws IOException {
    return new TreeImport(
        namespace, this::open, workers, writer, source, RoostPaths.normalize(path), progress);
  }

  /** Copies a file, or a folder's content, to the local path. Never overwrites. */
  public void get(String path, Path local) throws IOException {
    get(path, local, new Progress());
  }

  public void get(String path, Path local, Progress progress) throws IOException {
    new TreeGet(namespace, reader, progress).get(RoostPaths.normalize(path), local);
  }

  public FileStatus stat(String path) throws IOException {
    return status(namespace.look(RoostPaths.normalize(path)).getEntry());
  }

  /** Where a file's bytes are stored, and their checksums. */
  public FileData dataOf(String path) throws IOException {
    return namespace.statFile(RoostPaths.normalize(path)).getEntry().getData();
  }

  /**
   * A file's MD5, in hex. If none is stored, this reads the file, and stores the result if the
   * caller may change the file.
   */
  public String md5(String path) throws IOException {
    StatReply file = namespace.statFile(RoostPaths.normalize(path));
    ByteString md5 = Checksums.knownMd5(file.getEntry().getData());
    if (md5.isEmpty()) {
      md5 = LaterMd5.read(this, file.getEntry(), file.getLocationsList());
      LaterMd5.store(this, file.getEntry(), md5);
    }
    return HexFormat.of().formatHex(md5.toByteArray());
  }

  public boolean exists(String path) throws IOException {
    return namespace.exists(RoostPaths.normalize(path));
  }

  /** Lists what is in a folder. A file lists itself. */
  public Listing list(String path, boolean recursive) throws IOException {
    EntryStream entries = namespace.list(RoostPaths.normalize(path), recursive, false);
    return new Listing() {
      @Override
      public @Nullable FileStatus next() throws IOException {
        Entry entry = entries.next();
        return entry == null ? null : status(entry);
      }

      @Override
      public void close() {
        entries.close();
      }
    };
  }

  /**
   * The wanted files of one listing, for reading them together. Opening them by name could mix them
   * with those of a folder that is moved into place meanwhile.
   *
   * @param wanted is shown the folders too, which are never in the result
   */
  public List<ListedFile> snapshot(String path, boolean recursive, Predicate<FileStatus> wanted)
      throws IOException {
    List<ListedFile> files = new ArrayList<>();
    try (EntryStream entries = namespace.listToRead(RoostPaths.normalize(path), recursive)) {
      List<GroupLocation> locations = entries.locations();
      for (Entry entry = entries.next(); entry != null; entry = entries.next()) {
        if (wanted.test(status(entry)) && !entry.getFolder()) {
          FileData data = entry.getData();
          files.add(new ListedFile(entry.getPath(), () -> open(data, locations, new ReadMeter())));
        }
      }
    }
    return files;
  }

  /** Makes a folder and its parents, or accepts them where they exist. */
  public void makeFolder(String path) throws IOException {
    meta.mutate(Namespace.create(List.of(), List.of(RoostPaths.normalize(path))));
  }

  /**
   * Puts a file or, in one step, a folder in the {@link #trash}. Only an empty one unless {@code
   * recursive}. Fails with DENIED if any of it is somebody else's.
   */
  public void remove(String path, boolean recursive) throws IOException {
    trash().remove(path, recursive);
  }

  /** Removes for good what is at the path, and all that the trash and snapshots hold from there. */
  public void purge(String path, boolean recursive) throws IOException {
    trash().purge(path, recursive);
  }

  /** Shares, groups, withdrawals, quotas and the audit trail. */
  public Access access() {
    return new Access(meta);
  }

  public Snapshots snapshots() {
    return new Snapshots(meta);
  }

  public Trash trash() {
    return new Trash(meta);
  }

  /** For admins: gives a file, or a folder with all that is in it now, to an owner. One step. */
  public void chown(String path, String owner) throws IOException {
    Chown.Builder chown = Chown.newBuilder().setPath(RoostPaths.normalize(path));
    meta.mutate(Command.newBuilder().setChown(chown.setOwner(owner)));
  }

  /** What lies below a folder, at the cost of one look-up. A file counts itself. */
  public Totals totals(String path) throws IOException {
    return Namespace.totals(namespace.look(RoostPaths.normalize(path)).getEntry());
  }

  /** What the job read that wrote this folder. Fails with NOT_FOUND for any other. */
  public Provenance provenance(String output) throws IOException {
    Entry entry = namespace.look(RoostPaths.normalize(output)).getEntry();
    if (!entry.hasProvenance()) {
      throw new RoostException(
          ErrorCode.NOT_FOUND,
          output + " has no record of its inputs. Name the folder that was a job's --output");
    }
    return entry.getProvenance();
  }

  /** Renames a file or a tree in one step. Never overwrites. */
  public void move(String from, String to) throws IOException {
    Move.Builder move = Move.newBuilder().setFrom(RoostPaths.normalize(from));
    meta.mutate(Command.newBuilder().setMove(move.setTo(RoostPaths.normalize(to))));
  }

  /** Where a file's bytes are, in their order. */
  public List<FileLocation> locate(String path) throws IOException {
    return namespace.locate(RoostPaths.normalize(path));
  }

  /** Counts the blocks that lack some or all of their copies. */
  public Health health() throws IOException {
    return meta.call(MetaMethods.HEALTH, Empty.getDefaultInstance());
  }

  /** The metadata service, for callers that speak its protocol. */
  public MetaClient meta() {
    return meta;
  }

  /**
   * Reads here and there in a file whose extents are known, without read-ahead.
   *
   * @param shared whether many readers want the file, so that it should go through the rack's cache
   */
  public FileReader reader(
      FileData data, List<GroupLocation> locations, ReadMeter meter, boolean shared) {
    ReadScope scope =
        shared
            ? new ReadScope(reader, locations, meter, data, true)
            : new ReadScope(reader, locations, meter);
    return scope.reader(data);
  }

  /** Streams all of a file whose extents are known to a channel, with read-ahead. */
  public void download(
      FileData data,
      List<GroupLocation> locations,
      ReadMeter meter,
      boolean shared,
      WritableByteChannel target)
      throws IOException {
    try (var in =
        new RoostInputStream(data, new ReadScope(reader, locations, meter, data, shared))) {
      in.transferTo(target);
    }
  }

  /** Starts to read these ranges ahead. Block order is the fastest. */
  public RangeScan scan(List<FileRange> ranges, List<GroupLocation> locations, ReadMeter meter) {
    return new ReadScope(reader, locations, meter).scan(ranges);
  }

  /** Starts files that one command will commit together. */
  public Upload upload() {
    return new StreamUpload(writer);
  }

  /** Close or abort all streams first. */
  @Override
  public void close() {
    writer.close();
    if (ownsConnections) {
      meta.rpc().close();
    }
  }

  private static FileStatus status(Entry entry) {
    return new FileStatus(
        entry.getPath(),
        entry.getFolder(),
        entry.getData().getSize(),
        entry.getOwner(),
        entry.getSavedMillis(),
        FileChecksums.of(entry.getData()));
  }
}
