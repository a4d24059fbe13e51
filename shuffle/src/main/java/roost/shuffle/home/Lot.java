package roost.shuffle.home;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import roost.shuffle.files.ShuffleFile;
import roost.shuffle.files.ShuffleFolder;
import roost.shuffle.records.Batch;
import roost.shuffle.records.BitSets;
import roost.shuffle.records.KeyRange;
import roost.shuffle.records.MergeCursor;
import roost.shuffle.records.RecordCursor;
import roost.shuffle.records.SortedRecords;
import roost.shuffle.records.Stretch;
import roost.wire.proto.BatchIndex;
import roost.wire.proto.Bookmark;
import roost.wire.proto.OutputEnd;
import roost.wire.proto.RunIndex;
import roost.wire.proto.SavedLot;
import roost.wire.proto.SavedSelection;
import roost.wire.proto.Traffic;

/**
 * Partitions that came to a home together, and so are pulled together: what has arrived for them,
 * the runs that earlier arrivals became, and a bookmark for each output.
 *
 * <p>An output's batches are taken in order and once, and runs stay in the order of arrival. That
 * is what keeps a key's values in the order of their emission. A lot with a damaged run is
 * discarded whole, and its partitions are pulled again. Thread-safe.
 */
public final class Lot {
  private static final int BYTES_PER_BATCH = 256;
  private static final long BYTES_PER_BOOKMARK = 150;

  /** Jobs on a few different inputs may share a kept shuffle. */
  private static final int MOST_SELECTIONS = 4;

  final ShuffleFolder folder;
  final HomeMemory memory;

  /** Held while runs are added or replaced, and taken before the lot's own lock. */
  private final Object writing = new Object();

  /** Held through a whole compaction, so that the runs that it merges stay where they are. */
  final ReentrantLock compacting = new ReentrantLock();

  private final Map<Long, Bookmark> bookmarks = new HashMap<>();
  private final List<Batch> arrivals = new ArrayList<>();
  private final List<Run> runs = new ArrayList<>();

  /**
   * Found whole since the lot last lost anything, so that a short read needn't visit every output.
   */
  private final Set<Selection> covered = Collections.newSetFromMap(new WeakHashMap<>());

  /** By digest, what the latest jobs read. The least recently used is first. */
  private final SequencedMap<Long, SavedSelection> selections = new LinkedHashMap<>();

  /** What to let go of once nobody reads the lot. */
  private final List<Runnable> retired = new ArrayList<>();

  /** The files of the runs that the last saved state names. */
  private final Set<ShuffleFile> inState = new HashSet<>();

  /** Those of them that background work has replaced. They stay until the next state is saved. */
  private final List<ShuffleFile> replaced = new ArrayList<>();

  private volatile List<Integer> partitions;
  private final AtomicLong arrivedBytes = new AtomicLong();
  private volatile boolean discarded;
  private volatile boolean outOfSpace;
  private int readers;

  /** What the lot held at one moment. It stays readable until it is closed. */
  record Snapshot(Lot lot, List<Run> runs, List<Batch> arrivals) implements AutoCloseable {
    @Override
    public void close() {
      lot.change(() -> lot.readers--);
    }
  }

  Lot(List<Integer> partitions, ShuffleFolder folder, HomeMemory memory) {
    this.partitions = List.copyOf(partitions);
    this.folder = folder;
    this.memory = memory;
  }

  /** As it was saved, unless a run is gone. */
  static Optional<Lot> load(SavedLot saved, ShuffleFolder folder, HomeMemory memory)
      throws IOException {
    Lot lot = new Lot(saved.getPartitionsList(), folder, memory);
    lot.bookmarks.putAll(saved.getBookmarksMap());
    saved.getSelectionsList().forEach(each -> lot.selections.put(each.getDigest(), each));
    for (RunIndex index : saved.getRunsList()) {
      folder.find(index.getFile()).ifPresent(file -> lot.runs.add(new Run(index, file)));
    }
    lot.runs.forEach(run -> lot.inState.add(run.file()));
    if (lot.runs.size() < saved.getRunsCount()) {
      lot.discard();
      return Optional.empty();
    }
    return Optional.of(lot);
  }

  /** In rising order. */
  public List<Integer> partitions() {
    return partitions;
  }

  /** Their records go with the next compaction. */
  void giveUp(Set<Integer> elsewhere) {
    List<Integer> left =
        partitions.stream().filter(partition -> !elsewhere.contains(partition)).toList();
    if (left.isEmpty()) {
      discard();
    } else {
      partitions = left;
    }
  }

  public synchronized Bookmark bookmark(long output) {
    return bookmarks.getOrDefault(output, Bookmark.getDefaultInstance());
  }

  public synchronized Map<Long, Bookmark> bookmarks() {
    return new HashMap<>(bookmarks);
  }

  public synchronized boolean isEmpty() {
    return bookmarks.isEmpty();
  }

  public synchronized boolean hasRuns() {
    return !runs.isEmpty();
  }

  boolean discarded() {
    return discarded;
  }

  /** Also if another lot, which can't be written, has all the memory. */
  boolean outOfSpace() {
    return outOfSpace || memory.isBlocked();
  }

  long arrivedBytes() {
    return arrivedBytes.get();
  }

  /** Ignores a batch that is not the next of its output. */
  void accept(String source, Batch batch) {
    boolean empty = batch.bytes().length == 0;
    synchronized (this) {
      Bookmark bookmark = bookmark(batch.output());
      if (discarded || bookmark.getNextBatch() != batch.number()) {
        return;
      }
      bookmarks.put(
          batch.output(),
          bookmark.toBuilder()
              .setSource(source)
              .setNextBatch(batch.number() + 1)
              .setHasRecords(bookmark.getHasRecords() || !empty)
              // A source goes on sending purged cells until it has rewritten their segments.
              .clearCleared()
              .build());
      if (empty) {
        return;
      }
      arrivals.add(batch);
      arrivedBytes.addAndGet(weight(batch));
    }
    memory.arrived(this, weight(batch));
  }

  synchronized void acceptEnd(String source, long output, OutputEnd end) {
    Bookmark bookmark = bookmark(output);
    if (!discarded && !bookmark.getWhole() && bookmark.getNextBatch() == end.getBatches()) {
      bookmarks.put(
          output,
          bookmark.toBuilder()
              .setSource(source)
              .setWhole(true)
              .setEmpty(end.getEmpty())
              .setPurged(BitSets.union(bookmark.getPurged(), end.getPurged()))
              .build());
    }
  }

  private static long weight(Batch batch) {
    return weight(batch.index());
  }

  static long weight(BatchIndex slices) {
    long records = slices.getRecordsList().stream().mapToLong(count -> count).sum();
    return BYTES_PER_BATCH + Batch.bytesOf(slices) + records * SortedRecords.BYTES_PER_RECORD;
  }

  /** About what its bookmarks and indexes take of the heap. */
  public synchronized long indexBytes() {
    return BYTES_PER_BOOKMARK * bookmarks.size()
        + 3 * selections.values().stream().mapToLong(SavedSelection::getSerializedSize).sum()
        + 3 * runs.stream().mapToLong(run -> run.index().getSerializedSize()).sum();
  }

  /** Lets a later job on the same input read it without hearing of any map. */
  synchronized void remember(long digest, Selection selection) {
    // An output that has no records here need not outlive its job.
    LongPredicate matters =
        output -> !bookmark(output).getWhole() || bookmark(output).getHasRecords();
    SavedSelection.Builder elsewhere =
        selection.save(matters.negate().and(output -> !bookmark(output).getEmpty()));
    selections.putLast(
        digest, selection.save(matters).setDigest(digest).setElsewhere(elsewhere).build());
    if (selections.size() > MOST_SELECTIONS) {
      selections.pollFirstEntry();
    }
  }

  /** Empty unless the lot still has all that it was told to remember under this digest. */
  synchronized Optional<Selection> recall(long digest) {
    Optional<SavedSelection> saved = Optional.ofNullable(selections.get(digest));
    saved.ifPresent(used -> selections.putLast(digest, used));
    return saved.map(Selection::of).filter(selection -> selection.isCoveredBy(this::bookmark));
  }

  /** All that a job read under this digest, in whichever partition. */
  synchronized Optional<Selection> recallForOthers(long digest) {
    return Optional.ofNullable(selections.get(digest))
        .filter(SavedSelection::hasElsewhere)
        .map(saved -> Selection.of(saved.toBuilder().mergeFrom(saved.getElsewhere()).build()));
  }

  /** Empty unless the lot has all of the selection, which must be complete. */
  synchronized Optional<Snapshot> snapshot(Selection selection, int partition) {
    if (discarded
        || !partitions.contains(partition)
        || !(covered.contains(selection) || selection.isCoveredBy(this::bookmark))) {
      return Optional.empty();
    }
    covered.add(selection);
    readers++;
    return Optional.of(new Snapshot(this, List.copyOf(runs), List.copyOf(arrivals)));
  }

  synchronized List<Run> runs() {
    return List.copyOf(runs);
  }

  synchronized long runBytesIn(int partition, KeyRange range) {
    return Run.spans(runs, partition, range).stream().mapToLong(Run.Span::bytes).sum();
  }

  /** About how much a reader of this range will get. What has no run yet counts whole. */
  public synchronized long bytesIn(int partition, KeyRange range) {
    return runBytesIn(partition, range)
        + arrivals.stream().mapToLong(batch -> batch.bytesFor(partition)).sum();
  }

  static List<RecordCursor> sort(List<Batch> batches, int partition, KeyRange range) {
    List<Stretch> stretches = new ArrayList<>();
    batches.forEach(batch -> batch.addStretches(partition, stretches));
    return SortedRecords.of(stretches, range);
  }

  /** All has arrived. What fits in memory stays there, and never meets the disk. */
  void expectReaders() {
    if (!runs().isEmpty()) {
      memory.expectMerges(this);
    }
  }

  /** Writes what has arrived as a run. */
  void flush() throws IOException {
    synchronized (writing) {
      List<Batch> batches;
      synchronized (this) {
        batches = List.copyOf(arrivals);
      }
      write(batches);
    }
  }

  /** Puts the lot on the disk, and describes it as it was when the call began. */
  public SavedLot save() throws IOException {
    synchronized (writing) {
      SavedLot.Builder saved = SavedLot.newBuilder();
      List<Batch> batches;
      synchronized (this) {
        batches = List.copyOf(arrivals);
        saved
            .putAllBookmarks(bookmarks)
            .addAllPartitions(partitions)
            .addAllSelections(selections.values());
      }
      write(batches);
      for (Run run : runs()) {
        run.file().sync(Traffic.FOREGROUND);
        saved.addRuns(run.index());
      }
      synchronized (this) {
        runs.forEach(run -> inState.add(run.file()));
      }
      // Either may have taken records away that the bookmarks count.
      return discarded || saved.getPartitionsCount() != partitions.size()
          ? SavedLot.getDefaultInstance()
          : saved.build();
    }
  }

  /** The state that {@link #save} described is on the disk, so files that it lacks can go. */
  public void saved(SavedLot state) {
    Set<Long> named =
        state.getRunsList().stream().map(RunIndex::getFile).collect(Collectors.toSet());
    change(
        () -> {
          inState.removeIf(file -> !named.contains(file.id()));
          replaced.stream()
              .filter(file -> !inState.contains(file))
              .forEach(file -> retired.add(file::delete));
          replaced.retainAll(inState);
        });
  }

  private void write(List<Batch> batches) throws IOException {
    if (batches.isEmpty()) {
      return;
    }
    Run run;
    try {
      run =
          Run.write(
              folder,
              partitions,
              partition -> MergeCursor.ofAll(sort(batches, partition, KeyRange.ALL)),
              memory.writeRequestBytes(),
              Traffic.FOREGROUND);
      outOfSpace = false;
    } catch (IOException e) {
      outOfSpace = true;
      throw e;
    }
    change(
        () -> {
          if (discarded) {
            run.file().delete();
          } else {
            runs.add(run);
            retire(arrivals.subList(0, batches.size()));
          }
        });
  }

  private void retire(List<Batch> batches) {
    long bytes = batches.stream().mapToLong(Lot::weight).sum();
    batches.clear();
    arrivedBytes.addAndGet(-bytes);
    retired.add(() -> memory.freed(bytes));
  }

  /**
   * Puts merged runs in the place of some neighbours, and changes the bookmarks of the outputs that
   * they lack records of. A run may be in both lists. Does nothing if more of those outputs has
   * arrived meanwhile.
   *
   * @param after a default instance for an output that is to be forgotten
   * @param keepsState whether old files stay until the next save, so that a crash loses nothing
   */
  void replace(
      List<Run> old,
      List<Run> merged,
      Map<Long, Bookmark> before,
      Map<Long, Bookmark> after,
      boolean keepsState) {
    synchronized (writing) {
      change(
          () -> {
            boolean valid =
                !discarded
                    && after.keySet().stream().allMatch(id -> bookmark(id).equals(before.get(id)));
            if (valid) {
              int at = old.isEmpty() ? 0 : runs.indexOf(old.getFirst());
              runs.subList(at, at + old.size()).clear();
              runs.addAll(at, merged);
              bookmarks.putAll(after);
              covered.clear();
              bookmarks.values().removeIf(Bookmark.getDefaultInstance()::equals);
            }
            List<Run> unused = new ArrayList<>(valid ? old : merged);
            unused.removeAll(valid ? merged : old);
            for (Run run : unused) {
              if (keepsState && inState.contains(run.file())) {
                replaced.add(run.file());
              } else {
                retired.add(run.file()::delete);
              }
            }
          });
    }
  }

  /** Doesn't wait for the disk. */
  public void discard() {
    change(
        () -> {
          discarded = true;
          bookmarks.clear();
          retire(arrivals);
          runs.forEach(run -> retired.add(run.file()::delete));
          runs.clear();
          replaced.forEach(file -> retired.add(file::delete));
          replaced.clear();
        });
  }

  /** Makes a change under the lock, and then lets go of what nobody reads any more. */
  private void change(Runnable change) {
    List<Runnable> due = new ArrayList<>();
    synchronized (this) {
      change.run();
      if (readers == 0) {
        due.addAll(retired);
        retired.clear();
      }
    }
    due.forEach(Runnable::run);
  }
}
