package roost.store.reconcile;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.store.reconcile.GroupPlanner.Copy;
import roost.store.reconcile.Plan.Mend;
import roost.store.reconcile.Plan.Punch;
import roost.throttle.FileWork;
import roost.wire.Frames;
import roost.wire.proto.Assignment;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.Manifest;
import roost.wire.proto.Traffic;

/**
 * Carries out one group's plans, on a thread of its own. So a deletion never races with a repair of
 * the same group, and a long repair holds up no other group's report.
 */
final class GroupKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(GroupKeeper.class);

  private final int group;
  private final ReconcileContext context;
  private final GroupFolder folder;
  private final GroupState state;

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
      tellNews();
    }
  }

  private boolean reconcile() throws IOException, InterruptedException {
    long askedAt = System.nanoTime();
    Manifest manifest = context.manifest(group);
    SortedMap<Long, Copy> copies = list();
    Plan plan = state.plan(manifest, copies, askedAt, System.nanoTime());
    tellNews();
    returnSpace(plan);
    for (Mend mend : plan.mends()) {
      if (state.isOutdated(manifest)) {
        state.abandon(System.nanoTime());
        return true;
      }
      mend(mend, manifest);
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

  private SortedMap<Long, Copy> list() throws IOException {
    try {
      return folder.list();
    } catch (IOException | UncheckedIOException e) {
      state.unreadable();
      throw e;
    }
  }

  private void returnSpace(Plan plan) {
    for (long block : plan.deletes()) {
      returnSpace(block, () -> folder.delete(block));
    }
    for (Punch punch : plan.punches()) {
      returnSpace(
          punch.block(),
          () -> {
            folder.punch(punch);
            state.punched(punch);
          });
    }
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

  private void mend(Mend mend, Manifest manifest) throws InterruptedException {
    context.slots().acquire(group, state::isUrgent);
    try {
      Traffic traffic = state.isUrgent() ? Traffic.URGENT_REPAIR : Traffic.REPAIR;
      context
          .mender()
          .mend(
              mend,
              manifest.getLocation(),
              traffic,
              () -> markDamaged(mend.block()),
              state::gained);
      state.mended(mend.block());
    } catch (IOException e) {
      LOG.warn("Cannot repair block {} yet: {}", Frames.blockName(mend.block()), e.getMessage());
      state.mendFailed(mend.block());
      tellNews();
    } finally {
      context.slots().release();
    }
  }

  private void markDamaged(long block) {
    state.markDamaged(block);
    tellNews();
  }

  private void tellNews() {
    if (state.takeNews()) {
      context.onNews().run();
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
