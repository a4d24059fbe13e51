package roost.meta.leader;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import roost.consensus.View;
import roost.meta.Trust;
import roost.meta.jobs.JobRecords;
import roost.meta.namespace.FolderTotals;
import roost.meta.namespace.TrashGiving;
import roost.meta.namespace.TrashListing;
import roost.scheduler.space.Outlook;
import roost.wire.RoostException;
import roost.wire.proto.Purge;
import roost.wire.proto.Removed;
import roost.wire.proto.RemovedPage;
import roost.wire.proto.RemovedRequest;
import roost.wire.proto.Upkeep;

/**
 * Chooses what leaves the trash: all that is a day old, and the oldest of the rest when space is
 * short and wanted. After taking some for space, it waits for the workers to free that before it
 * takes more. Not thread-safe.
 */
public final class TrashKeeper {
  public static final Duration KEPT_FOR = Duration.ofDays(1);

  /** The most that one entry adds to the trash's clock. */
  private static final Duration TICK = Duration.ofMinutes(1);

  /** How long it stays true that the trash has nothing to give. A stuck job asks each second. */
  private static final long SPENT_MILLIS = 3000;

  public static final int LOOKED_AT_PER_ENTRY = 200;

  /**
   * Nothing older is left. A look from the start would cross the tombstones of all that has gone.
   */
  private long oldestId;

  private boolean timing;
  private long tickedMillis;
  private long bytesToTake;
  private long nextToTake;
  private long freedByMillis;
  private long spentUntilMillis;
  private boolean begun;

  /** How far the trash's clock should go on now, mostly 0. Call it after {@link #expired}. */
  public long tick(long monotonicMillis) {
    long elapsed = monotonicMillis - tickedMillis;
    if (!timing || elapsed < TICK.toMillis() / 2) {
      return 0;
    }
    tickedMillis = monotonicMillis;
    return Math.min(elapsed, TICK.toMillis());
  }

  /** What has had its day. */
  public Purge expired(View view) throws RoostException {
    List<Removed> oldest = page(view, oldestId, 1).getRemovedList();
    Purge.Builder purge = Purge.newBuilder().setRecursive(true);
    timing = !oldest.isEmpty();
    if (timing) {
      oldestId = oldest.getFirst().getPart().getId();
      if (hasHadItsDay(oldest.getFirst())) {
        page(view, oldestId, LOOKED_AT_PER_ENTRY).getRemovedList().stream()
            .takeWhile(TrashKeeper::hasHadItsDay)
            .forEach(removed -> purge.addParts(removed.getPart()));
      }
    }
    return purge.build();
  }

  /**
   * The next to purge for space. Call it again while {@link #isTaking}.
   *
   * @param writing whether a write has asked for space since the last call
   */
  public Purge forSpace(
      View view, Shortage shortage, boolean writing, Trust trust, long monotonicMillis)
      throws RoostException {
    if (!trust.mayDelete()) {
      // The workers delete nothing, so no purge returns space, and none is worth waiting for.
      bytesToTake = 0;
      freedByMillis = monotonicMillis;
      spentUntilMillis = monotonicMillis + SPENT_MILLIS;
      return Purge.getDefaultInstance();
    }
    if (!begun && TrashGiving.isSet(view)) {
      freedByMillis = monotonicMillis + shortage.timeToFree().toMillis();
    }
    begun = true;
    JobRecords jobs = new JobRecords(view);
    boolean wanted = writing || shortage.movesNeedRoom() || jobs.oldestRunning() != Long.MAX_VALUE;
    if (wanted && !isTaking() && !isFreeing(monotonicMillis) && FolderTotals.areComplete(view)) {
      bytesToTake = shortage.bytes();
      nextToTake = oldestId;
    }
    Purge.Builder purge = Purge.newBuilder().setRecursive(true);
    if (isTaking()) {
      RemovedPage page = page(view, nextToTake, LOOKED_AT_PER_ENTRY);
      for (Removed removed : page.getRemovedList()) {
        if (isTaking() && removed.getTotals().getBytes() > 0 && !jobs.pins(removed.getPart())) {
          purge.addParts(removed.getPart());
          bytesToTake -= removed.getTotals().getBytes();
          freedByMillis = monotonicMillis + shortage.timeToFree().toMillis();
        }
      }
      nextToTake = page.getNextId();
      if (nextToTake == 0 && isTaking()) {
        bytesToTake = 0;
        spentUntilMillis = monotonicMillis + SPENT_MILLIS;
      }
    }
    return purge.build();
  }

  /** Call it after {@link #forSpace}. */
  public Outlook.Trash outlook(long monotonicMillis) {
    if (isTaking() || isFreeing(monotonicMillis)) {
      return Outlook.Trash.GIVING;
    }
    return timing && monotonicMillis >= spentUntilMillis
        ? Outlook.Trash.MAY_GIVE
        : Outlook.Trash.NOTHING;
  }

  /** What the next leader must know of {@link #outlook}, unless the log has it. Log it first. */
  public Optional<Upkeep> handover(View view, long monotonicMillis) {
    boolean giving = outlook(monotonicMillis) == Outlook.Trash.GIVING;
    return giving == TrashGiving.isSet(view)
        ? Optional.empty()
        : Optional.of(Upkeep.newBuilder().setTrashGiving(giving).build());
  }

  public boolean isTaking() {
    return bytesToTake > 0;
  }

  /** Whether space that was taken may still be on its way. */
  public boolean isFreeing(long monotonicMillis) {
    return monotonicMillis < freedByMillis;
  }

  private static boolean hasHadItsDay(Removed removed) {
    // The tick on its way to the log at the removal, and the next, began before it.
    return removed.getAgeMillis() >= KEPT_FOR.plus(TICK.multipliedBy(2)).toMillis();
  }

  private static RemovedPage page(View view, long fromId, int most) throws RoostException {
    return TrashListing.page(
        view, RemovedRequest.newBuilder().setPath("/").setFromId(fromId).build(), most);
  }
}
