package roost.client.tree;

import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.client.MemoryFile;
import roost.client.Progress;
import roost.client.cluster.EntryStream;
import roost.client.cluster.Namespace;
import roost.client.cluster.RoostPaths;
import roost.client.cluster.Workers;
import roost.client.write.Batch;
import roost.client.write.BlockWriter;
import roost.client.write.Lane;
import roost.wire.Asker;
import roost.wire.Numbers;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Occupants;
import roost.wire.proto.Paths;
import roost.wire.proto.WorkerInfo;

/** One put. A tree flows in waves: walk, {@link Spread}, {@link Loader}, {@link Committer}. */
public record TreePut(Namespace namespace, Workers workers, BlockWriter writer, Progress progress) {
  private static final int WALK_THREADS = 8;
  private static final long MEMORY_WAVE_BYTES = 256 << 20;
  private static final int MOST_PIECES = 4;
  private static final int FEWEST_LANES = 4;
  private static final int MOST_LANES = 128;

  /** With more, machines that all load at once starve each other: journal/real-machines.md. */
  private static final long LANES_PER_CORE = 6;

  private static final long MEMORY_PER_LANE = 16 << 20;

  public void put(InputStream source, String path) throws IOException {
    putOne(Channels.newChannel(source), "the input", null, path);
  }

  public void put(Path local, String path) throws IOException {
    BasicFileAttributes attributes = LocalWalk.attributes(local);
    if (attributes.isDirectory()) {
      putTree(local, path);
      return;
    }
    progress.addFound(1, attributes.size());
    Source.OnDisk file = new Source.OnDisk(local, attributes);
    try (FileChannel source = FileChannel.open(local)) {
      int pieces = Numbers.clamp(2 * attributes.size() / workers.blockSize(), 1, MOST_PIECES);
      if (pieces == 1) {
        putOne(source, file.name(), attributes.isRegularFile() ? file : null, path);
      } else {
        putInPieces(file, pieces, path);
      }
    }
  }

  public void resume(Path local, String path, StoredBytes stored, boolean withPurged)
      throws IOException {
    BasicFileAttributes attributes = LocalWalk.attributes(local);
    Skips skips = new Skips(progress);
    Unstored unstored =
        new Unstored(namespace, stored, new FolderOrigin(local, path), path, skips, progress);
    unstored.withPurged(withPurged);
    if (!attributes.isDirectory()) {
      LocalFile file =
          new LocalFile(new Source.OnDisk(local, attributes), path, false, attributes.size());
      if (!unstored.among(List.of(file), ImportEntry::of).isEmpty()) {
        put(local, path);
      }
      skips.failIfAny();
      return;
    }
    // Only what is missing counts as found, so that a progress bar can reach its end.
    try (LocalWalk walk =
        new LocalWalk(local, Exclusions.NONE, path, WALK_THREADS, skips, new Progress())) {
      Committer.Naming naming =
          (batch, files, folders) -> nameMissing(unstored, batch, files, folders);
      putWaves(
          () -> nextMissing(walk, unstored),
          inActiveFormat(naming, path),
          skips,
          path,
          unused -> true);
    }
  }

  /** Goes on without the files that were purged or stored since their look-up. */
  private void nameMissing(
      Unstored unstored, Batch batch, List<NamedFile> files, List<String> folders)
      throws IOException {
    try {
      if (!files.isEmpty() || !folders.isEmpty()) {
        batch.commit(
            files,
            named ->
                Command.newBuilder()
                    .setCreateFiles(
                        unstored.guardedByPurges().addAllFolders(folders).addAllFiles(named)));
      }
    } catch (RoostException e) {
      List<NamedFile> left =
          e.code() == ErrorCode.ALREADY_EXISTS ? unstored.among(files, ImportEntry::of) : files;
      if (left.size() == files.size()) {
        throw e;
      }
      nameMissing(unstored, batch, left, unstored.among(folders, ImportEntry::ofFolder));
      // The committer counts all that it handed over.
      progress.addSaved(left.size() - files.size());
    }
  }

  private List<LocalFile> nextMissing(LocalWalk walk, Unstored unstored) throws IOException {
    while (true) {
      List<LocalFile> found = walk.nextWave();
      List<LocalFile> missing = unstored.among(found, ImportEntry::of);
      if (found.isEmpty() || !missing.isEmpty()) {
        missing.stream()
            .filter(file -> !file.folder())
            .forEach(file -> progress.addFound(1, file.size()));
        return missing;
      }
    }
  }

  /** One pipeline moves a buffer at a time, which is slower than a fast disk. */
  private void putInPieces(Source.OnDisk file, int pieces, String path) throws IOException {
    int format = formatIfFree(path);
    FileData[] written = new FileData[pieces];
    try (Batch batch = writer.batch()) {
      List<Lane> lanes = Stream.generate(() -> batch.lane(null)).limit(pieces).toList();
      try (BoundedWork work = new BoundedWork("put-lane", pieces)) {
        Lane.startTogether(lanes);
        for (int i = 0; i < pieces; i++) {
          int piece = i;
          long start = file.size() * piece / pieces;
          long end = file.size() * (piece + 1) / pieces;
          work.start(
              () -> {
                try {
                  written[piece] = Loader.writePiece(file, start, end, lanes.get(piece), progress);
                } catch (Loader.Unreadable e) {
                  throw unreadable(file.name(), e);
                }
              });
        }
        work.finish();
      } finally {
        lanes.forEach(Lane::close);
      }
      Committer.nameAll(
          batch, List.of(inFormat(Loader.join(file, path, written), format)), List.of());
      progress.addSaved(1);
    }
  }

  /** As {@link Namespace#checkFree}, with the cluster's format from the same call. */
  private int formatIfFree(String path) throws IOException {
    Occupants found = lookAt(path);
    if (found.containsEntries(0)) {
      throw Namespace.taken(found.getEntriesOrThrow(0).getPath());
    }
    return found.getFormat();
  }

  private Occupants lookAt(String path) throws IOException {
    return namespace.occupants(Paths.newBuilder().addPaths(path).build());
  }

  private static NamedFile inFormat(NamedFile file, int format) {
    return format >= Unstored.CTIMES_SINCE_FORMAT
        ? file
        : file.toBuilder().setData(file.getData().toBuilder().clearSourceCtimeNanos()).build();
  }

  private Committer.Naming inActiveFormat(Committer.Naming naming, String path) throws IOException {
    int format;
    try {
      format = lookAt(path).getFormat();
    } catch (RoostException e) {
      throw withOutcome(e, false, path);
    }
    return (batch, files, folders) ->
        naming.name(batch, files.stream().map(file -> inFormat(file, format)).toList(), folders);
  }

  private static RoostException unreadable(String name, Loader.Unreadable e) {
    return new RoostException(
        ErrorCode.INTERNAL, "Cannot read " + name + ": " + e.reason + ". Nothing was saved.", e);
  }

  /** {@code file} is null for a stream, whose size and time say nothing. */
  private void putOne(ReadableByteChannel source, String name, @Nullable Source file, String path)
      throws IOException {
    int format = formatIfFree(path);
    try (Batch batch = writer.batch();
        Lane lane = batch.lane(null).withMd5()) {
      Loader.copy(source, lane, Long.MAX_VALUE, progress);
      if (file != null) {
        Loader.checkUnchanged(file);
      }
      batch.save(
          lane,
          path,
          named -> file == null ? named : inFormat(file.stamp(named), format),
          Asker.CALLER);
      progress.addSaved(1);
    } catch (Loader.Unreadable e) {
      throw unreadable(name, e);
    }
  }

  /** A name that is taken fails the put when its turn comes, with earlier files saved. */
  public void put(Iterator<MemoryFile> files, String path) throws IOException {
    putWaves(
        () -> nextWave(files, path), Committer::nameAll, new Skips(progress), path, unused -> true);
  }

  /** The same, with every first copy on the machine of the client's own worker. */
  public void putHere(Iterator<MemoryFile> files, String path) throws IOException {
    WorkerInfo own = workers.own();
    if (own == null) {
      throw new RoostException(
          ErrorCode.INVALID, "No worker runs on this machine. Name one with --node.");
    }
    Predicate<WorkerInfo> here = head -> head.getMachine().equals(own.getMachine());
    putWaves(() -> nextWave(files, path), Committer::nameAll, new Skips(progress), path, here);
  }

  private List<LocalFile> nextWave(Iterator<MemoryFile> files, String path) throws IOException {
    List<LocalFile> wave = new ArrayList<>();
    long bytes = 0;
    long pathChars = 0;
    while (wave.size() < WaveDriver.WAVE_FILES
        && pathChars < WaveDriver.WAVE_PATH_CHARS
        && bytes < MEMORY_WAVE_BYTES
        && files.hasNext()) {
      MemoryFile file = files.next();
      String target = RoostPaths.child(path, file.name());
      int size = file.content().remaining();
      wave.add(new LocalFile(new Source.InMemory(target, file.content()), target, false, size));
      bytes += size;
      pathChars += target.length();
    }
    progress.addFound(wave.size(), bytes);
    return wave;
  }

  private void putTree(Path local, String path) throws IOException {
    Skips skips = new Skips(progress);
    try (LocalWalk walk =
        new LocalWalk(local, Exclusions.NONE, path, WALK_THREADS, skips, progress)) {
      try {
        Entry existing = namespace.folderAt(path);
        if (existing != null) {
          checkNoClash(existing, local);
        }
      } catch (RoostException e) {
        throw withOutcome(e, false, path);
      }
      putWaves(
          () -> walk.nextWave(),
          inActiveFormat(Committer::nameAll, path),
          skips,
          path,
          unused -> true);
    }
  }

  private void putWaves(
      WaveDriver.Waves waves,
      Committer.Naming naming,
      Skips skips,
      String path,
      Predicate<WorkerInfo> wanted)
      throws IOException {
    Committer committer = new Committer(writer, progress, Duration.ZERO, naming);
    Batch all = writer.batch();
    try (all;
        committer) {
      List<WorkerInfo> heads = heads(wanted);
      long lanes = Math.min(2L * heads.size(), Runtime.getRuntime().maxMemory() / MEMORY_PER_LANE);
      lanes = Math.min(lanes, LANES_PER_CORE * Runtime.getRuntime().availableProcessors());
      new WaveDriver(
              new Spread(heads.size(), workers.blockSize()),
              new Loader(heads::get, committer, skips, progress),
              Numbers.clamp(lanes, FEWEST_LANES, MOST_LANES))
          .load(waves, all);
      skips.failIfAny();
    } catch (RoostException e) {
      throw withOutcome(e, committer.changed(), path);
    }
  }

  /** Shuffled, so that many small trees don't all start on the same worker. */
  private List<WorkerInfo> heads(Predicate<WorkerInfo> wanted) throws IOException {
    workers.forget();
    List<WorkerInfo> heads = new ArrayList<>(workers.heads());
    heads.removeIf(wanted.negate());
    if (heads.isEmpty()) {
      throw Workers.noneLive();
    }
    Collections.shuffle(heads);
    return heads;
  }

  /** Folders may merge. Lists only those that both sides have. */
  private void checkNoClash(Entry existing, Path local) throws IOException {
    if (!existing.getFolder() || !Files.isDirectory(local)) {
      throw Namespace.taken(existing.getPath());
    }
    List<Entry> shared = new ArrayList<>();
    try (EntryStream entries = namespace.list(existing.getPath(), false, false)) {
      for (Entry entry = entries.next(); entry != null; entry = entries.next()) {
        if (existsIn(local, RoostPaths.below(existing.getPath(), entry.getPath()))) {
          if (!entry.getFolder()) {
            throw Namespace.taken(entry.getPath());
          }
          shared.add(entry);
        }
      }
    }
    for (Entry folder : shared) {
      checkNoClash(folder, local.resolve(RoostPaths.below(existing.getPath(), folder.getPath())));
    }
  }

  private static boolean existsIn(Path folder, String name) {
    try {
      return Files.exists(folder.resolve(name));
    } catch (InvalidPathException e) {
      return false;
    }
  }

  private RoostException withOutcome(RoostException failure, boolean changed, String path) {
    ErrorCode code = failure.code();
    String outcome = "Nothing was saved.";
    if (changed || code == ErrorCode.OUTCOME_UNKNOWN) {
      outcome =
          "%d file(s) are known to be saved, each whole; `roost ls -R %s` lists them, and `put --resume` adds the rest."
              .formatted(progress.filesSaved(), path);
      // The other codes promise that nothing changed.
      if (code != ErrorCode.ALREADY_EXISTS && code != ErrorCode.OUTCOME_UNKNOWN) {
        code = ErrorCode.INTERNAL;
      }
    }
    return new RoostException(code, failure.getMessage() + "\n" + outcome, failure);
  }
}
