package roost.meta.liveness;

import static java.util.Comparator.comparingInt;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import roost.meta.blocks.Topology;
import roost.meta.stored.GroupRecord;
import roost.wire.GroupParts;
import roost.wire.proto.Health;
import roost.wire.proto.StandIn;
import roost.wire.proto.WorkerInfo;

/** Counts all blocks by their {@link Keepers}, once. */
final class HealthCount {

  private final Roster roster;
  private final Copies copies;
  private final LongPredicate hasLiveBytes;

  private final Health.Builder health = Health.newBuilder();

  private HealthCount(Topology topology, Roster roster, LongPredicate hasLiveBytes) {

    this.roster = roster;
    this.hasLiveBytes = hasLiveBytes;
    copies = new Copies(topology, roster);
  }

  static Health of(Topology topology, Roster roster, LongPredicate hasLiveBytes) {
    HealthCount count = new HealthCount(topology, roster, hasLiveBytes);
    topology.groups().forEach(count::add);
    for (WorkerInfo worker : topology.workers()) {
      String name = worker.getName();
      roster.lostDisks(name).forEach(disk -> count.health.addLostDisks(name + ": " + disk));
    }
    return count.health.build();
  }

  private void add(GroupRecord group) {
    CopyCounts counts = copies.counts(group);
    long missingBefore = health.getMissing();
    Map<Integer, Long> othersByPart = reportedBlocks(group);
    long others = group.getLiveBlocks();
    for (int part = 0; part < counts.parts(); part++) {
      for (long block : counts.lackedIn(part)) {
        if (others > 0 && hasLiveBytes.test(block)) {
          addLacked(block, counts);
          othersByPart.computeIfPresent(part, (_, blocks) -> Math.max(0, blocks - 1));
          others--;
        }
      }
    }
    long missingOfLacked = health.getMissing();
    addOthers(others, othersByPart, counts);
    long missing = health.getMissing() - missingBefore;
    boolean unchecked = missing > 0 && isBeingChecked(group);
    if (unchecked) {
      health.setUnchecked(health.getUnchecked() + missing);
    }
    if (health.getMissing() > missingOfLacked) {
      boolean hasNoKeeper =
          IntStream.range(0, counts.parts())
              .allMatch(part -> counts.usualKeepersIn(part).isMissing());
      var _ =
          hasNoKeeper && !unchecked
              ? health.addUnheldGroups(group.getId())
              : health.addUncheckedGroups(group.getId());
    }
  }

  private void addLacked(long block, CopyCounts counts) {
    Keepers keepers = counts.keepersOf(block);
    count(1, keepers);
    if (keepers.isMissing()) {
      health.addDamagedEverywhere(block);
      if (counts.usualKeepersIn(GroupParts.of(block, counts.parts())).readable().stream()
          .allMatch(holder -> roster.hasPunched(holder.getName(), block))) {
        health.setFreed(health.getFreed() + 1);
      }
    }
  }

  /**
   * Only stand-ins know how many blocks a part has, and removals outdate their word. So the parts
   * with the fewest copies are counted first, and one that none has reported is taken to have some.
   */
  private void addOthers(long blocks, Map<Integer, Long> reported, CopyCounts counts) {
    long unreported = blocks - reported.values().stream().mapToLong(Long::longValue).sum();
    long guess =
        Math.ceilDiv(Math.max(1, unreported), Math.max(1, counts.parts() - reported.size()));
    List<Integer> worstFirst =
        IntStream.range(0, counts.parts())
            .boxed()
            .sorted(comparingInt(part -> rank(counts.usualKeepersIn(part))))
            .toList();
    long left = blocks;
    for (int part : worstFirst) {
      long own =
          part == worstFirst.getLast() ? left : Math.min(left, reported.getOrDefault(part, guess));
      count(own, counts.usualKeepersIn(part));
      left -= own;
    }
  }

  private Map<Integer, Long> reportedBlocks(GroupRecord group) {
    Map<Integer, Long> blocks = new HashMap<>();
    for (StandIn standIn : group.getStandInsList()) {
      roster.copyOf(standIn, group).ifPresent(copy -> blocks.put(standIn.getPart(), copy.blocks()));
    }
    return blocks;
  }

  private boolean isBeingChecked(GroupRecord group) {
    return Topology.sources(group).stream().anyMatch(name -> roster.hasYetToReport(name, group));
  }

  private static int rank(Keepers keepers) {
    return keepers.isMissing() ? -1 : Keepers.machines(keepers.dependable());
  }

  private void count(long blocks, Keepers keepers) {
    health.setBlocks(health.getBlocks() + blocks);
    if (keepers.isMissing()) {
      health.setMissing(health.getMissing() + blocks);
    } else if (keepers.isUnderReplicated()) {
      health.setUnderReplicated(health.getUnderReplicated() + blocks);
    } else if (!keepers.isSpread()) {
      health.setInOneRack(health.getInOneRack() + blocks);
    }
  }
}
