package roost.store.reconcile;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import roost.store.reconcile.FolderPlan.Mend;
import roost.store.reconcile.FolderPlan.Punch;
import roost.store.reconcile.GroupPlanner.Copy;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.Assignment;
import roost.wire.proto.GroupCopy;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.Manifest;
import roost.wire.proto.ManifestRequest;
import roost.wire.proto.Traffic;

/**
 * What a worker knows of its copy of one group: when to look at it again, and what to report of it.
 * Does no I/O. One thread runs the rounds, whose mends may run side by side, and any may assign,
 * suspect and report.
 *
 * <p>A round is {@link #begin}, {@link #plan}, the plan's work, and {@link #finish} or {@link
 * #fail}. Between its mends may come {@link #beginMidway} and {@link #planMidway}.
 */
public final class GroupState {
  private static final long FIRST_RETRY_NANOS = Duration.ofMillis(500).toNanos();
  private static final long LONGEST_RETRY_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long AFTER_WRITE_NANOS = Duration.ofMinutes(2).toNanos();
  private static final int MOST_SUSPECTS_PER_BLOCK = 16;
  private static final int MOST_SUSPECT_BLOCKS = 1024;

  /** A holder that lacks so many blocks, as after the loss of a disk, will be long at them. */
  private static final int MANY_BLOCKS = 16;

  private final int group;
  private final String self;
  private final GroupPlanner planner;
  private final Set<Long> damaged = new TreeSet<>();
  private final Set<Long> punched = new TreeSet<>();
  private @Nullable Assignment assignment;
  private @Nullable GroupCopy complete;
  private OwnParts parts = new OwnParts();
  private boolean isSource;
  private boolean keepsAll;
  private List<Long> keptForOthers = List.of();
  private Map<Long, Long> liveBytesByBlock = Map.of();
  private OptionalLong garbageBytes = OptionalLong.empty();
  private long usedBytes;
  private long liveBytes;
  private long gainedBytes;
  private long failures;
  private Map<Long, Set<Long>> suspects = new HashMap<>();

  /** The suspects that this round took on, and has not dealt with yet. */
  private Map<Long, Set<Long>> unsettled = new HashMap<>();

  /** The blocks that this round mends first, since somebody waits for them. */
  private Set<Long> awaited = Set.of();

  /** Whether this round fetches every block of its parts that has too few copies. */
  private boolean fillsParts;

  /** Whether somebody has begun to wait for others. */
  private boolean overtaken;

  private boolean changed = true;
  private boolean revised;
  private boolean news;
  private long lookAgainAt;
  private long afterWriteAt = Long.MAX_VALUE;
  private long retryNanos = FIRST_RETRY_NANOS;

  public GroupState(int group, String self, String clusterId) {
    this.group = group;
    this.self = self;
    planner = new GroupPlanner(self, clusterId);
  }

  public synchronized @Nullable Assignment assignment() {
    return assignment;
  }

  public synchronized void assign(@Nullable Assignment latest) {
    changed |= !Objects.equals(assignment, latest);
    revised |= !Objects.equals(assignment, latest);
    overtaken = latest != null && !awaited.containsAll(latest.getAwaitedList());
    assignment = latest;
  }

  /** A read failed at this offset. */
  public synchronized void suspect(long block, long offset) {
    changed |= remember(block, offset) && !damaged.contains(block);
  }

  /**
   * A late write can land in a block that is garbage already, of which no news will come again.
   *
   * @return whether {@link #lookAgainAt} may have come nearer
   */
  public synchronized boolean written(long now) {
    boolean first = afterWriteAt == Long.MAX_VALUE;
    afterWriteAt = Math.min(afterWriteAt, now + AFTER_WRITE_NANOS);
    return first;
  }

  public synchronized void report(Heartbeat.Builder heartbeat) {
    if (complete != null) {
      heartbeat.addComplete(complete.toBuilder().setBytes(liveBytes)).addAllDamagedBlocks(damaged);
      punched.stream().filter(damaged::contains).forEach(heartbeat::addPunchedBlocks);
      damaged.forEach(
          block -> heartbeat.putDamagedBytes(block, liveBytesByBlock.getOrDefault(block, 0L)));
    }
    parts.report(damaged, heartbeat);
    long lackingBytes =
        isSource
            ? damaged.stream().mapToLong(each -> liveBytesByBlock.getOrDefault(each, 0L)).sum()
            : 0;
    if (gainedBytes + failures + lackingBytes > 0) {
      heartbeat
          .addMendingBuilder()
          .setGroup(group)
          .setGainedBytes(gainedBytes)
          .setFailures(failures)
          .setLackingBytes(lackingBytes);
    }
    heartbeat.addAllStrayBlocks(keptForOthers);
    heartbeat.setUsedBytes(heartbeat.getUsedBytes() + usedBytes);
  }

  /** The room that is about to return. Empty until a round has got so far, or has failed. */
  synchronized OptionalLong garbageBytes() {
    return garbageBytes;
  }

  public synchronized boolean isUrgent() {
    return assignment != null && assignment.getUrgent();
  }

  /** Whether stand-ins give every block three copies meanwhile. */
  synchronized boolean isCovered() {
    return assignment != null && assignment.getCovered();
  }

  synchronized boolean isLastCopy(Mend mend) {
    return isUrgent() && mend.copies() <= 1;
  }

  /** The share of disks and links that a mend gets if it begins now. */
  public synchronized Traffic trafficOf(Mend mend) {
    if (isAwaited(mend.block()) || isLastCopy(mend)) {
      return Traffic.URGENT_REPAIR;
    }
    return isCovered() ? Traffic.REFILL : Traffic.REPAIR;
  }

  /** Whether a round should begin. */
  public synchronized boolean isDue(long now) {
    return changed || now >= lookAgainAt();
  }

  public synchronized long lookAgainAt() {
    return Math.min(lookAgainAt, afterWriteAt);
  }

  /** Comes before the manifest is asked for, so that any later change brings another round. */
  public synchronized void begin() {
    changed = false;
    revised = false;
    overtaken = false;
    awaited = assignment == null ? Set.of() : Set.copyOf(assignment.getAwaitedList());
    fillsParts = assignment != null && assignment.getFillsParts();
    afterWriteAt = Long.MAX_VALUE;
    unsettled = suspects;
    suspects = new HashMap<>();
  }

  public ManifestRequest manifestRequest() {
    return ManifestRequest.newBuilder()
        .setGroup(group)
        .setKeeper(self)
        .setOnlyOwnParts(planner.hasOnlyOwnParts())
        .build();
  }

  /** Before {@link #plan}: this round must check a finished copy at these offsets. */
  synchronized void foundHoles(long block, List<Long> offsets) {
    if (!offsets.isEmpty()) {
      punched.add(block);
      unsettled.computeIfAbsent(block, _ -> new HashSet<>()).addAll(offsets);
    }
  }

  /** Takes the arguments of {@link GroupPlanner#plan}, outside the lock that heartbeats need. */
  public FolderPlan plan(Manifest manifest, SortedMap<Long, Copy> copies, long askedAt, long now)
      throws RoostException {
    FolderPlan plan = planner.plan(manifest, copies, unsettled, askedAt, now);
    Map<Long, Long> sizes = new HashMap<>();
    Range.liveByBlock(manifest).forEach((block, live) -> sizes.put(block, Range.bytes(live)));
    synchronized (this) {
      keepsAll = planner.keepsAll(manifest);
      if (!keepsAll) {
        complete = null;
        plan = plan.withOnly(mend -> isWantedOfStandIn(mend, copies));
      }
      isSource = planner.isSource(manifest);
      parts = new OwnParts(self, manifest, sizes, planner::isUnvouched);
      news |= !parts.isEmpty();
      adopt(plan, copies, sizes);
      if (isSource && complete == null && isWorthReportingEarly(plan)) {
        reportEarly(plan);
      }
      return plan.beginningWith(awaited);
    }
  }

  /** It looks after what it has, and fetches more only when it is asked to. */
  private boolean isWantedOfStandIn(Mend mend, Map<Long, Copy> copies) {
    return copies.containsKey(mend.block())
        || !planner.isUnvouched(mend.block())
        || awaited.contains(mend.block())
        || (fillsParts && mend.copies() < Frames.COPIES);
  }

  /** The report of a holder that lacks most blocks would be long, and of little use. */
  private boolean isWorthReportingEarly(FolderPlan plan) {
    return (!awaited.isEmpty() && !plan.mends().isEmpty())
        || (damaged.size() >= MANY_BLOCKS && 2 * plan.mends().size() <= liveBytesByBlock.size());
  }

  /** Lets the other blocks count now, and each of the plan's as soon as it is mended. */
  private void reportEarly(FolderPlan plan) {
    plan.mends().forEach(mend -> damaged.add(mend.block()));
    liveBytes = liveBytesByBlock.values().stream().mapToLong(Long::longValue).sum();
    complete = GroupCopy.newBuilder().setGroup(group).build();
    news = true;
  }

  /** Whether this round is for the whole group, and not just for parts. */
  synchronized boolean keepsAll() {
    return keepsAll;
  }

  synchronized boolean isAwaited(long block) {
    return awaited.contains(block);
  }

  /** Whether this round should give way to one that begins with other blocks. */
  synchronized boolean isOvertaken() {
    return overtaken;
  }

  private synchronized void adopt(
      FolderPlan plan, SortedMap<Long, Copy> copies, Map<Long, Long> sizes) {
    liveBytesByBlock = sizes;
    lookAgainAt = plan.lookAgainAt();
    keptForOthers = planner.keptForOthers();
    Set<Long> toMend = new HashSet<>(plan.mends().stream().map(Mend::block).toList());
    unsettled.keySet().retainAll(toMend);

    news |= damaged.retainAll(toMend);
    for (Mend mend : plan.mends()) {
      Copy copy = copies.get(mend.block());
      if (copy == null || copy.length() < mend.ranges().getLast().end()) {
        markDamaged(mend.block());
      }
    }
  }

  /** Whether a round should look for space to return before its next mend. */
  synchronized boolean mayHaveGarbage(long now) {
    return revised || now >= lookAgainAt();
  }

  /** As {@link #begin}, but a change still brings a whole round after this one. */
  synchronized void beginMidway() {
    revised = false;
    afterWriteAt = Long.MAX_VALUE;
    lookAgainAt = Long.MAX_VALUE;
  }

  /** A plan without mends, for a manifest of the round's epoch. */
  FolderPlan planMidway(Manifest manifest, SortedMap<Long, Copy> copies, long askedAt, long now)
      throws RoostException {
    FolderPlan plan = planner.planSpace(manifest, copies, askedAt, now);
    synchronized (this) {
      lookAgainAt = plan.lookAgainAt();
    }
    return plan;
  }

  public void punched(Punch punch) {
    planner.punched(punch);
  }

  /** The deletes and punches of the plan for these files have been tried. */
  synchronized void spaceReturned(Map<Long, Copy> copies) {
    garbageBytes = OptionalLong.of(planner.bytesAwaitingDeletion(copies));
  }

  /** Garbage could not be removed. That holds up no repair. */
  public synchronized void spaceNotReturned(long now) {
    lookAgainAt = Math.min(lookAgainAt, now + LONGEST_RETRY_NANOS);
  }

  /** Whether the group's machines have changed during this round, or it is overtaken. */
  public synchronized boolean isOutdated(Manifest manifest) {
    return changed
        && (overtaken || assignment == null || assignment.getEpoch() > manifest.getEpoch());
  }

  public synchronized void markDamaged(long block) {
    news |= damaged.add(block) && (complete != null || !parts.isEmpty());
  }

  /** Bytes that the copy lacked are good and durable. */
  public synchronized void gained(long bytes) {
    gainedBytes += bytes;
  }

  public synchronized void mendFailed(long block) {
    markDamaged(block);
    failures++;
  }

  /** The folder can't be listed, so nothing is known of the copy. The round then {@link #fail}s. */
  public synchronized void unreadable() {
    news |= complete != null || !parts.isEmpty();
    complete = null;
    parts = new OwnParts();
  }

  /** Every range of the block's {@link Mend} is good and durable. */
  public synchronized void mended(long block) {
    planner.mended(block);
    punched.remove(block);
    unsettled.remove(block);
    parts.vouch(block);
    // In a long repair, most blocks can wait for the next heartbeat.
    boolean isNews =
        awaited.contains(block)
            || (parts.isEmpty() ? damaged.size() <= MANY_BLOCKS : !parts.lacksAny());
    news |= (damaged.remove(block) || !parts.isEmpty()) && isNews;
  }

  /** Ends a round in which each mend was tried. {@code left} is the folder as it is now. */
  public synchronized void finish(
      Manifest manifest, FolderPlan plan, SortedMap<Long, Copy> left, long now) {
    usedBytes = left.values().stream().mapToLong(Copy::length).sum() - planner.bytesPunched();
    liveBytes = liveBytesByBlock.values().stream().mapToLong(Long::longValue).sum();
    boolean conclusive = planner.finish(manifest);
    changed |= !conclusive;
    if (keepsAll) {
      long epoch = conclusive ? manifest.getEpoch() : 0;
      GroupCopy copy = GroupCopy.newBuilder().setGroup(group).setEpoch(epoch).build();
      news |= !copy.equals(complete);
      complete = copy;
    }
    // If the worker leaves the group before any heartbeat's answer names it, no answer will change.
    boolean unannounced = plan.member() && assignment == null;
    if (damaged.isEmpty()) {
      gainedBytes = 0;
      failures = 0;
    }
    // Reports of a block that counted as damaged asked for no round, and a mend may have missed
    // them.
    changed |= !damaged.containsAll(suspects.keySet());
    // Another death may have left a block short that had enough copies when this round began.
    boolean mayBeWanted = fillsParts && parts.lacksAny();
    if (damaged.isEmpty() && !unannounced && !mayBeWanted) {
      retryNanos = FIRST_RETRY_NANOS;
    } else {
      retryLater(now);
    }
    keepUnsettled();
  }

  /** Ends a round that an error broke off. */
  public synchronized void fail(long now) {
    failures++;
    garbageBytes = OptionalLong.of(garbageBytes.orElse(0));
    abandon(now);
  }

  /** Ends a round that {@link #isOutdated}. */
  public synchronized void abandon(long now) {
    lookAgainAt = Long.MAX_VALUE;
    retryLater(now);
    keepUnsettled();
  }

  /** Whether {@link #report} has had something new to say since the last call. */
  public synchronized boolean takeNews() {
    boolean taken = news;
    news = false;
    return taken;
  }

  private void keepUnsettled() {
    unsettled.forEach((block, offsets) -> offsets.forEach(offset -> remember(block, offset)));
  }

  private boolean remember(long block, long offset) {
    if (suspects.size() >= MOST_SUSPECT_BLOCKS && !suspects.containsKey(block)) {
      return false;
    }
    Set<Long> offsets = suspects.computeIfAbsent(block, _ -> new HashSet<>());
    return offsets.add(offsets.size() < MOST_SUSPECTS_PER_BLOCK ? offset : GroupPlanner.ANYWHERE);
  }

  private void retryLater(long now) {
    lookAgainAt = Math.min(lookAgainAt, now + retryNanos);
    retryNanos = Math.min(2 * retryNanos, LONGEST_RETRY_NANOS);
  }
}
