package roost.shuffle.source;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import roost.shuffle.files.ShuffleFile;
import roost.shuffle.files.ShuffleFolder;
import roost.shuffle.records.Batch;
import roost.wire.proto.SavedOutput;
import roost.wire.proto.SavedSegment;
import roost.wire.proto.SavedShuffle;
import roost.wire.proto.Traffic;

/** The segments of one shuffle at this source, and which batch is in which. Thread-safe. */
public final class Shelf {
  /** For a shuffle that goes with its job, whose notices need no place of their own. */
  public static final int NO_NOTICES = -1;

  /** A home's share of a segment should fit one pull, or it would seek for each partition. */
  private static final long BYTES_PER_WORKER = SegmentRead.MOST_BYTES / 2;

  private static final long BYTES_PER_BATCH = 120;

  final ShuffleFolder folder;

  /** The partition that must not outlast its job, since no purge could tell whose it is. */
  final int notices;

  private final Set<Segment> segments = new HashSet<>();
  private volatile int workers = 1;

  public Shelf(ShuffleFolder folder, int notices) {
    this.folder = folder;
    this.notices = notices;
  }

  void readBy(int workerCount) {
    workers = Math.max(1, workerCount);
  }

  long mostSegmentBytes() {
    return workers * BYTES_PER_WORKER;
  }

  /** The oldest first. */
  synchronized List<Segment> segments() {
    return segments.stream().sorted(Comparator.comparingLong(Segment::firstSerial)).toList();
  }

  /** About what the segments' indexes and their batches take of the heap. */
  public synchronized long indexBytes() {
    return segments.stream()
        .mapToLong(each -> each.index.getSerializedSize() + BYTES_PER_BATCH * each.batches.size())
        .sum();
  }

  synchronized boolean has(Segment segment) {
    return segments.contains(segment);
  }

  /** Moves batches from memory to a new segment. They must be in the order of their serials. */
  void write(List<HeldBatch> chosen, Traffic traffic) throws IOException {
    List<HeldBatch> batches = new ArrayList<>();
    List<Batch> contents = new ArrayList<>();
    LongStream.Builder slices = LongStream.builder();
    long bytes = 0;
    for (HeldBatch batch : chosen) {
      Batch content = batch.content;
      if (content != null) {
        bytes += SegmentWriter.bytesFor(content.index());
        for (int partition : content.index().getPartitionsList()) {
          slices.add(SliceHeader.key(partition, contents.size()));
        }
        batches.add(batch);
        contents.add(content);
      }
    }
    if (batches.isEmpty()) {
      return;
    }
    int[] nextSlice = new int[batches.size()];
    try (SegmentWriter writer = new SegmentWriter(folder, bytes, traffic)) {
      for (long slice : slices.build().sorted().toArray()) {
        int at = (int) SliceHeader.serialOf(slice);
        writer.add(contents.get(at), nextSlice[at]++, batches.get(at).serial);
      }
      move(batches, writer.finish().orElse(null));
    }
  }

  /** Those of the batches of which the segment has nothing become empty. */
  synchronized void move(List<HeldBatch> batches, @Nullable Segment to) {
    Set<Long> serials = to == null ? Set.of() : Set.copyOf(to.index.getSerialsList());
    for (HeldBatch batch : batches) {
      place(batch, !batch.isEmpty() && serials.contains(batch.serial) ? to : null);
    }
    if (to != null) {
      list(to);
    }
  }

  /** Doesn't wait for the disk. */
  synchronized void letGo(HeldBatch batch) {
    place(batch, null);
  }

  private void place(HeldBatch batch, @Nullable Segment to) {
    Segment from = batch.segment;
    if (to != null) {
      to.batches.put(batch.serial, batch);
    }
    batch.segment = to;
    batch.content = null;
    if (from != null) {
      from.batches.remove(batch.serial);
      review(from);
    }
  }

  private void list(Segment segment) {
    segments.add(segment);
    review(segment);
  }

  private void review(Segment segment) {
    if (segment.batches.size() < segment.index.getSerialsCount()) {
      segment.dirty = true;
    }
    if (segment.batches.isEmpty() && segments.remove(segment)) {
      segment.release();
    }
  }

  /** Syncs its segments, and adds them to the state. */
  public void save(SavedShuffle.Builder state) throws IOException {
    List<Segment> held;
    synchronized (this) {
      held = segments.stream().filter(Segment::retain).toList();
    }
    try {
      for (Segment segment : held) {
        segment.file.sync(Traffic.FOREGROUND);
        state
            .addSegmentsBuilder()
            .setFile(segment.file.id())
            .setIndex(segment.index)
            .setDirty(segment.dirty);
      }
      state.setWorkers(workers);
    } finally {
      held.forEach(Segment::release);
    }
  }

  /** Returns the saved outputs by id, without those that lack a file. */
  synchronized Map<Long, Output> load(SavedShuffle state) throws IOException {
    readBy(state.getWorkers());
    Map<Long, Segment> bySerial = new HashMap<>();
    for (SavedSegment saved : state.getSegmentsList()) {
      Optional<ShuffleFile> file = folder.find(saved.getFile());
      if (file.isPresent()) {
        Segment segment = new Segment(file.get(), saved.getIndex());
        segment.dirty = saved.getDirty();
        saved.getIndex().getSerialsList().forEach(serial -> bySerial.put(serial, segment));
      }
    }
    Map<Long, Output> outputs = new HashMap<>();
    for (SavedOutput saved : state.getOutputsList()) {
      if (saved.getBatchesList().stream()
          .allMatch(batch -> batch.getBytes() == 0 || bySerial.containsKey(batch.getSerial()))) {
        Output output = Output.of(saved, this);
        output.batchesFrom(0).stream()
            .filter(batch -> batch.bytes > 0)
            .forEach(batch -> place(batch, bySerial.get(batch.serial)));
        outputs.put(output.id(), output);
      }
    }
    Set.copyOf(bySerial.values()).forEach(this::list);
    return outputs;
  }
}
