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

  public Holdings(PieceStore.Space space) {
    this.space = space;
  }

  /** Adds a parcel, unless its slices are all here already. */
  public synchronized void add(Parcel parcel) {
    if (lacking(parcel.output(), parcel.covered()).isEmpty()) {
      space.release(parcel.pieces());
    } else {
      parcels.computeIfAbsent(parcel.output(), _ -> new ArrayList<>(1)).add(parcel);
    }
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
        space.release(parcel.pieces());
      }
    }
  }

  private List<Parcel> parcelsOf(OutputId output) {
    return parcels.getOrDefault(output, List.of());
  }
}
