package roost.meta.repair;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import roost.meta.stored.GroupRecord;
import roost.wire.Frames;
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

    private final long capacityBytes;
    private long incomingBytes;

    private Load(WorkerInfo worker, long capacityBytes) {
      this.worker = worker;
      this.capacityBytes = capacityBytes;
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
    for (WorkerInfo worker : round.topology.workers()) {
      if (round.roster.isLive(worker.getName()) && !worker.getDraining()) {
        loads.add(new Load(worker, round.roster.space.capacityBytes(worker.getName())));
        byName.put(worker.getName(), loads.getLast());
      }
    }
    for (GroupRecord group : round.topology.groups()) {
      count(group.getHoldersList(), bytes(group));
      if (!group.getRelieving().isEmpty()) {
        add(Relief.underWayIn(group));
      }
    }
    divide();
  }

  /** A worker holds one copy of a block at most. What that leaves of its part goes to the rest. */
  private void divide() {
    double bytes = loads.stream().mapToLong(load -> load.bytes).sum();
    double capacity = loads.stream().mapToDouble(load -> load.capacityBytes).sum();
    double oneCopy = bytes / Frames.COPIES;
    for (Load load : loads.stream().sorted(comparingLong(load -> -load.capacityBytes)).toList()) {
      load.shareBytes = bytes * (load.capacityBytes / Math.max(1, capacity));
      if (load.shareBytes > oneCopy) {
        load.shareBytes = oneCopy;
        bytes -= oneCopy;
        capacity -= load.capacityBytes;
      }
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
        && round.roster.space.freeBytes(worker) - load.incomingBytes - bytes(group)
            >= round.roster.space.reserveBytes();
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
