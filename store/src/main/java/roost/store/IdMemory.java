package roost.store;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.commons.io.function.IOPredicate;
import roost.store.disk.Disk;
import roost.store.write.KnownEras;
import roost.wire.RoostException;
import roost.wire.proto.AppliedIndex;
import roost.wire.proto.Era;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.Horizon;
import roost.wire.proto.Revocations;
import roost.wire.proto.SpentIds;

/**
 * Keeps a worker's {@link KnownIds} on each disk. That binds all that the worker stores, caches and
 * keeps to the eras in which it came. Thread-safe. See journal/ids.md.
 */
final class IdMemory implements KnownEras {
  static final String FILE = SpentIdsFile.NAME;
  static final String INDEX_FILE = "applied-index";

  /** The applied index changes all the time. Only {@link #witness} saves it at once. */
  private static final long INDEX_SAVE_NANOS = Duration.ofSeconds(5).toNanos();

  private final List<Path> folders;
  private final Disk disk;
  private final IOPredicate<Path> isFull;
  private final ReentrantLock saving = new ReentrantLock();

  /** Callers queue here, and not on the disk's threads. It guards changes to {@link #witnessed}. */
  private final ReentrantLock witnessing = new ReentrantLock();

  private final KnownIds known;

  /** How many of the {@link KnownIds#changes} each folder has. */
  private final Map<Path, Long> savedChanges = new ConcurrentHashMap<>();

  /** Guarded by {@link #saving}. */
  private final Map<Path, TwinPages> indexFiles = new HashMap<>();

  private long savedIndex;
  private volatile AppliedIndex witnessed = AppliedIndex.getDefaultInstance();
  private long indexSavedNanos = System.nanoTime() - INDEX_SAVE_NANOS;

  /**
   * Reads the disks, and sets aside what they hold of ids that have been given out again.
   *
   * @param listed all eras of the history that the worker is joining
   */
  IdMemory(List<Path> folders, Disk disk, List<Era> listed) throws IOException {
    this(folders, disk, listed, DiskProbe::isFull);
  }

  IdMemory(List<Path> folders, Disk disk, List<Era> listed, IOPredicate<Path> isFull)
      throws IOException {
    this.isFull = isFull;
    this.folders = folders;
    this.disk = disk;
    known = new KnownIds(folders.toString());
    Set<Era> lost = new LinkedHashSet<>();
    Map<Path, List<Era>> listedOn = new HashMap<>();
    known.learn(Horizon.getDefaultInstance(), listed);
    for (Path folder : folders) {
      SpentIds stored = SpentIdsFile.read(folder);
      known.reach(stored.getHorizon());
      known.learnRevocations(stored.getRevocations());
      known.learnApplied(stored.getAppliedIndex(), stored.getReign());
      long[] indexAndReign = indexFile(folder).read(2);
      known.learnApplied(indexAndReign[0], indexAndReign[1]);
      for (Era era : stored.getErasList()) {
        if (known.clashOf(era) == null) {
          note(era);
          listedOn.computeIfAbsent(folder, _ -> new ArrayList<>()).add(era);
        } else {
          lost.add(known.unlistedPart(era));
        }
      }
    }
    for (Era era : lost) {
      for (Path folder : folders) {
        // A disk that knows who has those numbers now went through this while another was away.
        if (listedOn.getOrDefault(folder, List.of()).stream().noneMatch(own -> overlap(own, era))) {
          SetAside.blocksOf(era, folder);
        }
      }
    }
    if (!lost.isEmpty()) {
      // Before any newer block gets one of those numbers.
      save(folders);
    }
  }

  KnownIds known() {
    return known;
  }

  /** Returns once a disk has this index or a later one. Callers that wait share the next write. */
  void witness(long index, long reign) throws IOException {
    known.learnApplied(index, reign);
    witnessing.lock();
    try {
      if (index > witnessed.getIndex()) {
        AppliedIndex latest = known.applied();
        disk.run(this::saveOnOneDisk);
        witnessed = latest;
      }
    } finally {
      witnessing.unlock();
    }
  }

  /** Returns once a disk has them, unless all are full. */
  void remember(Revocations revocations) throws IOException {
    known.learnRevocations(revocations);
    disk.run(this::saveOnOneDisk);
  }

  void report(Heartbeat.Builder heartbeat) {
    known.report(heartbeat);
    AppliedIndex synced = witnessed;
    heartbeat.setSyncedIndex(synced.getReign() == heartbeat.getReign() ? synced.getIndex() : 0);
  }

  /** The index needs no room, and the removal that would free some waits for it. */
  private void saveOnOneDisk() throws IOException {
    saving.lock();
    try {
      List<IOException> failures = new ArrayList<>();
      for (Path folder : folders) {
        int before = failures.size();
        if (behind().contains(folder)) {
          trySave(folder, failures);
        }
        if (failures.size() == before && trySaveIndex(folder, failures)) {
          return;
        }
      }
      // As on full disks, the ids can wait.
      if (folders.stream().noneMatch(folder -> trySaveIndex(folder, failures))) {
        throw failures.isEmpty() ? noRoom() : failures.getFirst();
      }
    } finally {
      saving.unlock();
    }
  }

  private void saveIndexEverywhere(List<IOException> failures) {
    saving.lock();
    try {
      folders.forEach(folder -> trySaveIndex(folder, failures));
    } finally {
      saving.unlock();
    }
  }

  private boolean trySaveIndex(Path folder, List<IOException> failures) {
    try {
      AppliedIndex applied = known.applied();
      indexFile(folder).write(applied.getIndex(), applied.getReign());
      return true;
    } catch (IOException e) {
      failures.add(e);
      return false;
    }
  }

  private TwinPages indexFile(Path folder) {
    return indexFiles.computeIfAbsent(folder, _ -> new TwinPages(folder.resolve(INDEX_FILE)));
  }

  private static RoostException noRoom() {
    return new RoostException(ErrorCode.NO_SPACE, "No disk has room for " + FILE);
  }

  @Override
  public void note(Era era) throws RoostException {
    known.note(era);
  }

  @Override
  public Era eraOf(int blockNumber) {
    return known.eraOf(blockNumber);
  }

  /** Fails if no disk takes what has changed. */
  @Override
  public CompletableFuture<?> startSave() {
    if (behind().isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    return disk.start(
        () -> {
          List<IOException> failures = new ArrayList<>();
          if (!saveWherePossible(failures)) {
            throw failures.isEmpty() ? noRoom() : failures.getFirst();
          }
        });
  }

  /** For a chore: saves what has changed, and now and then the applied index. */
  void refresh() throws IOException {
    List<IOException> failures = new ArrayList<>();
    if (!behind().isEmpty()) {
      disk.run(() -> saveWherePossible(failures));
    }
    if (takeIndexIfDue()) {
      disk.run(() -> saveIndexEverywhere(failures));
    }
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
  }

  private synchronized boolean takeIndexIfDue() {
    long appliedIndex = known.applied().getIndex();
    if (appliedIndex == savedIndex || System.nanoTime() - indexSavedNanos < INDEX_SAVE_NANOS) {
      return false;
    }
    savedIndex = appliedIndex;
    indexSavedNanos = System.nanoTime();
    return true;
  }

  private List<Path> behind() {
    return folders.stream()
        .filter(each -> savedChanges.getOrDefault(each, 0L) < known.changes())
        .toList();
  }

  private static boolean overlap(Era one, Era other) {
    return one.getFirst() < other.getEnd() && other.getFirst() < one.getEnd();
  }

  /** Returns whether some disk has all that was noted before the call. */
  private boolean saveWherePossible(List<IOException> failures) {
    saving.lock();
    try {
      List<Path> due = behind();
      boolean saved = due.size() < folders.size();
      for (Path folder : due) {
        saved |= trySave(folder, failures);
      }
      return saved;
    } finally {
      saving.unlock();
    }
  }

  /** A disk may have room and still take no new file, as when it is out of inodes. */
  private boolean trySave(Path folder, List<IOException> failures) {
    try {
      if (!isFull.test(folder)) {
        save(List.of(folder));
        return true;
      }
    } catch (IOException e) {
      failures.add(e);
    }
    return false;
  }

  private void save(List<Path> targets) throws IOException {
    // In this order, so that no folder passes for newer than it is.
    long version = known.changes();
    SpentIds ids = known.toStored();
    for (Path folder : targets) {
      SpentIdsFile.write(folder, ids);
      savedChanges.put(folder, version);
    }
  }
}
