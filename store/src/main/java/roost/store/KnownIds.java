package roost.store;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import roost.wire.Horizons;
import roost.wire.RoostException;
import roost.wire.access.RevocationLists;
import roost.wire.proto.AppliedIndex;
import roost.wire.proto.Era;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.Horizon;
import roost.wire.proto.Revocations;
import roost.wire.proto.SpentIds;

/**
 * The ids that a worker has seen given out, and how far it has seen the log get, in any history of
 * the metadata. It tells a leader which ids to skip, and whether changes were lost. Does no I/O:
 * {@link IdMemory} keeps it on the disks. Thread-safe. See journal/ids.md.
 */
public final class KnownIds {
  /** By their first ids. They never overlap. */
  private final NavigableMap<Integer, Era> eras = new TreeMap<>();

  private final String place;
  private Horizon horizon = Horizon.getDefaultInstance();
  private Era lastListed = Era.getDefaultInstance();
  private AppliedIndex applied = AppliedIndex.getDefaultInstance();
  private Revocations revocations = Revocations.getDefaultInstance();
  private long changes = 1;

  /** Messages name {@code place} as where the worker's bytes are. */
  public KnownIds(String place) {
    this.place = place;
  }

  /**
   * Takes a leader's word.
   *
   * @param listed all of its eras, or none
   * @throws RoostException with FENCED if it has used ids again, so that this worker must not serve
   */
  public synchronized void learn(Horizon told, List<Era> listed) throws RoostException {
    for (Era era : listed) {
      note(era);
    }
    reach(told);
    lastListed = listed.isEmpty() ? lastListed : listed.getLast();
  }

  /** A leader tells a later entry only once its log has the earlier one, or records its loss. */
  public synchronized void learnApplied(long index, long reign) {
    if (index > applied.getIndex()) {
      applied = AppliedIndex.newBuilder().setIndex(index).setReign(reign).build();
    }
  }

  /** So that a withdrawal or a revocation outlasts the restore of an older backup. */
  synchronized void learnRevocations(Revocations told) {
    Revocations both = RevocationLists.union(revocations, told);
    changes += both.equals(revocations) ? 0 : 1;
    revocations = both;
  }

  synchronized Revocations revocations() {
    return revocations;
  }

  /** All that it remembers, if the leader's list lacks some of it. */
  synchronized Optional<Revocations> beyond(Revocations told) {
    return Optional.of(revocations)
        .filter(own -> !RevocationLists.lost(own, told).equals(Revocations.getDefaultInstance()));
  }

  synchronized AppliedIndex applied() {
    return applied;
  }

  /** Rises with all but the applied index. */
  synchronized long changes() {
    return changes;
  }

  synchronized SpentIds toStored() {
    SpentIds.Builder stored = SpentIds.newBuilder();
    if (!revocations.equals(Revocations.getDefaultInstance())) {
      stored.setRevocations(revocations);
    }
    return stored
        .setHorizon(horizon)
        .addAllEras(eras.values())
        .setAppliedIndex(applied.getIndex())
        .setReign(applied.getReign())
        .build();
  }

  /** Fails with FENCED if these ids are known from another history. */
  public synchronized void note(Era era) throws RoostException {
    Era other = clashOf(era);
    if (other != null) {
      throw clash(other, era);
    }
    if (era.getEnd() > unlistedPart(era).getFirst()) {
      eras.put(era.getFirst(), era);
      reach(Horizon.newBuilder().setBlock(era.getEnd()).build());
      changes++;
    }
  }

  /** The era that was noted for a block's number. */
  public synchronized Era eraOf(int blockNumber) {
    Map.Entry<Integer, Era> era = eras.floorEntry(blockNumber);
    return era == null ? Era.getDefaultInstance() : era.getValue();
  }

  public synchronized void report(Heartbeat.Builder heartbeat) {
    heartbeat
        .setHorizon(horizon)
        .setLastEra(lastListed)
        .setAppliedIndex(applied.getIndex())
        .setReign(applied.getReign());
    if (!eras.isEmpty()) {
      heartbeat.setHighestEra(eras.lastEntry().getValue());
    }
  }

  /** A known era of another leader that has some of the same ids. */
  synchronized @Nullable Era clashOf(Era era) {
    for (Era known : eras.headMap(era.getEnd(), false).descendingMap().values()) {
      if (known.getEnd() <= era.getFirst()) {
        break;
      }
      if (!isSame(known, era)) {
        return known;
      }
    }
    return null;
  }

  /** What the era has beyond the part of it that is known. */
  synchronized Era unlistedPart(Era era) {
    Era known = eras.get(era.getFirst());
    return known != null && isSame(known, era)
        ? era.toBuilder().setFirst(known.getEnd()).build()
        : era;
  }

  private static boolean isSame(Era one, Era other) {
    return one.getLeader() == other.getLeader() && one.getFirst() == other.getFirst();
  }

  synchronized void reach(Horizon other) {
    Horizon furthest = Horizons.furthest(horizon, other);
    changes += furthest.equals(horizon) ? 0 : 1;
    horizon = furthest;
  }

  private RoostException clash(Era known, Era other) {
    return new RoostException(
        ErrorCode.FENCED,
        """
        The metadata lost changes while this worker was away, and has given out the block numbers \
        %d to %d again. The bytes in %s could pass for those of newer files. Nothing was changed. \
        Start the worker again, and it will set those blocks aside\
        """
            .formatted(
                Math.max(known.getFirst(), other.getFirst()),
                Math.min(known.getEnd(), other.getEnd()) - 1,
                place));
  }
}
