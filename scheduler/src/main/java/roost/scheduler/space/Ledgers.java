package roost.scheduler.space;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import roost.wire.Frames;
import roost.wire.SpaceUses;
import roost.wire.proto.Attach;
import roost.wire.proto.SpaceStatement;
import roost.wire.proto.SpaceUse;

/** The latest statement of each live worker's ledger. */
public final class Ledgers {
  /** Equal for workers that share their disks, as those of a local cluster do. */
  record Volumes(String host, Set<Long> devices) {}

  private record Entry(Volumes volumes, long diskBytes, SpaceStatement statement, long serial) {}

  private static final Entry UNKNOWN =
      new Entry(new Volumes("", Set.of()), 0, SpaceStatement.getDefaultInstance(), 0);

  private final Map<String, Entry> byWorker = new HashMap<>();
  private long statements;

  /** A worker of an earlier release has no ledger, and is taken to have room until it refuses. */
  public void attached(Attach attach) {
    String address = attach.getWorker().getAddress();
    long size = attach.getDiskBytes();
    byWorker.put(
        attach.getWorker().getName(),
        new Entry(
            new Volumes(
                address.substring(0, address.lastIndexOf(':') + 1),
                Set.copyOf(attach.getDevicesList())),
            size,
            attach.hasSpace()
                ? attach.getSpace()
                : SpaceStatement.newBuilder()
                    .setRoomiestBytes(size)
                    .setShuffleRoomBytes(size)
                    .build(),
            ++statements));
  }

  public void stated(String worker, SpaceStatement statement) {
    byWorker.computeIfPresent(
        worker, (_, old) -> new Entry(old.volumes, old.diskBytes, statement, ++statements));
  }

  /** How many have come so far. */
  public long statements() {
    return statements;
  }

  public void lost(String worker) {
    byWorker.remove(worker);
  }

  /** What a run has on the workers, apart from stored files. */
  public SpaceUse useOf(long run) {
    return SpaceUses.sum(
        byWorker.values().stream()
            .filter(each -> each.statement.containsJobs(run))
            .map(each -> each.statement.getJobsOrThrow(run))
            .toList());
  }

  SpaceUse useOf(long run, String worker) {
    return of(worker).getJobsOrDefault(run, SpaceUse.getDefaultInstance());
  }

  SpaceStatement of(String worker) {
    return byWorker.getOrDefault(worker, UNKNOWN).statement;
  }

  long diskBytesOf(String worker) {
    return byWorker.getOrDefault(worker, UNKNOWN).diskBytes;
  }

  long diskBytes() {
    return sum(byVolumes(0, Entry::diskBytes));
  }

  /** The most that one task could have, if those bytes' copies lay on all disks in proportion. */
  double mostRoomAfterFreeing(long bytes) {
    double share = (double) bytes * Frames.COPIES / Math.max(1, diskBytes());
    return byWorker.values().stream()
        .mapToDouble(
            each ->
                Math.min(
                    (double) each.diskBytes,
                    each.statement.getRoomiestBytes() + share * each.diskBytes))
        .max()
        .orElse(0);
  }

  long roomBytes() {
    return sum(rooms());
  }

  /** False only if the copies of so many bytes surely find no room, each on another worker. */
  boolean couldStore(long bytes) {
    return byWorker.values().stream()
            .map(Entry::statement)
            .mapToLong(
                each -> Math.min(bytes, Math.max(each.getRoomBytes(), each.getRoomiestBytes())))
            .sum()
        >= Frames.COPIES * bytes;
  }

  Map<Volumes, Long> rooms() {
    return roomsStatedAfter(0);
  }

  Map<Volumes, Long> roomsStatedAfter(long serial) {
    return byVolumes(serial, entry -> entry.statement.getRoomBytes());
  }

  private static long sum(Map<Volumes, Long> bytes) {
    return bytes.values().stream().mapToLong(Long::longValue).sum();
  }

  private Map<Volumes, Long> byVolumes(long afterSerial, ToLongFunction<Entry> bytes) {
    Map<Volumes, Long> byVolumes = new HashMap<>();
    byWorker.values().stream()
        .filter(each -> each.serial > afterSerial)
        .forEach(each -> byVolumes.merge(each.volumes, bytes.applyAsLong(each), Math::max));
    return byVolumes;
  }
}
