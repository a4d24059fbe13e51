package roost.shuffle.kept;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import roost.shuffle.files.ShuffleFolder;
import roost.shuffle.home.HomeMemory;
import roost.shuffle.home.Lot;
import roost.shuffle.home.Lots;
import roost.shuffle.records.BitSets;
import roost.shuffle.records.KeyRange;
import roost.shuffle.source.Output;
import roost.shuffle.source.Outputs;
import roost.shuffle.source.Shelf;
import roost.wire.Layout;
import roost.wire.RoostException;
import roost.wire.proto.Bookmark;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FileStart;
import roost.wire.proto.FindKept;
import roost.wire.proto.FoundKept;
import roost.wire.proto.JobRecord;
import roost.wire.proto.KeptCells;
import roost.wire.proto.KeptHolding;
import roost.wire.proto.KeptInput;
import roost.wire.proto.KeptLayout;
import roost.wire.proto.MapInventory;
import roost.wire.proto.SavedLot;
import roost.wire.proto.SavedOutput;
import roost.wire.proto.SavedShuffle;

/** What this worker has of one kept shuffle, as a source and as a home. Thread-safe. */
public final class KeptShuffle {
  final String form;
  final KeptLayout layout;
  final Map<Long, KeptOutput> kept = new ConcurrentHashMap<>();
  final HomeMemory memory;
  final int notes;
  private final Shelf shelf;
  private final long mostHeapBytes;
  private final ShuffleFolder folder;
  private final Lots lots;
  private final Outputs outputs;

  /** Changed under the lock of {@link KeptShuffles}. */
  final AtomicInteger jobs = new AtomicInteger();

  /** Whether the mate may lack something. */
  final AtomicBoolean mirrorDue = new AtomicBoolean(true);

  volatile long usedMillis = System.currentTimeMillis();
  volatile long savedUseMillis = usedMillis;
  private volatile boolean deleted;

  /** As last weighed, and what has been kept since. */
  private final AtomicLong heapBytes = new AtomicLong();

  /** What it had before the jobs that use it now, which they can do without. */
  private final Set<Long> inheritedOutputs = ConcurrentHashMap.newKeySet();

  private final Set<Lot> inheritedLots = ConcurrentHashMap.newKeySet();

  KeptShuffle(
      String form,
      KeptLayout layout,
      ShuffleFolder folder,
      Outputs outputs,
      HomeMemory memory,
      long mostHeapBytes) {
    JobRecord.Builder job = JobRecord.newBuilder();
    job.getBoundariesBuilder().setKept(layout);
    Layout partitions = new Layout(job.build(), 1);
    notes = partitions.notes();
    shelf = new Shelf(folder, partitions.notices());
    this.memory = memory;
    this.mostHeapBytes = mostHeapBytes;
    this.form = form;
    this.layout = layout;
    this.folder = folder;
    this.outputs = outputs;
    lots = new Lots(folder, memory);
  }

  /** Leaves out what lacks a file, and removes the files that nothing names. */
  static KeptShuffle load(
      SavedShuffle saved,
      ShuffleFolder folder,
      Outputs outputs,
      HomeMemory memory,
      long mostHeapBytes)
      throws IOException {
    KeptShuffle shuffle =
        new KeptShuffle(saved.getForm(), saved.getLayout(), folder, outputs, memory, mostHeapBytes);
    shuffle.usedMillis = saved.getUsedMillis();
    shuffle.savedUseMillis = saved.getUsedMillis();
    Set<Long> files = new HashSet<>();
    saved.getSegmentsList().forEach(segment -> files.add(segment.getFile()));
    Set<Long> loaded = outputs.load(saved, shuffle.shelf);
    for (SavedOutput entry : saved.getOutputsList()) {
      if (loaded.contains(entry.getId())) {
        shuffle.kept.put(
            entry.getId(),
            KeptOutput.of(
                KeptCells.parseFrom(entry.getCells()),
                entry.getMirror(),
                entry.getMadeMillis(),
                entry.getUsedMillis()));
      }
    }
    for (SavedLot lot : saved.getLotsList()) {
      shuffle.lots.load(lot);
      lot.getRunsList().forEach(run -> files.add(run.getFile()));
    }
    folder.deleteAllBut(files, StateFile.NAME);
    return shuffle;
  }

  public ShuffleFolder folder() {
    return folder;
  }

  public Shelf shelf() {
    return shelf;
  }

  public Lots lots() {
    return lots;
  }

  public boolean hasOneJob() {
    return jobs.get() == 1;
  }

  /**
   * Takes over a finished output, unless it covers nothing or the memory has no room to list it.
   */
  public boolean keep(Output output, KeptCells cells) {
    long now = System.currentTimeMillis();
    KeptOutput described = KeptOutput.of(cells, false, now, now);
    Optional<KeptOutput> fitting = takeHeap(described);
    fitting.ifPresent(listed -> kept.put(output.id(), listed));
    return fitting.isPresent();
  }

  /** What there is room to list. Inventories give way first, as they save only a plan. */
  private Optional<KeptOutput> takeHeap(KeptOutput described) {
    MapInventory own = described.inventory();
    if (!hasHeapFor(described)) {
      dropInventories(other -> own == null || other.getSeries() != own.getSeries());
      weigh();
    }
    Optional<KeptOutput> fitting =
        Stream.of(described, described.with(null))
            .filter(each -> !each.isUseless() && hasHeapFor(each))
            .findFirst();
    fitting.ifPresent(listed -> heapBytes.addAndGet(listed.heapBytes()));
    return fitting;
  }

  private boolean hasHeapFor(KeptOutput described) {
    return heapBytes.get() + described.heapBytes() <= mostHeapBytes;
  }

  /** A job of this series has begun, which ends the use of some inventories and renews the rest. */
  public void continueSeries(long job, KeptInput series) {
    Predicate<MapInventory> inSeries = inventory -> inventory.getSeries() == series.getSeries();
    dropInventories(
        inSeries.and(old -> old.getJob() < job && !series.getNeededList().contains(old.getJob())));
    kept.values().stream()
        .filter(output -> Stream.ofNullable(output.inventory()).anyMatch(inSeries))
        .forEach(output -> output.usedMillis().set(System.currentTimeMillis()));
    weigh();
  }

  /** Their outputs stay until the next sweep, since their jobs may still run. */
  private void dropInventories(Predicate<MapInventory> unwanted) {
    kept.replaceAll(
        (_, output) ->
            Stream.ofNullable(output.inventory()).anyMatch(unwanted) ? output.with(null) : output);
  }

  /** About what it takes of the heap. */
  long weigh() {
    long listed = liveOutputs().values().stream().mapToLong(KeptOutput::heapBytes).sum();
    heapBytes.set(listed);
    return listed + shelf.indexBytes() + lots.all().stream().mapToLong(Lot::indexBytes).sum();
  }

  /** Call as it goes from unused to used. */
  void inherit() {
    inheritedOutputs.clear();
    inheritedOutputs.addAll(kept.keySet());
    inheritedLots.clear();
    lots.all().stream().filter(lot -> !lot.isEmpty()).forEach(inheritedLots::add);
  }

  /** Drops an inherited output: mirrors first, and last those that have just been adopted. */
  boolean shedOutput() {
    return liveOutputs().entrySet().stream()
        .filter(entry -> inheritedOutputs.contains(entry.getKey()))
        .min(
            Comparator.<Map.Entry<Long, KeptOutput>, Boolean>comparing(
                    entry -> !entry.getValue().isMirror())
                .thenComparingLong(entry -> entry.getValue().usedMillis().get()))
        .map(
            entry -> {
              Optional.ofNullable(outputs.get(entry.getKey())).ifPresent(outputs::drop);
              return true;
            })
        .orElse(false);
  }

  /** Discards an inherited lot. Its jobs pull again only what they need. */
  boolean shedLot() {
    for (Lot lot : List.copyOf(inheritedLots)) {
      if (inheritedLots.remove(lot)) {
        lot.discard();
        return true;
      }
    }
    return false;
  }

  /** Notes which outputs a job has adopted, so that the others can expire. */
  public void adopted(Set<Long> claimed) {
    claimed.stream()
        .map(kept::get)
        .filter(Objects::nonNull)
        .forEach(output -> output.usedMillis().set(System.currentTimeMillis()));
  }

  /** Without those that were found damaged. */
  Map<Long, KeptOutput> liveOutputs() {
    kept.keySet().removeIf(id -> outputs.get(id) == null);
    return kept;
  }

  boolean isEmpty() {
    return liveOutputs().isEmpty() && lots.all().stream().allMatch(Lot::isEmpty);
  }

  FoundKept find(FindKept request, String self) {

    Set<Long> named = Set.copyOf(request.getOutputsList());
    if (!request.getInventories()) {
      adopted(named);
    }
    FoundKept.Builder found = FoundKept.newBuilder();
    for (Map.Entry<Long, KeptOutput> entry : kept.entrySet()) {
      KeptOutput output = entry.getValue();
      boolean wanted =
          named.contains(entry.getKey())
              ? !request.getInventories() || output.inventory() != null
              : request.getAll()
                  || request.getRangesList().stream().anyMatch(output.ranges()::overlaps);
      if (wanted && outputs.get(entry.getKey()) != null) {
        found
            .addOutputsBuilder()
            .setOutput(entry.getKey())
            .setSource(self)
            .setMirror(output.isMirror())
            .setMadeMillis(output.madeMillis())
            .setCells(
                request.getInventories()
                    ? output.encodedInventory()
                    : named.isEmpty() && !request.getAll()
                        ? output.encodedCells()
                        : ByteString.EMPTY);
      }
    }
    return KeptSearch.answerOf(found.getOutputsList());
  }

  KeptHolding holding(List<FileStart> probes) {
    BitSet own = new BitSet();
    BitSet mirrored = new BitSet();
    liveOutputs()
        .values()
        .forEach(output -> output.findStarts(probes, output.isMirror() ? mirrored : own));
    Map<Integer, Long> bytesByGroup = new HashMap<>();
    liveOutputs()
        .values()
        .forEach(
            output ->
                output
                    .bytesByGroup()
                    .forEach(
                        (group, bytes) ->
                            bytesByGroup.merge(group, output.isMirror() ? 0 : bytes, Long::sum)));
    KeptHolding.Builder holding =
        KeptHolding.newBuilder()
            .setLayout(layout)
            .putAllInputBytesByGroup(bytesByGroup)
            .setProbes(BitSets.bytes(own))
            .setMirroredProbes(BitSets.bytes(mirrored));
    for (Lot lot : lots.all()) {
      int whole = (int) lot.bookmarks().values().stream().filter(Bookmark::getWhole).count();
      for (int partition : lot.partitions()) {
        holding
            .putOutputsByPartition(partition, whole)
            .putBytesByPartition(partition, lot.bytesIn(partition, KeyRange.ALL));
      }
    }
    return holding.build();
  }

  /** Writes what is still in memory, and then the state. */
  synchronized void save() throws IOException {
    if (deleted) {
      return;
    }
    SavedShuffle.Builder state =
        SavedShuffle.newBuilder().setForm(form).setLayout(layout).setUsedMillis(usedMillis);
    Map<Lot, SavedLot> savedLots = new LinkedHashMap<>();
    for (Lot lot : lots.all()) {
      SavedLot saved = lot.save();
      savedLots.put(lot, saved);
      if (saved.getPartitionsCount() > 0) {
        state.addLots(saved);
      }
    }
    Set<Output> listed = heldOutputs();
    outputs.spill(shelf, listed);
    shelf.save(state);
    listed.forEach(output -> describe(output, state));
    StateFile.write(state.build(), folder);
    savedLots.forEach(Lot::saved);
    mirrorDue.set(true);
  }

  private Set<Output> heldOutputs() {
    return kept.keySet().stream()
        .map(outputs::get)
        .filter(Objects::nonNull)
        .collect(Collectors.toSet());
  }

  private void describe(Output output, SavedShuffle.Builder state) {
    KeptOutput described = kept.get(output.id());
    SavedOutput.Builder saved = output.describe();
    // One that was dropped meanwhile has described itself as empty.
    if (described != null && !output.dropped()) {
      state.addOutputs(
          saved
              .setCells(described.encoded())
              .setMadeMillis(described.madeMillis())
              .setUsedMillis(described.usedMillis().get()));
    }
  }

  /** Gives up some of an output's cells and lists the rest, as one step for {@link #save}. */
  synchronized void purge(Output output, BitSet cells, KeptOutput rest) throws IOException {
    outputs.spill(shelf, Set.of(output));
    output.purge(cells);
    // A mirror may have been replaced meanwhile, and the new one still has those cells.
    if (!output.dropped()) {
      kept.computeIfPresent(output.id(), (_, now) -> rest.with(now.inventory()));
    }
  }

  /** In place of any earlier mirror of the output. */
  synchronized void addMirror(Output mirror, KeptOutput described) throws RoostException {
    Optional<KeptOutput> fitting = takeHeap(described);
    if (fitting.isEmpty()) {
      outputs.drop(mirror);
      throw new RoostException(ErrorCode.NO_SPACE, "No memory is left to list a mirror");
    }
    Optional.ofNullable(outputs.get(mirror.id())).ifPresent(outputs::drop);
    outputs.add(mirror);
    kept.put(mirror.id(), fitting.orElseThrow());
  }

  void delete() throws IOException {
    deleted = true;
    lots.discardAll();
    outputs.dropAll(heldOutputs());
    folder.delete();
  }
}
