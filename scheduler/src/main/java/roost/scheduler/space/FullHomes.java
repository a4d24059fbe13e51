package roost.scheduler.space;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import roost.wire.proto.PartitionSizes;

/**
 * Finds other homes for one job's partitions when a home stays full. Only then are the workers
 * asked how large the partitions are, so a job that has room pays nothing for it.
 */
public final class FullHomes {
  /** A home that has been full so often takes no more, whatever its ledger says. */
  private static final int MOST_TIMES_FULL = 3;

  /** A full home keeps at most this much of what it was given, even if all seems to fit. */
  private static final double MOST_THAT_STAYS = 0.95;

  /** So that many full homes don't have the workers asked at every tick. */
  private static final long LEAST_SURVEY_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * A partition that a task has yet to read.
   *
   * @param whole whether its home has all of it
   */
  public record Partition(int number, String home, boolean whole) {}

  /**
   * Where partitions go.
   *
   * @param afresh whether all homes must first drop all that they have
   */
  public record Move(Map<Integer, String> homes, boolean afresh) {}

  private record Full(long since, long last) {}

  private final Ledgers ledgers;
  private final Refusals refusals;
  private final Map<String, Full> full = new HashMap<>();
  private final Map<String, Integer> timesFull = new HashMap<>();
  private final Set<String> unanswered = new HashSet<>();
  private final Map<Integer, Long> mappedBytes = new HashMap<>();
  private final Map<String, Map<Integer, Long>> runBytesByHome = new HashMap<>();
  private OptionalLong askedAt = OptionalLong.empty();

  public FullHomes(Ledgers ledgers, Refusals refusals) {
    this.ledgers = ledgers;
    this.refusals = refusals;
  }

  /** Takes a home's word that it is full. Returns whether these workers must be asked for sizes. */
  public boolean reported(String home, List<String> involved, long now) {
    Full spell = full.merge(home, new Full(now, now), (old, _) -> new Full(old.since, now));
    if (refusals.stuckHomes().contains(home)) {
      refusals.homeIsStuck(home, now);
    }
    if (askedAt.isPresent() || !hasLasted(spell)) {
      return false;
    }
    askedAt = OptionalLong.of(now);
    unanswered.addAll(involved);
    mappedBytes.clear();
    runBytesByHome.clear();
    return true;
  }

  private static boolean hasLasted(Full spell) {
    return spell.last - spell.since >= Arbiter.MOMENT_NANOS;
  }

  public void answered(String worker, PartitionSizes sizes) {
    if (unanswered.remove(worker)) {
      for (int partition = 0; partition < sizes.getMappedBytesCount(); partition++) {
        mappedBytes.merge(partition, sizes.getMappedBytes(partition), Long::sum);
      }
      runBytesByHome.put(worker, sizes.getRunBytesMap());
    }
  }

  /** Call it at each tick. Returns whether it is time to {@link #plan}. */
  public boolean tick(long now) {
    full.values().removeIf(spell -> now - spell.last > Refusals.RECENT_NANOS);
    refusals.stuckHomes().retainAll(full.keySet());
    return askedAt.isPresent()
        && now - askedAt.getAsLong()
            >= (unanswered.isEmpty() ? LEAST_SURVEY_NANOS : Arbiter.MOMENT_NANOS);
  }

  /** The homes that were full may have room now. */
  public void forgetMoves() {
    timesFull.clear();
  }

  public boolean isEmpty() {
    return full.isEmpty();
  }

  /** Whether a home is full, and no plan has yet been looked for in vain. */
  public boolean mayMove() {
    return !full.isEmpty() && refusals.stuckHomes().isEmpty();
  }

  /**
   * Moves as few as it can, and else deals all afresh. If the shuffle won't fit either way, it may
   * still turn out smaller, so what fits for now will do. With no move, the full homes are stuck.
   *
   * @param takers the workers that may be given partitions
   * @param expectedBytes what all maps will have put out, or 0 if nothing tells yet
   */
  public Optional<Move> plan(List<Partition> needed, List<String> takers, long expectedBytes) {
    askedAt = OptionalLong.empty();
    unanswered.clear();
    if (full.isEmpty()) {
      return Optional.empty();
    }
    double growth =
        expectedBytes == 0 ? 1 : (double) expectedBytes / Math.max(1, sum(mappedBytes.values()));
    List<Partition> unfinished = needed.stream().filter(each -> !each.whole).toList();
    Optional<Move> move =
        fit(unfinished, takers, growth, false)
            .or(() -> fit(needed, takers, growth, true))
            .or(() -> fit(unfinished, takers, Math.min(1, growth), false));
    if (move.isPresent()) {
      full.keySet().forEach(home -> timesFull.merge(home, 1, Integer::sum));
      startAgain();
    }
    full.forEach(
        (home, spell) -> {
          if (hasLasted(spell) && !refusals.stuckHomes().contains(home)) {
            refusals.homeIsStuck(home, spell.last);
          }
        });
    return move;
  }

  /** Leaves the unfinished partitions where they are, and has them pulled again. */
  public Move emptyInPlace(List<Partition> needed) {
    startAgain();
    return new Move(
        needed.stream()
            .filter(each -> !each.whole)
            .collect(Collectors.toMap(Partition::number, Partition::home)),
        true);
  }

  private void startAgain() {
    full.clear();
    refusals.startAgain();
  }

  private Optional<Move> fit(
      List<Partition> partitions, List<String> takers, double growth, boolean afresh) {
    Map<String, Long> room = roomBesideLogs(takers, growth);
    Map<String, Long> given = new HashMap<>();
    List<Packing.Item> items = new ArrayList<>();
    for (Partition each : partitions) {
      long runBytes =
          runBytesByHome.getOrDefault(each.home, Map.of()).getOrDefault(each.number, 0L);
      // What earlier jobs kept is in the runs, and in no map's output.
      long bytes =
          Math.max(
              Math.max(1, runBytes), (long) (growth * mappedBytes.getOrDefault(each.number, 0L)));
      items.add(new Packing.Item(each.number, each.home, bytes));
      given.merge(each.home, bytes, Long::sum);
      room.computeIfPresent(each.home, (_, free) -> afresh ? free : free + runBytes);
    }
    if (afresh) {
      runBytesByHome.forEach(
          (home, runs) -> room.computeIfPresent(home, (_, free) -> free + sum(runs.values())));
    }
    room.replaceAll(
        (worker, bytes) -> Math.min(bytes, mostFor(worker, given.getOrDefault(worker, 0L))));
    Map<Integer, String> homes = Packing.pack(items, room, !afresh);
    return homes.isEmpty() ? Optional.empty() : Optional.of(new Move(homes, afresh));
  }

  /** The logs of the maps to come go wherever there is room. */
  private Map<String, Long> roomBesideLogs(List<String> workers, double growth) {
    Map<String, Long> room = new HashMap<>();
    workers.forEach(
        worker ->
            room.put(
                worker, full.containsKey(worker) ? 0 : ledgers.of(worker).getShuffleRoomBytes()));
    double logs = (growth - 1) * sum(mappedBytes.values());
    double left = Math.clamp(1 - logs / Math.max(1, sum(room.values())), 0, 1);
    room.replaceAll((_, bytes) -> (long) (left * bytes));
    return room;
  }

  private long mostFor(String worker, long givenBytes) {
    if (full.containsKey(worker)) {
      return (long) (MOST_THAT_STAYS * givenBytes);
    }
    return timesFull.getOrDefault(worker, 0) < MOST_TIMES_FULL ? Long.MAX_VALUE : givenBytes;
  }

  private static long sum(Collection<Long> bytes) {
    return bytes.stream().mapToLong(Long::longValue).sum();
  }
}
