package roost.store;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;
import roost.folders.Syncs;
import roost.store.disk.Disk;
import roost.store.write.EraWitness;
import roost.wire.Horizons;
import roost.wire.RoostException;
import roost.wire.proto.Era;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.Horizon;
import roost.wire.proto.SpentIds;

/**
 * The ids that this worker has seen given out, in any history of the metadata. It is kept on each
 * disk. It tells a leader which ids to skip, and it binds all that the worker stores, caches and
 * keeps to the eras in which it came. Thread-safe. See journal/ids.md.
 */
final class IdMemory implements EraWitness {
  static final String FILE = "spent-ids";

  private final List<Path> folders;
  private final Disk disk;
  private final ReentrantLock saving = new ReentrantLock();

  /** By their first ids. They never overlap. */
  private final NavigableMap<Integer, Era> eras = new TreeMap<>();

  private Horizon horizon = Horizon.getDefaultInstance();
  private Era lastListed = Era.getDefaultInstance();
  private long changes = 1;
  private volatile long savedChanges;

  IdMemory(List<Path> folders, Disk disk) throws IOException {
    this.folders = folders;
    this.disk = disk;
    for (Path folder : folders) {
      SpentIds stored = read(folder.resolve(FILE));
      learn(stored.getHorizon(), stored.getErasList());
    }
    lastListed = Era.getDefaultInstance();
  }

  /**
   * Takes a leader's word.
   *
   * @param listed all of its eras, or none
   * @throws RoostException with FENCED if it has used ids again, so that this worker must not serve
   */
  synchronized void learn(Horizon told, List<Era> listed) throws RoostException {
    for (Era era : listed) {
      note(era);
    }
    reach(told);
    lastListed = listed.isEmpty() ? lastListed : listed.getLast();
  }

  @Override
  public synchronized void note(Era era) throws RoostException {
    Map.Entry<Integer, Era> before = eras.lowerEntry(era.getEnd());
    if (before != null && before.getValue().getEnd() > era.getFirst()) {
      Era known = before.getValue();
      if (known.getLeader() != era.getLeader() || known.getFirst() != era.getFirst()) {
        throw clash(known, era);
      }
      if (known.getEnd() >= era.getEnd()) {
        return;
      }
    }
    if (era.getEnd() > era.getFirst()) {
      eras.put(era.getFirst(), era);
      reach(Horizon.newBuilder().setBlock(era.getEnd()).build());
      changes++;
    }
  }

  @Override
  public synchronized Era eraOf(int blockNumber) {
    Map.Entry<Integer, Era> era = eras.floorEntry(blockNumber);
    return era == null ? Era.getDefaultInstance() : era.getValue();
  }

  synchronized void report(Heartbeat.Builder heartbeat) {
    heartbeat.setHorizon(horizon).setLastEra(lastListed);
  }

  @Override
  public synchronized CompletableFuture<?> startSave() {
    return savedChanges == changes
        ? CompletableFuture.completedFuture(true)
        : disk.start(this::save);
  }

  private void reach(Horizon other) {
    Horizon furthest = Horizons.furthest(horizon, other);
    changes += furthest.equals(horizon) ? 0 : 1;
    horizon = furthest;
  }

  private void save() throws IOException {
    saving.lock();
    try {
      long version;
      SpentIds ids;
      synchronized (this) {
        version = changes;
        ids = SpentIds.newBuilder().setHorizon(horizon).addAllEras(eras.values()).build();
      }
      if (version != savedChanges) {
        for (Path folder : folders) {
          // A full disk takes no new block either, and the next change tries it again.
          if (!DiskProbe.isFull(folder)) {
            Syncs.replace(folder.resolve(FILE), ids.toByteArray());
          }
        }
        savedChanges = version;
      }
    } finally {
      saving.unlock();
    }
  }

  private static SpentIds read(Path file) throws IOException {
    try {
      return SpentIds.parseFrom(Files.readAllBytes(file));
    } catch (NoSuchFileException e) {
      return SpentIds.getDefaultInstance();
    } catch (InvalidProtocolBufferException e) {
      throw new RoostException(
          ErrorCode.CORRUPT, file + " is damaged. Remove it, and start the worker again", e);
    }
  }

  private RoostException clash(Era known, Era other) {
    return new RoostException(
        ErrorCode.FENCED,
        """
        The metadata lost changes while this worker was away, and has given out the block numbers \
        %d to %d again. The bytes in %s could pass for those of newer files. Nothing was changed. \
        Move these folders aside, and start the worker on empty ones\
        """
            .formatted(
                Math.max(known.getFirst(), other.getFirst()),
                Math.min(known.getEnd(), other.getEnd()) - 1,
                folders));
  }
}
