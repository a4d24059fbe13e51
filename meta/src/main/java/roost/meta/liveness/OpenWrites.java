package roost.meta.liveness;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import roost.meta.blocks.Topology;
import roost.meta.stored.GroupRecord;
import roost.wire.proto.GroupStep;
import roost.wire.proto.KeepBlocks;

/**
 * Knows the groups in which open writes have bytes. No joiner copies those, so only the holders
 * that took them have them until their writer moves or commits them. Not thread-safe.
 */
public final class OpenWrites {
  /** A writer may take this long to speak for a block that it was lent, or to a new leader. */
  private static final long UNANNOUNCED_MILLIS = 5000;

  private static final class Use {
    final Map<Long, Long> keptMillisByWriter = new HashMap<>();
    long lentMillis;

    Use(long nowMillis) {
      lentMillis = nowMillis;
    }
  }

  private final Topology topology;
  private final Roster roster;
  private final long leaseMillis;
  private Map<Long, Use> uses = new HashMap<>();

  public OpenWrites(Topology topology, Roster roster, Duration lease) {
    this.topology = topology;
    this.roster = roster;
    leaseMillis = lease.toMillis();
  }

  /** Takes the blocks that a head has open. */
  public void lent(List<Long> blocks) {
    blocks.forEach(block -> use(block).lentMillis = roster.nowMillis());
  }

  public void hear(KeepBlocks kept) {
    long writer = kept.getWriter();
    if (writer != 0) {
      kept.getDroppedList().forEach(block -> use(block).keptMillisByWriter.remove(writer));
      kept.getBlocksList()
          .forEach(block -> use(block).keptMillisByWriter.put(writer, roster.nowMillis()));
    }
  }

  /** Call it at each tick. It forgets settled blocks, and writers whose lease is over. */
  public void look() {
    Map<Long, Use> unsettled = HashMap.newHashMap(uses.size());
    for (GroupRecord group : topology.groups(Topology.Attention.WRITTEN)) {
      group.getOpenList().forEach(block -> unsettled.put(block, use(block)));
      group.getHeldList().forEach(block -> unsettled.put(block, use(block)));
    }
    uses = unsettled;
    long oldest = roster.nowMillis() - leaseMillis;
    uses.values().forEach(use -> use.keptMillisByWriter.values().removeIf(kept -> kept < oldest));
  }

  /** Whether an open write may have bytes in the group. */
  boolean areIn(GroupRecord group) {
    return Stream.concat(group.getOpenList().stream(), group.getHeldList().stream())
        .map(this::use)
        .anyMatch(
            use ->
                !use.keptMillisByWriter.isEmpty()
                    || roster.nowMillis() - use.lentMillis < UNANNOUNCED_MILLIS);
  }

  /** Whether a writer has bytes in a sealed block of the group, which some holder may lack. */
  boolean areStrandedIn(GroupRecord group) {
    return group.getHeldList().stream().anyMatch(block -> !use(block).keptMillisByWriter.isEmpty());
  }

  /** Whether a step would take a holder, by choice, from under an open write. */
  public boolean holdUp(GroupStep step) {
    GroupRecord group = topology.findGroup(step.getGroup());
    return !step.getLeaving().isEmpty()
        && group != null
        && !group.getRelieving().isEmpty()
        && areIn(group);
  }

  private Use use(long block) {
    return uses.computeIfAbsent(block, _ -> new Use(roster.nowMillis()));
  }
}
