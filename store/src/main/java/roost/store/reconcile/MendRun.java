package roost.store.reconcile;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.store.disk.LocalWorker;
import roost.store.disk.OwnThread;
import roost.store.reconcile.FolderPlan.Mend;
import roost.wire.Frames;
import roost.wire.proto.Manifest;

/**
 * Carries out the mends of one round. Each disk works through its own blocks, in the plan's order.
 * Space is returned only while no mend runs, so a deletion never races with a repair.
 */
final class MendRun {
  private static final Logger LOG = LoggerFactory.getLogger(MendRun.class);
  private static final Duration WAIT_FOR_A_SLOT = Duration.ofSeconds(1);

  interface SpaceReturn {
    /** Returns the manifest that it went by, if it got one. */
    Optional<Manifest> run() throws InterruptedException;
  }

  private final ReconcileContext context;
  private final GroupState state;
  private final Manifest planned;
  private final SpaceReturn spaceReturn;

  /** Mends share it, and the return of space has it alone. */
  private final ReadWriteLock folderLock = new ReentrantReadWriteLock(true);

  private Map<Long, List<Range>> live;
  private volatile boolean brokenOff;

  MendRun(ReconcileContext context, GroupState state, Manifest planned, SpaceReturn spaceReturn) {
    this.context = context;
    this.state = state;
    this.planned = planned;
    this.spaceReturn = spaceReturn;
    live = Range.liveByBlock(planned);
  }

  /** Returns once no mend runs, and false if the round is outdated. */
  boolean mendAll(List<Mend> mends) throws IOException, InterruptedException {
    if (mends.isEmpty()) {
      return true;
    }
    List<Callable<Boolean>> lanes = new ArrayList<>();
    LocalWorker worker = context.localWorker();
    if (FolderPlan.isSmallShare(worker.self().getName(), planned, worker.folder().disks().size())) {
      Queue<Mend> all = new ConcurrentLinkedQueue<>(mends);
      lanes.add(() -> workOff(all));
    } else {
      worker
          .disk()
          .call(() -> byDisk(mends))
          .forEach(
              queue ->
                  lanes.addAll(
                      Collections.nCopies(FolderPlan.MENDS_PER_DISK, () -> workOff(queue))));
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      boolean finished = true;
      for (Future<Boolean> lane : threads.invokeAll(lanes)) {
        finished &= lane.get();
      }
      return finished;
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw new IOException(e.getCause());
    }
  }

  /** Runs on the disk's threads. */
  private Collection<Queue<Mend>> byDisk(List<Mend> mends) {
    Map<Path, Queue<Mend>> queues = new LinkedHashMap<>();
    for (Mend mend : mends) {
      Path disk = context.localWorker().turns().diskFor(mend.block());
      queues.computeIfAbsent(disk, _ -> new ConcurrentLinkedQueue<>()).add(mend);
    }
    return queues.values();
  }

  private Path diskFor(Mend mend) throws IOException {
    LocalWorker worker = context.localWorker();
    return worker.disk().call(() -> worker.turns().diskFor(mend.block()));
  }

  private boolean workOff(Queue<Mend> queue) throws IOException, InterruptedException {
    for (Mend mend = queue.poll(); mend != null; mend = queue.poll()) {
      if (!mendInTurn(mend, context.slots().of(diskFor(mend)))) {
        brokenOff = true;
        return false;
      }
    }
    return true;
  }

  /** Returns false if the round is outdated. */
  private boolean mendInTurn(Mend mend, RepairSlots slots)
      throws IOException, InterruptedException {
    Optional<Runnable> release;
    do {
      if (brokenOff || state.isOutdated(planned)) {
        return false;
      }
      returnSpaceIfDue();
      release = tryForSlot(mend, slots);
    } while (release.isEmpty());
    folderLock.readLock().lock();
    try {
      // Bytes that were fetched into a punched hole would stay for good.
      Mend stillLive = mend.within(live.getOrDefault(mend.block(), List.of()));
      return OwnThread.call(() -> mend(stillLive));
    } finally {
      folderLock.readLock().unlock();
      release.get().run();
    }
  }

  /** Returns what gives the slot up. An awaited block needs none. */
  private Optional<Runnable> tryForSlot(Mend mend, RepairSlots slots) throws InterruptedException {
    if (state.isAwaited(mend.block())) {
      return Optional.of(() -> {});
    }
    long bytes = Range.bytes(mend.ranges());
    if (state.isCovered()) {
      return slots.tryBorrow(bytes, WAIT_FOR_A_SLOT)
          ? Optional.of(() -> slots.giveBack(bytes))
          : Optional.empty();
    }
    return slots.tryAcquire(Frames.group(mend.block()), state::isUrgent, bytes, WAIT_FOR_A_SLOT)
        ? Optional.of(() -> slots.release(bytes))
        : Optional.empty();
  }

  private void returnSpaceIfDue() throws InterruptedException {
    if (state.mayHaveGarbage(System.nanoTime())) {
      folderLock.writeLock().lockInterruptibly();
      try {
        if (state.mayHaveGarbage(System.nanoTime())) {
          live = spaceReturn.run().map(Range::liveByBlock).orElse(live);
        }
      } finally {
        folderLock.writeLock().unlock();
      }
    }
  }

  /** Returns false if it gave way. */
  private boolean mend(Mend mend) throws InterruptedException {
    try {
      if (!mend.ranges().isEmpty()) {
        context
            .mender()
            .mend(mend, planned, haste(mend), () -> markDamaged(mend.block()), state::gained);
      }
      state.mended(mend.block());
    } catch (IOException e) {
      LOG.warn("Cannot repair block {} yet: {}", Frames.blockName(mend.block()), e.getMessage());
      state.mendFailed(mend.block());
    } catch (Mender.GaveWay e) {
      return false;
    }
    context.tellNewsOf(state);
    return true;
  }

  private Mender.Haste haste(Mend mend) {

    BooleanSupplier givesWay = state.isAwaited(mend.block()) ? () -> false : state::isOvertaken;
    return new Mender.Haste(state.trafficOf(mend), state.isLastCopy(mend), givesWay);
  }

  private void markDamaged(long block) {
    state.markDamaged(block);
    context.tellNewsOf(state);
  }
}
