package roost.meta.leader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import roost.meta.blocks.Topology;
import roost.meta.liveness.Copies;
import roost.meta.liveness.Leases;
import roost.meta.liveness.Roster;
import roost.wire.Frames;
import roost.wire.health.Status;
import roost.wire.health.Vitals;
import roost.wire.proto.WorkerInfo;

/**
 * How much space the workers lack. See journal/owners-and-trash.md for the thresholds.
 *
 * @param bytes of files, without their copies. 0 if there is room enough
 * @param leastBytes a purge of less would let nobody go on
 * @param isEnding whether the workers are about to free enough anyway
 * @param movesNeedRoom whether a repair or a drain is due, which needs room as a write does
 * @param isTasksOwn whether writes could go on but for tasks' work folders, which end with them
 * @param timeToReport how long they may take to report the garbage of a recent purge
 * @param timeToFree how long the workers may take to free the space of a purged file
 */
public record Shortage(
    long bytes,
    long leastBytes,
    boolean isEnding,
    boolean movesNeedRoom,
    boolean isTasksOwn,
    Duration timeToReport,
    Duration timeToFree) {
  /** What a busy worker writes while purged files are being freed. */
  private static final long LOW_BYTES = 16L << 30;

  /**
   * A few full workers only sit out, unless writes are {@code refused} without them. A worker that
   * is away may have room, so it never adds to a shortage.
   *
   * @param comingBytes what each worker will free without a purge
   */
  static Shortage of(
      Topology topology,
      Roster roster,
      ToLongFunction<String> comingBytes,
      boolean refused,
      Duration timeToFree) {
    List<String> all = topology.workers().stream().map(WorkerInfo::getName).toList();
    List<String> staying = staying(topology);
    List<String> working = staying.stream().filter(roster::isWorking).toList();
    // A task that needs more room asks for it, and may be one that fits nowhere.
    ToLongFunction<String> work = name -> roster.space.use(name).getWorkBytes();
    List<Long> soon =
        lacking(
            roster, working, name -> roster.space.keptInUseBytes(name) + work.applyAsLong(name));
    List<Long> now = lacking(roster, working, _ -> 0);
    boolean mostAreLow = 2 * soon.size() > staying.size();
    boolean onlySpaceHelps =
        refused
            && new Copies(topology, roster).machines(working) >= Frames.COPIES
            && (2 * now.size() > staying.size()
                || staying.stream().noneMatch(roster::mayBeBackSoon));
    List<Long> lacking = onlySpaceHelps ? now : mostAreLow ? soon : List.of();
    boolean moves =
        all.stream()
            .filter(
                name ->
                    topology.draining().contains(name)
                        || (mostAreLow && roster.status(name) == Status.SILENT))
            .anyMatch(roster::holdsData);
    int lowAfterwards = lacking.isEmpty() ? 0 : lacking(roster, working, comingBytes).size();
    long bytes = lacking.stream().mapToLong(Long::longValue).sum() / Frames.COPIES;
    return new Shortage(
        roster.awaitsAny(Vitals.FIRST_CONTACT_MILLIS) ? 0 : bytes,
        onlySpaceHelps ? leastForABlock(roster, working) : blockBytes(roster),
        lowAfterwards < lacking.size() && 2 * lowAfterwards <= staying.size(),
        moves,
        onlySpaceHelps && !mostAreLow && lacking(roster, working, work).size() < now.size(),
        Leases.TIME_TO_REPORT,
        timeToFree);
  }

  /** Three workers need the reserve, and at least one of those lacks it now. */
  private static long leastForABlock(Roster roster, List<String> workers) {
    return workers.stream()
        .mapToLong(
            name ->
                roster.space.reserveBytes()
                    - roster.space.freeBytes(name)
                    - roster.space.garbageBytes(name).orElse(0))
        .sorted()
        .skip(Frames.COPIES - 1)
        .filter(lack -> lack > 0)
        .findFirst()
        .orElse(blockBytes(roster));
  }

  private static long blockBytes(Roster roster) {
    return roster.space.reserveBytes() / 2;
  }

  /**
   * For a job that finds no room anywhere, whatever the workers report: a shuffle stops before a
   * disk is low, and a failed task's files are gone at once. Nobody knows how much more it needs,
   * so it gets as much again as it holds, and a tenth of the disks at least.
   */
  Shortage withStuckJob(
      Topology topology, Roster roster, ToLongFunction<String> comingBytes, long heldBytes) {
    List<String> staying = staying(topology);
    if (staying.stream().anyMatch(roster::mayBeBackSoon)) {
      return this;
    }
    long tenth =
        staying.stream().filter(roster::isWorking).mapToLong(roster.space::capacityBytes).sum()
            / 10;
    long wanted = Math.max(heldBytes, tenth) / Frames.COPIES;
    long coming = staying.stream().filter(roster::isWorking).mapToLong(comingBytes).sum();
    // A job asks only once it has been stuck for a while, so the reports are in.
    return new Shortage(
        Math.max(bytes, wanted),
        leastBytes,
        coming / Frames.COPIES >= wanted,
        movesNeedRoom,
        false,
        Duration.ZERO,
        timeToFree);
  }

  private static List<String> staying(Topology topology) {
    return topology.workers().stream()
        .map(WorkerInfo::getName)
        .filter(name -> !topology.draining().contains(name))
        .toList();
  }

  /** What each low worker lacks of a tenth of its disks. */
  private static List<Long> lacking(
      Roster roster, List<String> workers, ToLongFunction<String> alsoFree) {
    List<Long> lacking = new ArrayList<>();
    for (String name : workers) {
      long capacity = roster.space.capacityBytes(name);
      long free = roster.space.freeBytes(name) + alsoFree.applyAsLong(name);
      long lowBytes = Math.max(2 * roster.space.reserveBytes(), Math.min(LOW_BYTES, capacity / 20));
      if (free < lowBytes) {
        lacking.add(Math.max(2 * lowBytes, capacity / 10) - free);
      }
    }
    return lacking;
  }
}
