package roost.client.tree;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import roost.client.FileNames;
import roost.client.Progress;
import roost.client.cluster.EntryStream;
import roost.client.cluster.Namespace;
import roost.client.cluster.RoostPaths;
import roost.client.cluster.Workers;
import roost.client.write.Batch;
import roost.client.write.BlockWriter;
import roost.wire.Numbers;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.CreateFiles;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Remove;
import roost.wire.proto.Usage;
import roost.wire.proto.WorkerInfo;

/**
 * The two halves of an import: {@link #deal} shares the new files out, and each share's worker runs
 * {@link #copy}. The namespace is the only record of what is done, so either half may be repeated,
 * or run twice at once. Whatever is left out goes to {@link Progress#skipped}.
 */
public final class TreeImport {
  private static final int LANES = 4;

  /** An object store is slow to answer, and slow on each connection. */
  private static final int LANES_FROM_A_BUCKET = 16;

  /** Bounds what two attempts at one share both copy. */
  private static final long BYTES_PER_LOOK_UP = 1 << 30;

  private static final Duration COMMIT_EVERY = Duration.ofSeconds(5);
  private static final int MOST_CLASHES = 16;

  /** Takes the files that have to be read. */
  public interface Shares {
    void add(int share, ImportEntry entry) throws IOException;

    /** A file that replaces the stored one. */
    default void addChanged(int share, ImportEntry entry) throws IOException {
      add(share, entry);
    }

    /** Any file of the source, by its tag. */
    default void found(long tag) throws IOException {}

    /** A file that is not new, but that its share must compare with the stored bytes. */
    default void addUndated(int share, ImportEntry entry) throws IOException {
      add(share, entry);
    }
  }

  /** Takes the stored files that came from the source. */
  public interface Tagged {
    void accept(long tag, String path) throws IOException;
  }

  private final Namespace namespace;
  private final Unstored unstored;
  private final Workers workers;
  private final BlockWriter writer;
  private final Origin origin;
  private final String path;
  private final Progress progress;
  private final Skips skips;
  private final AtomicLong commits = new AtomicLong();
  private final Set<String> unfinished = new HashSet<>();
  private boolean tags;
  private long crossRackBytes;

  public TreeImport(
      Namespace namespace,
      StoredBytes stored,
      Workers workers,
      BlockWriter writer,
      ImportSource source,
      String path,
      Progress progress) {
    this.namespace = namespace;
    this.workers = workers;
    this.writer = writer;
    this.path = path;
    this.progress = progress;
    origin = source.landingAt.apply(path);
    skips = new Skips(progress);
    unstored = new Unstored(namespace, stored, origin, path, skips, progress);
  }

  /** Fails if the source isn't there, or is empty. */
  public void requireSource() throws IOException {
    origin.requirePresent();
  }

  /** Those of these relative paths that the source lacks. */
  public List<Path> absentAmong(List<Path> paths) throws IOException {
    List<Path> absent = new ArrayList<>();
    for (Path each : paths) {
      progress.addCopied(0);
      if (!origin.holds(each)) {
        absent.add(each);
      }
    }
    return absent;
  }

  /**
   * Walks the source, and deals what is new into this many shares of equal bytes. Returns whether
   * it could list all of it.
   *
   * @param excluded files and folders to pass over, relative to the source
   */
  public boolean deal(int count, List<Path> excluded, Shares shares) throws IOException {
    Spread spread = Spread.ofWholeFiles(count);
    return origin.walk(
        excluded,
        progress,
        wave -> {
          for (ImportEntry entry : wave) {
            if (tags && !entry.folder()) {
              shares.found(unstored.tagOf(entry.target()));
            }
          }
          Unstored.Open<ImportEntry> open = unstored.lookUp(wave, Function.identity());
          hand(finishedAmong(open.free()), spread, shares);
          hand(finishedAmong(open.changed()), spread, shares::addChanged);
          hand(open.undated(), spread, shares::addUndated);
        });
  }

  /** Names files, relative to the source, whose writers a confined task could not see. */
  public void leaveForLater(List<Path> files) {
    files.forEach(file -> unfinished.add(RoostPaths.child(path, file.toString())));
  }

  private List<ImportEntry> finishedAmong(List<ImportEntry> files) {
    List<ImportEntry> finished = new ArrayList<>();
    for (ImportEntry file : files) {
      if (unfinished.contains(file.target())) {
        skips.add(origin.nameOf(file.target()), UnfinishedFiles.REASON);
      } else {
        finished.add(file);
      }
    }
    return finished;
  }

  private void hand(List<ImportEntry> entries, Spread spread, Shares shares) throws IOException {
    IdentityHashMap<LocalFile, ImportEntry> files = new IdentityHashMap<>();
    entries.forEach(entry -> files.put(fileOf(entry), entry));
    for (Spread.Load load : spread.plan(List.copyOf(files.keySet()))) {
      Spread.Run run = (Spread.Run) load;
      for (LocalFile file : run.files()) {
        shares.add(run.worker(), Objects.requireNonNull(files.get(file)));
      }
    }
  }

  private LocalFile fileOf(ImportEntry entry) {
    return new LocalFile(origin.sourceOf(entry), entry.target(), entry.folder(), entry.size());
  }

  /**
   * Has each stored file record where it came from, which needs format 7.
   *
   * @param updates whether a changed file then replaces the one that it stored earlier
   */
  public void tagFiles(boolean updates) {
    tags = true;
    unstored.updates(updates);
  }

  /** Shows the files that imports from this source have stored, and that are still there. */
  public void listOwn(Tagged files) throws IOException {
    if (namespace.folderAt(path) == null) {
      return;
    }
    try (EntryStream entries = namespace.list(path, true, true)) {
      for (Entry entry = entries.next(); entry != null; entry = entries.next()) {
        progress.addCopied(0);
        if (unstored.isOwn(entry)) {
          files.accept(entry.getData().getImportSource(), entry.getPath());
        }
      }
    }
  }

  /**
   * Puts such a file in the trash, if the source lacks it at a second look too. Returns whether it
   * has gone, whichever attempt removed it.
   */
  public boolean removeIfVanished(String target, long job) throws IOException {
    progress.addCopied(0);
    if (!origin.lacks(target)) {
      return false;
    }
    Remove.Builder remove = Remove.newBuilder().setPath(target).setToTrash(true).setJob(job);
    try {
      commits.incrementAndGet();
      namespace
          .meta()
          .mutate(Command.newBuilder().setRemove(remove.setImportSource(unstored.tagOf(target))));
    } catch (RoostException e) {
      if (e.code() == ErrorCode.DENIED) {
        skips.add(origin.nameOf(target), "it has vanished, but its copy stays. " + e.getMessage());
        return false;
      } else if (e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
    }
    return true;
  }

  /** Whether to store again what was purged from below the target. */
  public void withPurged(boolean wanted) {
    unstored.withPurged(wanted);
  }

  /** For an import with nothing to copy. Otherwise its first file makes the folder. */
  public void makeTarget(long job) throws IOException {
    if (namespace.folderAt(path) == null) {
      CreateFiles.Builder create = CreateFiles.newBuilder().addFolders(path).setJob(job);
      namespace.meta().mutate(Command.newBuilder().setCreateFiles(create));
    }
  }

  /**
   * Saves those of a share's entries that are still missing. Once the job has ended, nothing more
   * is saved. With job 0, there is no such limit.
   *
   * @param place of this share among {@code places}, which decides the workers that head its blocks
   */
  public void copy(Iterator<ImportEntry> share, int place, int places, long job)
      throws IOException {
    Queue<ImportEntry> taken = new ArrayDeque<>();
    ShareHeads heads = new ShareHeads(place, places);
    Committer.Naming naming =
        (batch, files, folders) ->
            nameUnstored(job, batch, files.stream().map(this::tagged).toList(), folders);
    try (Batch all = writer.batch();
        Committer committer = new Committer(writer, progress, COMMIT_EVERY, naming)) {
      new WaveDriver(
              Spread.ofWholeFiles(1),
              new Loader(unused -> heads.next(liveHeads()), committer, skips, progress),
              origin instanceof BucketOrigin ? LANES_FROM_A_BUCKET : LANES)
          .load(() -> nextWave(share, taken), all);
      crossRackBytes += all.crossRackBytes();
    }
  }

  /** Tells of an entry that was dealt as changed, before {@link #copy} takes it. */
  public void expectChanged(ImportEntry entry) {
    unstored.expectChanged(entry.target());
  }

  /** How many of those have replaced their older files, whichever attempt did it. */
  public long filesReplaced() {
    return unstored.replaced();
  }

  /** Counts look-ups and commits as calls, and only those copies that ran to their end. */
  public Usage usage() {
    return Usage.newBuilder()
        .setMetadataCalls(commits.get() + unstored.lookUps())
        .setCrossRackOutput(crossRackBytes)
        .build();
  }

  private List<WorkerInfo> liveHeads() throws IOException {
    List<WorkerInfo> live = workers.heads();
    return live.isEmpty() ? List.of(Objects.requireNonNull(workers.own(), "own worker")) : live;
  }

  /** {@code taken} holds the entry that the last wave has left for this one. */
  private List<LocalFile> nextWave(Iterator<ImportEntry> share, Queue<ImportEntry> taken)
      throws IOException {
    List<LocalFile> wave = new ArrayList<>();
    while (wave.isEmpty() && (share.hasNext() || !taken.isEmpty())) {
      List<ImportEntry> entries = new ArrayList<>();
      long bytes = 0;
      String family = "";
      int beyond = 0;
      while (entries.size() < Unstored.PATHS_PER_LOOK_UP && (share.hasNext() || !taken.isEmpty())) {
        ImportEntry entry = taken.isEmpty() ? share.next() : taken.remove();
        String next = FileNames.family(entry.target());
        // Only within a wave can siblings be stored together.
        if (bytes >= BYTES_PER_LOOK_UP
            && (!next.equals(family) || ++beyond > Siblings.MOST_FILES)) {
          taken.add(entry);
          break;
        }
        entries.add(entry);
        bytes += entry.size();
        family = next;
      }
      for (ImportEntry entry : unstored.among(entries, Function.identity())) {
        wave.add(fileOf(entry));
      }
    }
    return wave;
  }

  private NamedFile tagged(NamedFile file) {
    return tags
        ? file.toBuilder()
            .setData(file.getData().toBuilder().setImportSource(unstored.tagOf(file.getPath())))
            .build()
        : file;
  }

  /** Another attempt may have named some of them meanwhile. */
  private void nameUnstored(long job, Batch batch, List<NamedFile> synced, List<String> empty)
      throws IOException {
    List<NamedFile> files = synced;
    List<String> folders = empty;
    for (int clashes = 0; !files.isEmpty() || !folders.isEmpty(); clashes++) {
      try {
        commits.incrementAndGet();
        unstored.name(batch, files, folders, job);
        return;
      } catch (RoostException e) {
        if (e.code() != ErrorCode.ALREADY_EXISTS) {
          throw e;
        }
        int tried = files.size() + folders.size();
        files = unstored.among(files, ImportEntry::of);
        folders = unstored.among(folders, ImportEntry::ofFolder);
        if (tried > 1 && files.size() + folders.size() == tried) {
          nameInHalves(job, batch, files, folders);
          return;
        }
        if (clashes >= MOST_CLASHES && files.size() + folders.size() == tried) {
          skips.add(files.isEmpty() ? folders.get(0) : files.get(0).getPath(), "" + e.getMessage());
          return;
        }
      }
    }
  }

  /**
   * For names that clash with each other: a source that changes can list one twice, or as two
   * kinds.
   */
  private void nameInHalves(long job, Batch batch, List<NamedFile> files, List<String> folders)
      throws IOException {
    int someFiles = Numbers.ceilDiv(files.size(), 2);
    int someFolders = folders.size() / 2;
    nameUnstored(job, batch, files.subList(0, someFiles), folders.subList(0, someFolders));
    nameUnstored(
        job,
        batch,
        files.subList(someFiles, files.size()),
        folders.subList(someFolders, folders.size()));
  }
}
