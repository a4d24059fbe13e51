package roost.store.reconcile;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import roost.client.read.HolderReader;
import roost.store.disk.LocalWorker;
import roost.wire.Frames;
import roost.wire.MetaClient;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.Assignment;
import roost.wire.proto.Empty;
import roost.wire.proto.Heartbeat;
import roost.wire.rpc.RpcServer;

/**
 * Runs a keeper for each group that this worker is assigned or has a folder for. The methods that
 * heartbeats use never wait for the disk.
 */
public final class Reconciler implements AutoCloseable {
  private static final int CONCURRENT_LOOKUPS = 2;

  private final ReconcileContext context;
  private final FrameFinder finder;
  private final List<Scrubber> scrubbers;
  private final RepairRoom room;
  private final Map<Integer, GroupKeeper> keepers = new TreeMap<>();
  private final ExecutorService threads;

  /** From then on, every group with a file on the disks has a keeper. */
  private volatile boolean listed;

  /** {@code onNews} runs when {@link #report} has something new to say. */
  public Reconciler(
      LocalWorker localWorker,
      String clusterId,
      MetaClient meta,
      HolderReader holders,
      LongSupplier freeBytes,
      Runnable onNews,
      ThreadFactory keeperThreads) {
    threads = Executors.newThreadPerTaskExecutor(keeperThreads);
    Verifier verifier = new Verifier(localWorker);
    finder = new FrameFinder(localWorker, meta.rpc());
    room = new RepairRoom(localWorker, freeBytes);
    Mender mender = new Mender(localWorker, holders, verifier, finder, room);
    Semaphore lookups = new Semaphore(CONCURRENT_LOOKUPS, true);
    context =
        new ReconcileContext(
            localWorker, clusterId, meta, lookups, mender, room, new DiskSlots(), onNews);
    scrubbers =
        localWorker.folder().disks().stream()
            .map(disk -> new Scrubber(context, disk, verifier, this::suspect))
            .toList();
  }

  public void serveOn(RpcServer server) {
    server.handle(StoreMethods.FIND_FRAME, finder::search);
    server.handle(StoreMethods.INVENTORY, _ -> new GroupInventory(context).take());
    server.handle(
        StoreMethods.REPORT_DAMAGE,
        report -> {
          suspect(report.getBlock(), report.getOffset());
          return Empty.getDefaultInstance();
        });
  }

  /** Looks after the folders on disk too, which may be of groups that this worker has left. */
  public void adoptFolders() throws IOException {
    GroupFolder.groupsIn(context.localWorker()).forEach(this::ensureKeeper);
    listed = true;
    context.onNews().run();
  }

  /** Takes a heartbeat's answer. */
  public synchronized void assign(List<Assignment> assignments, long reserveBytes) {
    room.setReserve(reserveBytes);
    Map<Integer, Assignment> byGroup = new HashMap<>();
    for (Assignment assignment : assignments) {
      byGroup.put(assignment.getGroup(), assignment);
      ensureKeeper(assignment.getGroup());
    }
    keepers.forEach((group, keeper) -> keeper.assign(byGroup.get(group)));
  }

  /** A write session has added to a block. */
  public synchronized void written(long block) {
    tell(Frames.group(block), GroupKeeper::written);
  }

  /** Has a frame checked now, and repaired if it is live and bad. */
  public synchronized void suspect(long block, long offset) {
    GroupKeeper keeper = keepers.get(Frames.group(block));
    if (keeper != null) {
      keeper.suspect(block, offset);
    }
  }

  private void tell(int group, Consumer<GroupKeeper> news) {
    ensureKeeper(group);
    GroupKeeper keeper = keepers.get(group);
    if (keeper != null) {
      news.accept(keeper);
    }
  }

  public synchronized void report(Heartbeat.Builder heartbeat) {
    keepers.values().forEach(keeper -> keeper.report(heartbeat));
    if (listed) {
      heartbeat.getListingBuilder().addAllGroups(keepers.keySet());
    }
  }

  /** The room that is about to return. Empty until every group has been looked at. */
  public synchronized OptionalLong garbageBytes() {
    List<OptionalLong> each = keepers.values().stream().map(GroupKeeper::garbageBytes).toList();
    return listed && each.stream().allMatch(OptionalLong::isPresent)
        ? OptionalLong.of(each.stream().mapToLong(OptionalLong::orElseThrow).sum())
        : OptionalLong.empty();
  }

  /** One for each disk. */
  public List<Scrubber> scrubbers() {
    return scrubbers;
  }

  private synchronized void ensureKeeper(int group) {
    if (!keepers.containsKey(group) && !threads.isShutdown()) {
      GroupKeeper keeper = new GroupKeeper(group, context);
      keepers.put(group, keeper);
      threads.execute(() -> keep(group, keeper));
    }
  }

  private void keep(int group, GroupKeeper keeper) {
    try {
      boolean needed = true;
      while (needed) {
        needed = keeper.runRound() || !dismiss(group, keeper);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized boolean dismiss(int group, GroupKeeper keeper) {
    return keeper.assignment() == null && keepers.remove(group, keeper);
  }

  /** Returns once nothing writes to the folder any more. */
  @Override
  public void close() {
    synchronized (this) {
      threads.shutdownNow();
    }
    threads.close();
  }
}
