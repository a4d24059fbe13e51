package roost.meta.repair;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import roost.meta.stored.GroupRecord;
import roost.wire.proto.WorkerInfo;

/**
 * What each live worker in service will hold once the moves under way have ended, beside its share
 * by capacity.
 */
final class Shares {
  /** One worker's part. */
  static final class Load {
    final WorkerInfo worker;
    double shareBytes;
    long bytes;

    /** Of groups with no other copy in its rack. If it dies, their repair must cross racks. */
    long loneBytes;

    private long incomingBytes;

    private Load(WorkerInfo worker) {
      this.worker = worker;
    }

    String name() {
      return worker.getName();
    }

    /** 1 at its share. */
    double fill() {
      return fillWith(0);
    }

    double fillWith(double moreBytes) {
      return (bytes + moreBytes) / Math.max(1, shareBytes);
    }

    double offBytes() {
      return Math.abs(bytes - shareBytes);
    }
  }

  private final Round round;
  private final List<Load> loads = new ArrayList<>();
  private final Map<String, Load> byName = new HashMap<>();

  Shares(Round round) {
    this.round = round;
    double capacity = 0;
    for (WorkerInfo worker : round.topology.workers()) {
      if (round.roster.isLive(worker.getName()) && !worker.getDraining()) {
        loads.add(new Load(worker));
        byName.put(worker.getName(), loads.getLast());
        capacity += round.roster.capacityBytes(worker.getName());
      }
    }
    for (GroupRecord group : round.topology.groups()) {
      count(group.getHoldersList(), bytes(group));
      if (!group.getRelieving().isEmpty()) {
        add(Relief.underWayIn(group));
      }
    }
    long total = loads.stream().mapToLong(load -> load.bytes).sum();
    for (Load load : loads) {
      load.shareBytes = total * (round.roster.capacityBytes(load.name()) / Math.max(1, capacity));
    }
  }

  /** In name order. */
  List<Load> loads() {
    return loads;
  }

  /** Null unless the worker is live and in service. */
  @Nullable Load of(String worker) {
    return byName.get(worker);
  }

  /** What has yet to be copied, for every worker to have its share. */
  long lackingBytes() {
    return loads.stream()
        .mapToLong(load -> Math.max(0, (long) load.shareBytes - load.bytes) + load.incomingBytes)
        .sum();
  }

  long bytes(GroupRecord group) {
    return group.getLiveBlocks() == 0 ? 0 : round.roster.bytes(group);
  }

  /** Whether the worker would still take new data, with this group and all that is on its way. */
  boolean fits(GroupRecord group, String worker) {
    Load load = of(worker);
    return load != null
        && round.roster.freeBytes(worker) - load.incomingBytes - bytes(group)
            >= round.roster.reserveBytes();
  }

  void add(Relief move) {
    long bytes = bytes(move.group());
    count(move.group().getHoldersList(), -bytes);
    count(move.outcome(), bytes);
    Load target = of(move.joiner());
    if (target != null) {
      target.incomingBytes += bytes;
    }
  }

  private void count(List<String> holders, long bytes) {
    for (String holder : holders) {
      Load load = of(holder);
      if (load != null) {
        load.bytes += bytes;
        load.loneBytes += isLone(load.worker, holders) ? bytes : 0;
      }
    }
  }

  boolean isLone(WorkerInfo worker, List<String> holders) {
    int inRack = 0;
    for (String holder : holders) {
      inRack += round.topology.info(holder).getRack().equals(worker.getRack()) ? 1 : 0;
    }
    return inRack == 1;
  }
}
