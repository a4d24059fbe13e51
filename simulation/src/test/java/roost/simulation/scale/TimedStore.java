package roost.simulation.scale;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Stream;
import roost.simulation.meta.MetaService;
import roost.simulation.scale.Fabric.Device;
import roost.store.reconcile.FolderPlan;
import roost.store.reconcile.FolderPlan.Mend;
import roost.store.reconcile.GroupPlanner.Copy;
import roost.store.reconcile.GroupState;
import roost.store.reconcile.Range;
import roost.wire.Frames;
import roost.wire.GroupParts;
import roost.wire.RoostException;
import roost.wire.proto.Assignment;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.Manifest;
import roost.wire.proto.WorkerInfo;

/**
 * Runs the production plans for the groups that a run repairs, block by block through the {@link
 * Fabric}. It simply has all its other groups.
 */
final class TimedStore implements PaperStore {
  /** What all stores of a run share. */
  record Site(
      MetaService meta,
      Fabric fabric,
      Map<String, TimedStore> stores,
      Map<Integer, List<Long>> blocksOfRepaired,
      long groupBytes) {}

  /** The two directions of a link of 10 Gbit/s. */
  record Link(Device out, Device in) {
    Link() {
      this(new Device(1.25e9), new Device(1.25e9));
    }
  }

  final WorkerInfo info;
  final List<Device> disks;
  long bytesReceived;
  int longestReport;
  boolean dead;

  private final Site site;
  private final Link own = new Link();
  private final Link uplink;
  private final Map<Integer, Keeper> keepers = new TreeMap<>();
  private List<Assignment> others = List.of();
  private double repairBytesSeen;

  TimedStore(Site site, WorkerInfo info, int diskCount, Link uplink) {
    this.site = site;
    this.info = info;
    this.uplink = uplink;
    disks =
        Stream.generate(() -> new Device(PaperWorker.DISK_BYTES_PER_SECOND))
            .limit(diskCount)
            .toList();
  }

  void give(long block, long bytes) {
    keeper(Frames.group(block)).files.put(block, new Copy(bytes, false));
  }

  @Override
  public void report(Heartbeat.Builder beat) {
    beat.setFreeBytes(8 * site.groupBytes);
    for (Assignment other : others) {
      beat.addCompleteBuilder().setGroup(other.getGroup()).setEpoch(1).setBytes(site.groupBytes);
    }
    if (!keepers.isEmpty()) {
      keepers.values().forEach(keeper -> keeper.state.report(beat));
      longestReport = Math.max(longestReport, beat.build().getSerializedSize());
    }
  }

  @Override
  public void assign(List<Assignment> assignments) {
    Map<Integer, Assignment> repaired = new HashMap<>();
    others = new ArrayList<>();
    for (Assignment assignment : assignments) {
      if (site.blocksOfRepaired.containsKey(assignment.getGroup())) {
        repaired.put(keeper(assignment.getGroup()).group, assignment);
      } else {
        others.add(assignment);
      }
    }
    keepers.forEach((group, keeper) -> keeper.state.assign(repaired.get(group)));
    keepers.values().forEach(Keeper::wake);
  }

  @Override
  public double offerToJobs(boolean wanted) {
    double all = 0;
    double repairBytes = 0;
    for (Device disk : disks) {
      disk.wantedByJobs = wanted;
      all += disk.bytesPerSecond;
      repairBytes += disk.bytesMoved;
    }
    double taken = repairBytes - repairBytesSeen;
    repairBytesSeen = repairBytes;
    return Math.max(0, all - taken);
  }

  private Keeper keeper(int group) {
    return keepers.computeIfAbsent(group, Keeper::new);
  }

  private boolean has(long block) {
    Keeper keeper = keepers.get(Frames.group(block));
    return !dead && keeper != null && keeper.files.containsKey(block);
  }

  private Device diskOf(long block) {
    return disks.get(Math.floorMod(Frames.number(block) + info.getName().hashCode(), disks.size()));
  }

  private boolean isBeside(TimedStore other) {
    return other.info.getRack().equals(info.getRack());
  }

  private List<Device> pathOf(long block, Manifest manifest) {
    if (has(block)) {
      return List.of(diskOf(block));
    }
    List<TimedStore> sources =
        GroupParts.sourcesOf(block, manifest.getLocation()).stream()
            .map(source -> site.stores.get(source.getName()))
            .filter(source -> source.has(block))
            .toList();
    List<TimedStore> near = sources.stream().filter(this::isBeside).toList();
    TimedStore source = site.meta.world.pick(near.isEmpty() ? sources : near);
    List<Device> path =
        new ArrayList<>(List.of(source.diskOf(block), source.own.out, own.in, diskOf(block)));
    if (near.isEmpty()) {
      Collections.addAll(path, source.uplink.out, uplink.in);
    }
    return path;
  }

  private final class Keeper {
    final int group;
    final GroupState state;
    final NavigableMap<Long, Copy> files = new TreeMap<>();
    private Manifest manifest;
    private FolderPlan plan;
    private int lanes;
    private boolean outdated;

    Keeper(int group) {
      this.group = group;
      state = new GroupState(group, info.getName(), site.meta.leader().clusterId());
    }

    void wake() {
      long now = site.meta.world.now();
      if (lanes > 0 || !state.isDue(now)) {
        return;
      }
      state.begin();
      site.meta.leader().manifest(state.manifestRequest(), latest -> manifest = latest);
      try {
        plan = state.plan(manifest, files, now, now);
      } catch (RoostException e) {
        throw new UncheckedIOException(e);
      }
      plan.deletes().forEach(files::remove);
      outdated = false;
      List<Queue<Mend>> queues = queues();
      lanes = queues.size();
      queues.forEach(this::mendNext);
    }

    /** One for a stand-in with a small share, and else two for each disk. */
    private List<Queue<Mend>> queues() {
      if (plan.mends().isEmpty()
          || FolderPlan.isSmallShare(info.getName(), manifest, disks.size())) {
        return List.of(new ArrayDeque<>(plan.mends()));
      }
      List<Queue<Mend>> queues = new ArrayList<>();
      for (Device disk : disks) {
        Queue<Mend> queue = new ArrayDeque<>(plan.mends());
        queue.removeIf(mend -> !diskOf(mend.block()).equals(disk));
        queues.addAll(Collections.nCopies(FolderPlan.MENDS_PER_DISK, queue));
      }
      return queues;
    }

    private void mendNext(Queue<Mend> queue) {
      outdated |= state.isOutdated(manifest);
      if (queue.isEmpty() || outdated) {
        endLane();
        return;
      }
      Mend mend = queue.remove();
      long bytes = mend.ranges().stream().mapToLong(Range::end).max().orElseThrow();
      site.fabric.move(
          bytes,
          pathOf(mend.block(), manifest),
          state.trafficOf(mend),
          () -> {
            bytesReceived += files.put(mend.block(), new Copy(bytes, false)) == null ? bytes : 0;
            state.gained(bytes);
            state.mended(mend.block());
            mendNext(queue);
          });
    }

    private void endLane() {
      if (--lanes > 0) {
        return;
      }
      if (outdated) {
        state.abandon(site.meta.world.now());
      } else {
        state.finish(manifest, plan, files, site.meta.world.now());
      }
    }
  }
}
