package roost.store.reconcile;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.store.reconcile.GroupPlanner.Copy;
import roost.store.reconcile.Plan.Mend;
import roost.store.reconcile.Plan.Punch;
import roost.wire.Frames;
import roost.wire.proto.Assignment;
import roost.wire.proto.GroupCopy;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.Manifest;
import roost.wire.proto.Traffic;

/**
 * Carries out one group's plans, on a thread of its own. So a deletion never races with a repair of
 * the same group, and a long repair holds up no other group's report.
 */
final class GroupKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(GroupKeeper.class);
  private static final long FIRST_RETRY_NANOS = Duration.ofMillis(500).toNanos();
  private static final long LONGEST_RETRY_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int MOST_SUSPECTS_PER_BLOCK = 16;
  private static final int MOST_SUSPECT_BLOCKS = 1024;

  private final int group;
  private final Workshop shop;
  private final GroupFolder folder;
  private final GroupPlanner planner;
  private final Set<Long> damaged = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Assignment assignment;
  private volatile @Nullable GroupCopy complete;
  private volatile long usedBytes;
  private Map<Long, Set<Long>> suspects = new HashMap<>();
  private boolean changed = true;
  private long lookAgainAt;
  private long retryNanos = FIRST_RETRY_NANOS;

  GroupKeeper(int group, Workshop shop) {
    this.group = group;
    this.shop = shop;
    folder = new GroupFolder(shop.site(), group);
    planner = new GroupPlanner(shop.site().self().getName(), shop.clusterId());
  }

  @Nullable Assignment assignment() {
    return assignment;
  }

  synchronized void assign(@Nullable Assignment latest) {
    if (!Objects.equals(assignment, latest)) {
      assignment = latest;
      wake();
    }
  }

  synchronized void suspect(long block, long offset) {
    if (remember(block, offset) && !damaged.contains(block)) {
      wake();
    }
  }

  /** Reads {@code complete} first: it is set only after the damage that it leaves out. */
  void report(Heartbeat.Builder heartbeat) {
    GroupCopy copy = complete;
    if (copy != null) {
      heartbeat.addComplete(copy).addAllDamagedBlocks(damaged);
    }
    heartbeat.setUsedBytes(heartbeat.getUsedBytes() + usedBytes);
  }

  /** Waits for a reason to, and reconciles once. Returns false if nothing is left to look after. */
  boolean runRound() throws InterruptedException {
    Map<Long, Set<Long>> unsettled = awaitWork();
    try {
      boolean needed = reconcile(unsettled);
      if (damaged.isEmpty()) {
        retryNanos = FIRST_RETRY_NANOS;
      } else {
        retryLater();
      }
      return needed;
    } catch (IOException | RuntimeException e) {
      LOG.warn("Group {} will be reconciled later: {}", group, e.toString());
      lookAgainAt = Long.MAX_VALUE;
      retryLater();
      return true;
    } finally {
      unsettled.forEach((block, offsets) -> offsets.forEach(offset -> remember(block, offset)));
    }
  }

  /** Removes from {@code unsettled} the suspects that it has dealt with. */
  private boolean reconcile(Map<Long, Set<Long>> unsettled)
      throws IOException, InterruptedException {
    long askedAt = System.nanoTime();
    Manifest manifest = shop.manifest(group);
    SortedMap<Long, Copy> copies = folder.list();
    Plan plan = planner.plan(manifest, copies, unsettled, askedAt, System.nanoTime());
    lookAgainAt = plan.lookAgainAt();
    Set<Long> toMend = new HashSet<>(plan.mends().stream().map(Mend::block).toList());
    unsettled.keySet().retainAll(toMend);
    if (!plan.member()) {
      complete = null;
    }
    boolean news = damaged.retainAll(toMend);
    returnSpace(plan);
    for (Mend mend : plan.mends()) {
      Copy copy = copies.get(mend.block());
      if (copy == null || copy.length() < mend.ranges().getLast().end()) {
        markDamaged(mend.block());
      }
    }
    for (Mend mend : plan.mends()) {
      if (isOutdated(manifest)) {
        return true;
      }
      if (mend(mend, manifest)) {
        unsettled.remove(mend.block());
        news |= damaged.remove(mend.block());
      }
    }
    SortedMap<Long, Copy> left =
        toMend.isEmpty() && plan.deletes().isEmpty() ? copies : folder.list();
    usedBytes = left.values().stream().mapToLong(Copy::length).sum() - planner.bytesPunched();
    if (plan.member()) {
      GroupCopy copy = GroupCopy.newBuilder().setGroup(group).setEpoch(manifest.getEpoch()).build();
      news |= !copy.equals(complete);
      complete = copy;
    } else if (left.isEmpty()) {
      folder.removeIfEmpty();
      return false;
    }
    if (news) {
      shop.onNews().run();
    }
    return true;
  }

  /** A failure here must not hold up repair. */
  private void returnSpace(Plan plan) {
    try {
      for (long block : plan.deletes()) {
        folder.delete(block);
      }
      for (Punch punch : plan.punches()) {
        folder.punch(punch);
        planner.punched(punch);
      }
    } catch (IOException e) {
      LOG.warn("Cannot return space in group {}: {}", group, e.toString());
      lookAgainAt = Math.min(lookAgainAt, System.nanoTime() + LONGEST_RETRY_NANOS);
    }
  }

  private boolean mend(Mend mend, Manifest manifest) throws InterruptedException {
    shop.slots().acquire(group, this::isUrgent);
    try {
      Traffic traffic = isUrgent() ? Traffic.URGENT_REPAIR : Traffic.REPAIR;
      shop.mender().mend(mend, manifest.getLocation(), traffic, () -> markDamaged(mend.block()));
      return true;
    } catch (IOException e) {
      LOG.warn("Cannot repair block {} yet: {}", Frames.blockName(mend.block()), e.getMessage());
      markDamaged(mend.block());
      return false;
    } finally {
      shop.slots().release();
    }
  }

  private void markDamaged(long block) {
    if (damaged.add(block) && complete != null) {
      shop.onNews().run();
    }
  }

  /** Whether the group's machines have changed during this round, which then starts again. */
  private synchronized boolean isOutdated(Manifest manifest) {
    Assignment latest = assignment;
    return changed && (latest == null || latest.getEpoch() > manifest.getEpoch());
  }

  private boolean isUrgent() {
    Assignment latest = assignment;
    return latest != null && latest.getUrgent();
  }

  private synchronized boolean remember(long block, long offset) {
    if (suspects.size() >= MOST_SUSPECT_BLOCKS && !suspects.containsKey(block)) {
      return false;
    }
    Set<Long> offsets = suspects.computeIfAbsent(block, _ -> new HashSet<>());
    return offsets.size() < MOST_SUSPECTS_PER_BLOCK && offsets.add(offset);
  }

  private void retryLater() {
    lookAgainAt = Math.min(lookAgainAt, System.nanoTime() + retryNanos);
    retryNanos = Math.min(2 * retryNanos, LONGEST_RETRY_NANOS);
  }

  private synchronized void wake() {
    changed = true;
    notifyAll();
  }

  private synchronized Map<Long, Set<Long>> awaitWork() throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    while (!changed && System.nanoTime() < lookAgainAt) {
      TimeUnit.NANOSECONDS.timedWait(this, lookAgainAt - System.nanoTime());
    }
    changed = false;
    Map<Long, Set<Long>> taken = suspects;
    suspects = new HashMap<>();
    return taken;
  }
}
