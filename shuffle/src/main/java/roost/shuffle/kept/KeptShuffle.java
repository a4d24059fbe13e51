package roost.shuffle.kept;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import roost.shuffle.files.ShuffleFolder;
import roost.shuffle.home.HomeMemory;
import roost.shuffle.home.Lot;
import roost.shuffle.home.Lots;
import roost.shuffle.source.Output;
import roost.shuffle.source.Outputs;
import roost.wire.RoostException;
import roost.wire.proto.FindKept;
import roost.wire.proto.FoundKept;
import roost.wire.proto.KeptCells;
import roost.wire.proto.KeptHolding;
import roost.wire.proto.KeptLayout;
import roost.wire.proto.Receipt;
import roost.wire.proto.SavedLot;
import roost.wire.proto.SavedOutput;
import roost.wire.proto.SavedShuffle;

/** What this worker has of one kept shuffle, as a source and as a home. Thread-safe. */
public final class KeptShuffle {
  final String form;
  final KeptLayout layout;
  final Map<Long, KeptOutput> kept = new ConcurrentHashMap<>();
  private final ShuffleFolder folder;
  private final Lots lots;
  private final Outputs outputs;

  /** Changed under the lock of {@link KeptShuffles}. */
  final AtomicInteger jobs = new AtomicInteger();

  /** Whether the mate may lack something. */
  final AtomicBoolean mirrorDue = new AtomicBoolean(true);

  volatile long usedMillis = System.currentTimeMillis();
  private volatile boolean deleted;

  KeptShuffle(
      String form, KeptLayout layout, ShuffleFolder folder, Outputs outputs, HomeMemory memory) {
    this.form = form;
    this.layout = layout;
    this.folder = folder;
    this.outputs = outputs;
    lots = new Lots(folder, memory);
  }

  /** Leaves out what lacks a file, and removes the files that nothing names. */
  static KeptShuffle load(
      SavedShuffle saved, ShuffleFolder folder, Outputs outputs, HomeMemory memory)
      throws IOException {
    KeptShuffle shuffle =
        new KeptShuffle(saved.getForm(), saved.getLayout(), folder, outputs, memory);
    shuffle.usedMillis = saved.getUsedMillis();
    Set<Long> files = new HashSet<>();
    for (SavedOutput entry : saved.getOutputsList()) {
      Output output = Output.load(entry, folder).orElse(null);
      if (output != null) {
        outputs.add(output);
        files.add(entry.getFile());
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

  public Lots lots() {
    return lots;
  }

  public boolean hasOneJob() {
    return jobs.get() == 1;
  }

  /** Takes over a finished output, unless it covers nothing. */
  public boolean keep(Output output, KeptCells cells) {
    if (cells.getCellsCount() > 0) {
      long now = System.currentTimeMillis();
      kept.put(output.id(), KeptOutput.of(cells, false, now, now));
    }
    return cells.getCellsCount() > 0;
  }

  /** Notes which outputs a job has adopted, so that the others can expire. */
  public void adopted(Set<Long> claimed) {
    kept.forEach(
        (id, output) -> {
          if (claimed.contains(id)) {
            output.usedMillis().set(System.currentTimeMillis());
          }
        });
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
    // Only a home hears which outputs are adopted.
    boolean home = !lots.all().isEmpty();
    FoundKept.Builder found = FoundKept.newBuilder();
    for (Map.Entry<Long, KeptOutput> entry : kept.entrySet()) {
      KeptOutput output = entry.getValue();
      if (request.getRangesList().stream().anyMatch(output.ranges()::overlaps)
          && outputs.get(entry.getKey()) != null) {
        found
            .addOutputsBuilder()
            .setOutput(entry.getKey())
            .setSource(self)
            .setMirror(output.isMirror())
            .setMadeMillis(output.madeMillis())
            .setCells(output.encodedCells());
        if (!home) {
          output.usedMillis().set(System.currentTimeMillis());
        }
      }
    }
    return found.build();
  }

  KeptHolding holding() {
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
        KeptHolding.newBuilder().setLayout(layout).putAllInputBytesByGroup(bytesByGroup);
    for (Lot lot : lots.all()) {
      if (lot.isCopy()) {
        holding.addAllCopiedPartitions(lot.partitions());
        continue;
      }
      int whole = (int) lot.receipts().values().stream().filter(Receipt::getWhole).count();
      lot.partitions().forEach(partition -> holding.putOutputsByPartition(partition, whole));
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
    for (Lot lot : lots.all()) {
      SavedLot saved = lot.save();
      if (saved.getPartitionsCount() > 0) {
        state.addLots(saved);
      }
    }
    try {
      for (Map.Entry<Long, KeptOutput> entry : kept.entrySet()) {
        save(entry.getKey(), entry.getValue(), state);
      }
    } finally {
      outputs.forgetEvicted();
    }
    StateFile.write(state.build(), folder);
    mirrorDue.set(true);
  }

  private void save(long id, KeptOutput described, SavedShuffle.Builder state) throws IOException {
    Output output = outputs.get(id);
    if (output != null) {
      SavedOutput.Builder saved = output.save();
      // One that was dropped meanwhile has described itself as empty.
      if (!output.dropped()) {
        state.addOutputs(
            saved
                .setCells(described.encodedCells())
                .setMadeMillis(described.madeMillis())
                .setUsedMillis(described.usedMillis().get()));
      }
    }
  }

  /** Puts a purged copy and its cells in an output's place, as one step for {@link #save}. */
  synchronized void replace(Output output, Output copy, KeptOutput described) {
    if (outputs.replace(output, copy)) {
      kept.put(output.id(), described);
    }
  }

  /** In place of any earlier mirror of the output. */
  synchronized void addMirror(Output mirror, KeptOutput described) throws RoostException {
    Optional.ofNullable(outputs.get(mirror.id())).ifPresent(outputs::drop);
    outputs.add(mirror);
    kept.put(mirror.id(), described);
  }

  void delete() throws IOException {
    deleted = true;
    lots.discardAll();
    outputs.dropAll(kept.keySet().stream().map(outputs::get).filter(Objects::nonNull).toList());
    folder.delete();
  }
}
