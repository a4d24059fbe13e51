package roost.shuffle.home;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import roost.shuffle.files.ShuffleFolder;
import roost.wire.proto.SavedLot;

/** A shuffle's lots on this worker. Thread-safe. */
public final class Lots {
  private final ShuffleFolder folder;
  private final HomeMemory memory;
  private final List<Lot> lots = new ArrayList<>();

  public Lots(ShuffleFolder folder, HomeMemory memory) {
    this.folder = folder;
    this.memory = memory;
  }

  public void load(SavedLot saved) throws IOException {
    Optional<Lot> lot = Lot.load(saved, folder, memory);
    synchronized (this) {
      lot.ifPresent(lots::add);
    }
  }

  public synchronized List<Lot> all() {
    lots.removeIf(Lot::discarded);
    return List.copyOf(lots);
  }

  /** Lets go of the partitions that have other homes now. */
  synchronized void giveUp(Set<Integer> elsewhere) {
    all().forEach(lot -> lot.giveUp(elsewhere));
  }

  /** Returns the lots that have these partitions, with a new one for those that none has. */
  synchronized List<Lot> covering(Set<Integer> partitions) {
    List<Lot> covering = new ArrayList<>();
    Set<Integer> left = new TreeSet<>(partitions);
    for (Lot lot : all()) {
      if (lot.partitions().stream().anyMatch(partitions::contains)) {
        covering.add(lot);
        lot.partitions().forEach(left::remove);
      }
    }
    if (!left.isEmpty()) {
      lots.add(new Lot(List.copyOf(left), folder, memory));
      covering.add(lots.getLast());
    }
    return covering;
  }

  public void discardAll() {
    all().forEach(Lot::discard);
  }
}
