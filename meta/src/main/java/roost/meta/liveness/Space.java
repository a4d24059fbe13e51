package roost.meta.liveness;

import java.util.OptionalLong;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.SpaceUse;

/** The workers' room, by their last reports. Not thread-safe. */
public final class Space {
  private final Roster roster;
  private final long reserveBytes;

  Space(Roster roster, long reserveBytes) {
    this.roster = roster;
    this.reserveBytes = reserveBytes;
  }

  public boolean hasRoom(String worker) {
    return freeBytes(worker) >= reserveBytes;
  }

  public long reserveBytes() {
    return reserveBytes;
  }

  /** What repair leaves free. It is less than writes leave, so that repair outlasts them. */
  public long repairReserveBytes() {
    return reserveBytes / 2;
  }

  public long usedBytes(String worker) {
    return roster.report(worker).getUsedBytes();
  }

  /** Kept output that will count as free once the jobs that use it have ended. */
  public long keptInUseBytes(String worker) {
    return roster.report(worker).getKeptInUseBytes();
  }

  public SpaceUse use(String worker) {
    return roster.report(worker).getSpace();
  }

  public long freeBytes(String worker) {
    return roster.report(worker).getFreeBytes();
  }

  public long capacityBytes(String worker) {
    return roster.report(worker).getCapacityBytes();
  }

  /** When the worker measured its {@link #freeBytes}. */
  public long measuredMillis(String worker) {
    return roster.reportMillis(worker) - roster.report(worker).getFreeAgeMillis();
  }

  /** The room that a worker is about to free. Empty while it can't tell. */
  public OptionalLong garbageBytes(String worker) {
    Heartbeat last = roster.report(worker);
    return last.hasGarbageBytes() ? OptionalLong.of(last.getGarbageBytes()) : OptionalLong.empty();
  }

  /** What repair may write to a worker. It is negative if the worker lacks even the reserve. */
  public long repairRoom(String worker, boolean lastCopy) {
    long reserve = repairReserveBytes() + roster.report(worker).getScatteredBytes();
    return freeBytes(worker) - (lastCopy ? 0 : reserve);
  }
}
