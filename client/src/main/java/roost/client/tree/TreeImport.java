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
import roost.client.FileNames;
import roost.client.Progress;
import roost.client.cluster.Namespace;
import roost.client.cluster.RoostPaths;
import roost.client.cluster.Workers;
import roost.client.write.Batch;
import roost.client.write.BlockWriter;
import roost.wire.proto.Command;
import roost.wire.proto.CreateFiles;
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

  /** Takes the files that have to be read. */
  public interface Shares {
    void add(int share, ImportEntry entry) throws IOException;

    /** A file that replaces the stored one. */
    default void addChanged(int share, ImportEntry entry) throws IOException {
      add(share, entry);
    }

    /** A file that has been stored since the import began, as by an earlier attempt. */
    default void wasStored(ImportEntry entry, boolean replaced) {}

    /** Any file of the source, by the key that {@link Vanished#list} gives its copy. */
    default void found(long key) throws IOException {}

    /** A file that is not new, but that its share must compare with the stored bytes. */
    default void addUndated(int share, ImportEntry entry) throws IOException {
      add(share, entry);
    }
  }

  private final Namespace namespace;
  private final Unstored unstored;
  private final Vanished vanished;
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
    vanished = new Vanished(namespace, origin, path, skips, progress);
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
   * Walks the source, and deals what is new into this many shares of equal bytes. Returns the
   * targets of what is excluded, under all its names.
   *
   * @param job in whose name stored files get the ctimes that they lack
   * @param excluded files and folders to pass over, relative to the source
   */
  public Set<String> deal(long job, int count, List<Path> excluded, Shares shares)
      throws IOException {
    Spread spread = Spread.ofWholeFiles(count);
    ImportTags keys = new ImportTags(origin);
    return origin.walk(
        excluded,
        progress,
        wave -> {
          for (ImportEntry entry : wave) {
            if (tags && !entry.folder()) {
              shares.found(keys.ofSource(entry.target()));
            }
          }
          Unstored.Open open = unstored.lookUp(wave);
          open.recent().forEach(shares::wasStored);
          hand(finishedAmong(open.entries(false)), spread, shares);
          hand(finishedAmong(open.entries(true)), spread, shares::addChanged);
          hand(
              open.doubts().stream().map(Unstored.Doubt::entry).toList(),
              spread,
              shares::addUndated);
          unstored.saveComparisons(job);
        });
  }

  /**
   * Has {@link #deal} tell of the files that were stored after this log index, such as a job's id.
   */
  public void countSince(long logIndex) {
    unstored.countSince(logIndex);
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
    unstored.tagFiles(updates);
  }

  public Vanished vanished() {
    return vanished;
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
    CreateFiles blank = unstored.guardedByPurges().setJob(job).build();
    ImportNaming naming = new ImportNaming(unstored, origin, skips, progress, blank, commits);
    try (Batch all = writer.batch();
        Committer committer = new Committer(writer, progress, COMMIT_EVERY, naming)) {
      new WaveDriver(
              Spread.ofWholeFiles(1),
              new Loader(unused -> heads.next(liveHeads()), committer, skips, progress),
              origin instanceof BucketOrigin ? LANES_FROM_A_BUCKET : LANES)
          .load(() -> nextWave(share, taken, naming, job), all);
      crossRackBytes += all.crossRackBytes();
    }
    if (skips.any()) {
      origin.requireStillPresent();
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
        .setMetadataCalls(commits.get() + unstored.lookUps() + vanished.calls())
        .setCrossRackOutput(crossRackBytes)
        .build();
  }

  private List<WorkerInfo> liveHeads() throws IOException {
    List<WorkerInfo> live = workers.heads();
    return live.isEmpty() ? List.of(Objects.requireNonNull(workers.own(), "own worker")) : live;
  }

  /** {@code taken} holds the entry that the last wave has left for this one. */
  private List<LocalFile> nextWave(
      Iterator<ImportEntry> share, Queue<ImportEntry> taken, ImportNaming naming, long job)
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
      for (Unstored.Opening opening : unstored.openingsFor(entries)) {
        naming.expect(opening);
        wave.add(fileOf(opening.entry()));
      }
      unstored.saveComparisons(job);
    }
    return wave;
  }
}
