package roost.meta.liveness;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import roost.meta.blocks.Topology;
import roost.meta.stored.GroupRecord;
import roost.wire.proto.Upkeep;

/**
 * Finds blocks that no head or writer keeps any more. After one lease such a block is sealed, and
 * after two its uncommitted bytes are garbage. A block that this leader has not seen before gets a
 * full lease. Not thread-safe.
 */
public final class Leases {
  /** A heartbeat's answer, a manifest, a measurement and another heartbeat, with slack. */
  public static final Duration TIME_TO_REPORT = Duration.ofSeconds(8);

  /** Five of a writer's renewals. */
  private static final long SHORTEST_MILLIS = 10_000;

  /** Three of a writer's renewals. */
  private static final long UNKEPT_MILLIS = 6000;

  private static final int MOST_PER_ENTRY = 2000;

  private record Release(GroupRecord group, long atMillis) {}

  private final Topology topology;
  private final long leaseMillis;
  private Map<Long, Long> keptMillis = new HashMap<>();

  /** With their groups, which are forgotten at once if nothing else is in them. */
  private final Map<Long, Release> releases = new HashMap<>();

  public Leases(Topology topology, Duration deleteDelay) {
    this.topology = topology;
    this.leaseMillis = Math.max(SHORTEST_MILLIS, deleteDelay.toMillis() / 2);
  }

  public Duration length() {
    return Duration.ofMillis(leaseMillis);
  }

  /** By when a block that is no longer written to has settled, if its head kept it for a lease. */
  public Duration timeToSettle() {
    return Duration.ofMillis(3 * leaseMillis);
  }

  public void renew(List<Long> blocks, long nowMillis) {
    blocks.forEach(block -> keptMillis.replace(block, nowMillis));
  }

  /** The blocks that nobody keeps, and of whose garbage the workers may not have told yet. */
  public Map<Long, GroupRecord> unkept(long nowMillis) {
    Map<Long, GroupRecord> unkept = new HashMap<>();
    releases.forEach((block, release) -> unkept.put(block, release.group));
    for (GroupRecord group : topology.groups(Topology.Attention.WRITTEN)) {
      Stream.concat(group.getOpenList().stream(), group.getHeldList().stream())
          .filter(block -> nowMillis - keptMillis.getOrDefault(block, nowMillis) >= UNKEPT_MILLIS)
          .forEach(block -> unkept.put(block, group));
    }
    return unkept;
  }

  public void expire(long nowMillis, Upkeep.Builder upkeep) {
    releases.values().removeIf(each -> nowMillis - each.atMillis > TIME_TO_REPORT.toMillis());
    Map<Long, Long> unsettled = HashMap.newHashMap(keptMillis.size());
    for (GroupRecord group : topology.groups(Topology.Attention.WRITTEN)) {
      for (long block : group.getOpenList()) {
        if (idleMillis(block, nowMillis, unsettled) >= leaseMillis
            && upkeep.getSealCount() < MOST_PER_ENTRY) {
          upkeep.addSeal(block);
        }
      }
      for (long block : group.getHeldList()) {
        if (idleMillis(block, nowMillis, unsettled) >= 2 * leaseMillis
            && upkeep.getReleaseCount() < MOST_PER_ENTRY) {
          upkeep.addRelease(block);
          releases.put(block, new Release(group, nowMillis));
        }
      }
    }
    keptMillis = unsettled;
  }

  private long idleMillis(long block, long nowMillis, Map<Long, Long> unsettled) {
    long kept = keptMillis.getOrDefault(block, nowMillis);
    unsettled.put(block, kept);
    return nowMillis - kept;
  }
}
