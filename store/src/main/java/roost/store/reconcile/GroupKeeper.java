package roost.store.reconcile;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.store.reconcile.FolderPlan.Mend;
import roost.store.reconcile.FolderPlan.Punch;
import roost.store.reconcile.GroupPlanner.Copy;
import roost.throttle.FileWork;
import roost.wire.Frames;
import roost.wire.proto.Assignment;
import roost.wire.proto.BlockState;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.Manifest;

/**
 * Carries out one group's plans, on a thread of its own. So a long repair holds up no other group's
 * report.
 */
final class GroupKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(GroupKeeper.class);

  private final int group;
  private final ReconcileContext context;
  private final GroupFolder folder;
  private final GroupState state;
  private boolean searchedForHoles;

  GroupKeeper(int group, ReconcileContext context) {
    this.group = group;
    this.context = context;
    folder = new GroupFolder(context.localWorker(), group);
    state = new GroupState(group, context.localWorker().self().getName(), context.clusterId());
  }

  @Nullable Assignment assignment() {
    return state.assignment();
  }

  synchronized void assign(@Nullable Assignment latest) {
    state.assign(latest);
    wakeIfDue();
  }

  synchronized void suspect(long block, long offset) {
    state.suspect(block, offset);
    wakeIfDue();
  }

  synchronized void written() {
    if (state.written(System.nanoTime())) {
      notifyAll();
    }
  }

  void report(Heartbeat.Builder heartbeat) {
    state.report(heartbeat);
  }

  OptionalLong garbageBytes() {
    return state.garbageBytes();
  }

  /** Waits for a reason to, and reconciles once. Returns false if nothing is left to look after. */
  boolean runRound() throws InterruptedException {
    awaitWork();
    state.begin();
    try {
      return reconcile();
    } catch (IOException | RuntimeException e) {
      LOG.warn("Group {} will be reconciled later: {}", group, e.toString());
      state.fail(System.nanoTime());
      return true;
    } finally {
      context.tellNewsOf(state);
    }
  }

  private boolean reconcile() throws IOException, InterruptedException {
    long askedAt = System.nanoTime();
    Manifest manifest = context.manifest(state.manifestRequest());
    SortedMap<Long, Copy> copies = list();
    if (manifest.getDeletionHeld() && !searchedForHoles) {
      searchForHoles(manifest, copies);
    }
    searchedForHoles = manifest.getDeletionHeld();
    FolderPlan plan = state.plan(manifest, copies, askedAt, System.nanoTime());
    context.tellNewsOf(state);
    returnSpace(plan, copies);
    MendRun run = new MendRun(context, state, manifest, () -> returnSpaceMidway(manifest));
    if (!run.mendAll(withoutSurplus(plan.mends(), copies, manifest))) {
      state.abandon(System.nanoTime());
      return true;
    }
    SortedMap<Long, Copy> left =
        plan.mends().isEmpty() && plan.deletes().isEmpty() ? copies : list();
    state.finish(manifest, plan, left, System.nanoTime());
    boolean needed = plan.member() || !left.isEmpty();
    if (!needed) {
      folder.removeIfEmpty();
    }
    return needed;
  }

  /**
   * A worker that has no room for the whole group takes only the blocks that the leader has dealt
   * to it, awaited ones, and those of which no copy is known. Other blocks or groups may need the
   * rest of its room. So does a standby: after a restore, each former stand-in is one.
   */
  private List<Mend> withoutSurplus(List<Mend> mends, Map<Long, Copy> copies, Manifest manifest) {
    ToLongFunction<Mend> growth =
        mend -> mend.bytesBeyond(copies.getOrDefault(mend.block(), Copy.NONE).length());
    String self = context.localWorker().self().getName();
    boolean isStandby =
        !manifest.getJoining().equals(self)
            && manifest.getLocation().getHoldersList().stream()
                .skip(Frames.COPIES)
                .anyMatch(context.localWorker()::is);
    if (!state.keepsAll()
        || (!isStandby && context.room().mayFit(mends.stream().mapToLong(growth).sum()))) {
      return mends;
    }
    Set<Long> dealt =
        manifest.getBlocksList().stream()
            .filter(
                block -> block.getTakersList().contains(self) || state.isAwaited(block.getBlock()))
            .map(BlockState::getBlock)
            .collect(Collectors.toSet());
    Predicate<Mend> surplus =
        mend -> mend.copies() > 0 && !dealt.contains(mend.block()) && growth.applyAsLong(mend) > 0;
    mends.stream().filter(surplus).map(Mend::block).forEach(state::mendFailed);
    return mends.stream().filter(surplus.negate()).toList();
  }

  /** Metadata that is older than the disks may name bytes that were freed since. */
  private void searchForHoles(Manifest manifest, Map<Long, Copy> copies) {
    Range.liveByBlock(manifest)
        .forEach(
            (block, live) -> {
              Copy copy = copies.getOrDefault(block, Copy.NONE);
              // Any other copy is mended anyway.
              if (!live.isEmpty() && !copy.unfinished() && copy.length() >= live.getLast().end()) {
                state.foundHoles(block, folder.holesIn(block, live));
              }
            });
  }

  /**
   * Purged bytes can't wait for a repair that takes hours. Returns the manifest that it went by.
   * Without one of the round's epoch, the repair goes on.
   */
  private Optional<Manifest> returnSpaceMidway(Manifest planned) throws InterruptedException {
    long askedAt = System.nanoTime();
    state.beginMidway();
    try {
      Manifest latest = context.manifest(state.manifestRequest());
      if (latest.getEpoch() == planned.getEpoch()) {
        SortedMap<Long, Copy> copies = folder.list();
        returnSpace(state.planMidway(latest, copies, askedAt, System.nanoTime()), copies);
        return Optional.of(latest);
      }
    } catch (IOException e) {
      LOG.warn("The space of group {} will be returned later: {}", group, e.toString());
    }
    state.spaceNotReturned(System.nanoTime());
    return Optional.empty();
  }

  private SortedMap<Long, Copy> list() throws IOException {
    try {
      return folder.list();
    } catch (IOException e) {
      state.unreadable();
      throw e;
    }
  }

  private void returnSpace(FolderPlan plan, Map<Long, Copy> copies) {
    for (long block : plan.deletes()) {
      returnSpace(block, () -> folder.delete(block));
    }
    for (Punch punch : plan.punches()) {
      returnSpace(
          punch.block(),
          () -> {
            folder.punch(punch, offset -> suspect(punch.block(), offset));
            state.punched(punch);
          });
    }
    state.spaceReturned(copies);
  }

  /** One file that resists holds up no other. */
  private void returnSpace(long block, FileWork work) {
    try {
      work.run();
    } catch (IOException e) {
      LOG.warn("Cannot return the space of block {}: {}", Frames.blockName(block), e.toString());
      state.spaceNotReturned(System.nanoTime());
    }
  }

  private synchronized void wakeIfDue() {
    if (state.isDue(System.nanoTime())) {
      notifyAll();
    }
  }

  private synchronized void awaitWork() throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    while (!state.isDue(System.nanoTime())) {
      TimeUnit.NANOSECONDS.timedWait(this, state.lookAgainAt() - System.nanoTime());
    }
  }
}
