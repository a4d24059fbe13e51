package roost.store.reconcile;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import roost.store.reconcile.FolderPlan.Mend;
import roost.store.reconcile.FolderPlan.Punch;
import roost.wire.GroupParts;
import roost.wire.RoostException;
import roost.wire.proto.BlockState;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.Manifest;
import roost.wire.proto.WorkerInfo;

/**
 * Decides what one group's folder needs, from its manifest, its files and the time. Does no I/O,
 * and is owned by one thread.
 *
 * <p>Bytes are destroyed only if two manifests of this worker's own cluster, with the same holders
 * and the delete delay apart, both call them garbage. Nothing of that survives a restart. Outside
 * the group a worker keeps the live bytes of blocks of which it has too few copies.
 */
public final class GroupPlanner {
  /** Changes arrive through heartbeats, so this is only a safety net. */
  static final Duration QUIET_PERIOD = Duration.ofMinutes(30);

  /** No heartbeat tells a former member that a hold on deletion has ended. */
  static final Duration WHILE_HELD = Duration.ofSeconds(20);

  /** In place of an offset: every range of the block is suspect. */
  static final long ANYWHERE = -1;

  private static final List<Range> WHOLE_FILE = List.of(new Range(0, Long.MAX_VALUE));
  private static final int HOLDERS = 3;

  /**
   * A block's file.
   *
   * @param unfinished whether a repair has begun to write to it, so that its length proves nothing
   */
  public record Copy(long length, boolean unfinished) {
    static final Copy NONE = new Copy(0, false);
  }

  private record Sighting(List<Range> garbage, long since) {}

  private final String self;
  private final String clusterId;
  private final Map<Long, Sighting> sightings = new HashMap<>();

  /** A block's garbage only grows, so its size tells whether there is any that is new. */
  private final Map<Long, Long> punchedBytes = new HashMap<>();

  /** The blocks of which every live range has been read or fetched since the last move. */
  private final Set<Long> verified = new HashSet<>();

  /** The blocks of its parts of which that is so since it became their stand-in. */
  private final Set<Long> vouched = new HashSet<>();

  private LongPredicate standsInFor = _ -> false;

  /** The last manifest, without its blocks. */
  private Manifest last = Manifest.getDefaultInstance();

  private volatile boolean hasOnlyOwnParts = true;

  /** Whether a round as a member has ended. The first goes by lengths, so the copy soon counts. */
  private boolean measured;

  /** Whether the last plan's mends cover all of each block that is not {@link #verified}. */
  private boolean proving;

  private List<Long> keptForOthers = List.of();

  GroupPlanner(String self, String clusterId) {
    this.self = self;
    this.clusterId = clusterId;
  }

  /**
   * Plans one round.
   *
   * @param copies the folder, listed after the manifest came, so with all that it names
   * @param suspects for each block, offsets at which a read failed
   * @param askedAt when the manifest was asked for
   */
  FolderPlan plan(
      Manifest manifest,
      SortedMap<Long, Copy> copies,
      Map<Long, Set<Long>> suspects,
      long askedAt,
      long now)
      throws RoostException {
    FolderPlan space = planSpace(manifest, copies, askedAt, now);
    // Another will leave on this worker's word, and a copy left from earlier may have gone bad.
    proving = isJoiner(manifest) || (measured && hasStandbys(manifest));
    List<Mend> mends = space.member() ? mends(manifest, copies, suspects) : List.of();
    return new FolderPlan(
        space.member(), space.deletes(), space.punches(), mends, space.lookAgainAt());
  }

  /** As {@link #plan}, without mends. */
  FolderPlan planSpace(Manifest manifest, SortedMap<Long, Copy> copies, long askedAt, long now)
      throws RoostException {
    if (!manifest.getClusterId().equals(clusterId)) {
      throw new RoostException(
          ErrorCode.DENIED,
          "A manifest came from cluster %s, and this worker belongs to %s. Nothing was changed."
              .formatted(manifest.getClusterId(), clusterId));
    }
    if (manifest.getEpoch() != last.getEpoch() && !differsOnlyInStandIns(manifest)) {
      sightings.clear();
      verified.clear();
    }
    last = manifest.toBuilder().clearBlocks().build();

    sightings.keySet().retainAll(copies.keySet());
    punchedBytes.keySet().retainAll(copies.keySet());
    boolean keepsAll = keepsAll(manifest);
    LongPredicate stoodInFor = standsInFor;
    standsInFor = GroupParts.keptBy(self, manifest.getLocation());
    // Readers are sent here again, so what has been purged since gets its whole delay.
    sightings.keySet().removeIf(block -> standsInFor.test(block) && !stoodInFor.test(block));
    vouched.removeIf(block -> !standsInFor.test(block));
    hasOnlyOwnParts = copies.keySet().stream().allMatch(standsInFor::test);
    boolean member = keepsAll || !GroupParts.ofStandIn(self, manifest.getLocation()).isEmpty();
    Map<Long, BlockState> listed = new HashMap<>();
    manifest.getBlocksList().forEach(state -> listed.put(state.getBlock(), state));

    // A joiner's too: its move may be cancelled at any moment, as by a drain.
    keptForOthers = isSource(manifest) ? List.of() : scarceAmong(copies, manifest);
    Set<Long> kept = Set.copyOf(keptForOthers);

    long delay = Duration.ofMillis(manifest.getDeleteDelayMillis()).toNanos();
    boolean onHold = manifest.getDeletionHeld();
    long seenBy = onHold ? Long.MIN_VALUE : askedAt - delay;
    List<Long> deletes = new ArrayList<>();
    List<Punch> punches = new ArrayList<>();
    copies.forEach(
        (block, copy) -> {
          List<Range> garbage =
              keepsAll || standsInFor.test(block) || kept.contains(block)
                  ? garbage(block, copy, listed.get(block), manifest)
                  : WHOLE_FILE;
          List<Range> due = confirm(block, garbage, seenBy, now);
          if (due.equals(WHOLE_FILE)) {
            deletes.add(block);
          } else if (!due.isEmpty()) {
            punches.add(new Punch(block, due));
          }
        });
    boolean held = !keepsAll && (!kept.isEmpty() || (onHold && !sightings.isEmpty()));
    long lookAgainAt = now + (held ? WHILE_HELD : QUIET_PERIOD).toNanos();
    if (!onHold) {
      for (Sighting sighting : sightings.values()) {
        lookAgainAt = Math.min(lookAgainAt, sighting.since() + delay);
      }
    }
    return new FolderPlan(member, deletes, punches, List.of(), lookAgainAt);
  }

  /** Stand-ins come and go throughout a refill, and must not put off a purge or a proof. */
  private boolean differsOnlyInStandIns(Manifest manifest) {
    GroupLocation before = last.getLocation();
    GroupLocation now = manifest.getLocation();
    return before.getStandInsCount() + now.getStandInsCount() > 0
        && manifest.getEpoch() > last.getEpoch()
        && !last.getDeletionHeld()
        && manifest.getJoining().equals(last.getJoining())
        && sourceNames(now).equals(sourceNames(before));
  }

  private static List<String> sourceNames(GroupLocation location) {
    return location.getHoldersList().stream().map(WorkerInfo::getName).toList();
  }

  /** Whether the last plan found no file outside this worker's parts. Any thread may ask. */
  boolean hasOnlyOwnParts() {
    return hasOnlyOwnParts;
  }

  void punched(Punch punch) {
    punchedBytes.put(punch.block(), Range.bytes(punch.holes()));
  }

  void mended(long block) {
    if (proving) {
      verified.add(block);
    }
    if (standsInFor.test(block)) {
      vouched.add(block);
    }
  }

  /** Whether the block is of its parts, and doesn't count until a mend has covered all of it. */
  boolean isUnvouched(long block) {
    return standsInFor.test(block) && !vouched.contains(block);
  }

  /** Ends a round, and returns whether it checked enough for the leader to act on. */
  boolean finish(Manifest manifest) {
    boolean enough = measured || isJoiner(manifest) || !hasStandbys(manifest);
    measured = keepsAll(manifest);
    return enough;
  }

  /** The blocks that the last plan kept outside the group, which has too few copies of them. */
  List<Long> keptForOthers() {
    return keptForOthers;
  }

  /** The garbage in these files that waits for the delete delay. */
  long bytesAwaitingDeletion(Map<Long, Copy> copies) {
    long bytes = 0;
    for (Map.Entry<Long, Sighting> seen : sightings.entrySet()) {
      Range file = new Range(0, copies.getOrDefault(seen.getKey(), Copy.NONE).length());
      long garbage = Range.bytes(Range.common(seen.getValue().garbage(), List.of(file)));
      bytes += Math.max(0, garbage - punchedBytes.getOrDefault(seen.getKey(), 0L));
    }
    return bytes;
  }

  long bytesPunched() {
    return punchedBytes.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Whether it is a member for the whole group, and not just a stand-in. */
  boolean keepsAll(Manifest manifest) {
    return isJoiner(manifest) || isSource(manifest);
  }

  private boolean isJoiner(Manifest manifest) {
    return manifest.getJoining().equals(self);
  }

  boolean isSource(Manifest manifest) {
    return manifest.getLocation().getHoldersList().stream()
        .anyMatch(holder -> holder.getName().equals(self));
  }

  /**
   * A location lists the standbys after the holders. Only a holder's word lets them go, after any
   * move.
   */
  private boolean hasStandbys(Manifest manifest) {
    List<WorkerInfo> sources = manifest.getLocation().getHoldersList();
    return sources.size() > HOLDERS
        && manifest.getJoining().isEmpty()
        && sources.subList(0, HOLDERS).stream().anyMatch(holder -> holder.getName().equals(self));
  }

  private List<Long> scarceAmong(Map<Long, Copy> copies, Manifest manifest) {
    return manifest.getBlocksList().stream()
        .filter(state -> state.getScarce() && state.getLiveCount() > 0)
        .filter(state -> !standsInFor.test(state.getBlock()))
        .filter(
            state -> copies.getOrDefault(state.getBlock(), Copy.NONE).length() > state.getLive(0))
        .map(BlockState::getBlock)
        .toList();
  }

  private List<Range> garbage(
      long block, Copy copy, @Nullable BlockState state, Manifest manifest) {
    if (state == null) {
      return block < manifest.getNextBlock() ? WHOLE_FILE : List.of();
    }
    if (state.getCollectable() && state.getLiveCount() == 0) {
      return WHOLE_FILE;
    }
    List<Range> gaps =
        state.getCollectable()
            ? Range.gaps(Range.live(state), copy.length())
            : Range.common(Range.freed(state), List.of(new Range(0, copy.length())));
    return Range.bytes(gaps) == punchedBytes.getOrDefault(block, 0L) ? List.of() : gaps;
  }

  /** Returns the part of the garbage that was also seen by {@code deadline}. */
  private List<Range> confirm(long block, List<Range> garbage, long deadline, long now) {
    Sighting first = sightings.get(block);
    List<Range> both = first == null ? List.of() : Range.common(first.garbage(), garbage);
    if (first != null && !both.isEmpty() && first.since() > deadline) {
      sightings.put(block, new Sighting(both, first.since()));
      return List.of();
    }
    if (both.equals(garbage)) {
      sightings.remove(block);
    } else {
      sightings.put(block, new Sighting(garbage, now));
    }
    return both;
  }

  private List<Mend> mends(
      Manifest manifest, Map<Long, Copy> copies, Map<Long, Set<Long>> suspects) {
    List<Mend> mends = new ArrayList<>();
    List<BlockState> fewestCopiesFirst = new ArrayList<>(manifest.getBlocksList());
    if (!keepsAll(manifest)) {
      fewestCopiesFirst.removeIf(state -> !standsInFor.test(state.getBlock()));
    }
    fewestCopiesFirst.sort(Comparator.comparingInt(BlockState::getCopies));
    for (BlockState state : fewestCopiesFirst) {
      Copy copy = copies.getOrDefault(state.getBlock(), Copy.NONE);
      Set<Long> offsets = suspects.getOrDefault(state.getBlock(), Set.of());
      boolean unproven =
          (proving && !verified.contains(state.getBlock())) || isUnvouched(state.getBlock());
      List<Range> doubtful = new ArrayList<>();
      long trustedEnd = 0;
      for (Range range : Range.live(state)) {
        if (unproven
            || copy.unfinished()
            || range.end() > copy.length()
            || offsets.contains(ANYWHERE)
            || offsets.stream().anyMatch(range::contains)) {
          doubtful.add(range);
        } else {
          trustedEnd = range.end();
        }
      }
      if (!doubtful.isEmpty()) {
        mends.add(
            new Mend(state.getBlock(), doubtful, state.getSealed(), trustedEnd, state.getCopies()));
      }
    }
    return mends;
  }
}
