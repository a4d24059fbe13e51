package roost.shuffle.held;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The index of one job's slices on this worker, its own and those received. Thread-safe.
 *
 * <p>It grows with the non-empty slices and the outputs held, never with empty slices.
 */
public final class Holdings {
  private final PieceStore.Space space;
  private final Map<OutputId, List<Parcel>> parcels = new HashMap<>();
  private final List<OutputId> changes = new ArrayList<>();

  public Holdings(PieceStore.Space space) {
    this.space = space;
  }

  /** Adds a parcel, unless its slices are all here already. */
  public synchronized void add(Parcel parcel) {
    if (lacking(parcel.output(), parcel.covered()).isEmpty()) {
      space.release(parcel.pieces());
    } else {
      parcels.computeIfAbsent(parcel.output(), _ -> new ArrayList<>(1)).add(parcel);
      changes.add(parcel.output());
    }
  }

  /** How often a parcel has been added or dropped. */
  public synchronized int changeCount() {
    return changes.size();
  }

  /** Returns the output of each later change, so that a reader need not look at all maps again. */
  public synchronized List<OutputId> changesAfter(int count) {
    return List.copyOf(changes.subList(count, changes.size()));
  }

  /** Returns the slice's pieces in order: none if it is empty, and null if it is not here. */
  public synchronized @Nullable List<HeldPiece> slice(OutputId output, int partition) {
    for (Parcel parcel : parcelsOf(output)) {
      if (parcel.covered().get(partition)) {
        return parcel.slice(partition);
      }
    }
    return null;
  }

  /** Returns the output's slices for the partitions, in order, or null if any is not here. */
  public synchronized @Nullable OutputPieces slices(OutputId output, BitSet partitions) {
    List<HeldPiece> pieces = new ArrayList<>();
    for (int partition : partitions.stream().toArray()) {
      List<HeldPiece> slice = slice(output, partition);
      if (slice == null) {
        return null;
      }
      pieces.addAll(slice);
    }
    return new OutputPieces(output, pieces);
  }

  /** Returns those of the partitions whose slice of this output is not here. */
  public synchronized BitSet lacking(OutputId output, BitSet partitions) {
    BitSet lacking = (BitSet) partitions.clone();
    parcelsOf(output).forEach(parcel -> lacking.andNot(parcel.covered()));
    return lacking;
  }

  /** Drops the parcel that holds a damaged piece, so that a good copy can take its place. */
  public synchronized void discard(OutputId output, HeldPiece damaged) {
    for (Parcel parcel : List.copyOf(parcelsOf(output))) {
      if (parcel.slice(damaged.partition()).contains(damaged)) {
        parcelsOf(output).remove(parcel);
        changes.add(output);
        space.release(parcel.pieces());
      }
    }
  }

  private List<Parcel> parcelsOf(OutputId output) {
    return parcels.getOrDefault(output, List.of());
  }
}
