package roost.wire.health;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiFunction;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.WorkerInfo;

/**
 * One worker's health, across its restarts. It owes storage a report each second, and the scheduler
 * a session. Life in either, or an answer to a ping, excuses a delay in the other for a while.
 * Times are those of {@link HealthView#advance}. Thread-safe.
 */
public final class Vitals {
  /** A worker may spend a call's timeout on the old leader before it finds the new one. */
  public static final long FIRST_CONTACT_MILLIS = 5000;

  private static final long SILENT_AFTER_MILLIS = 3000;

  /** Several of a session's signs of life. */
  private static final long QUIET_MILLIS = 750;

  /** A report's period and some slack. */
  private static final long OVERDUE_MILLIS = 1250;

  private static final long LONGEST_EXCUSE_MILLIS = 30_000;
  private static final long REATTACH_MILLIS = 500;

  /** The others find out this soon that a worker which has come back is in reach again. */
  private static final long SETTLING_MILLIS = 5000;

  /** However busy two workers are, something passes between them in this time. */
  private static final long LONGEST_BUSY_LINK_MILLIS = 60_000;

  /** A collection stops all of a worker's threads for up to so many of its turns on a core. */
  private static final long TURNS_PER_COLLECTION = 300;

  private static final long LONG_AGO = Long.MIN_VALUE / 2;

  private final Absence absence;
  private volatile WorkerInfo info;
  private boolean expected;
  private boolean restarted;
  private long returnMillis = LONG_AGO;
  private long overloadMillis = LONG_AGO;

  /** By address, since when each of its reports has named a node as out of reach. */
  private Map<String, Long> lostSinceMillis = Map.of();

  private volatile boolean reported;
  private volatile Heartbeat report = Heartbeat.getDefaultInstance();
  private volatile long reportMillis;
  private volatile long silentFromMillis;

  /** Unlike {@link #reportMillis}, a registration leaves it alone. */
  private volatile long heardMillis;

  private volatile boolean inMaintenance;
  private volatile long outageEndsMillis = LONG_AGO;
  private volatile long lateReturnMillis = LONG_AGO;
  private volatile long outageReturnMillis = LONG_AGO;
  private volatile boolean ranThroughOutage;

  private boolean attached;
  private long sessionMillis = LONG_AGO;
  private long sessionLapsesMillis = LONG_AGO;
  private long lastLapseMillis = LONG_AGO;

  Vitals(WorkerInfo info, Absence absence) {
    this.info = info;
    this.absence = absence;
  }

  /** A process of the worker has registered, which voids an earlier one's report. */
  public synchronized void expect(WorkerInfo registered, long nowMillis) {
    // Others wait only for a worker that was there until now, so a restart loop holds nothing up.
    if (!expected || (status(nowMillis) == Status.LIVE && !isUnsteady(nowMillis))) {
      silentFromMillis = nowMillis + FIRST_CONTACT_MILLIS;
    } else if (reported) {
      silentFromMillis = nowMillis;
    }
    if (expected) {
      restarted = true;
      absence.interrupt();
    } else {
      heardMillis = nowMillis;
    }
    expected = true;
    info = registered;
    reported = false;
    report = Heartbeat.getDefaultInstance();
    reportMillis = nowMillis;
  }

  /** Returns whether the worker is back, from silence or a restart. */
  public synchronized boolean hearReport(Heartbeat beat, long nowMillis) {
    boolean wasSilent = status(nowMillis) == Status.SILENT;
    boolean back = wasSilent || (restarted && !reported);
    if (back) {
      returnMillis = nowMillis;
    }
    if (beat.getOverloaded()) {
      overloadMillis = nowMillis;
    }
    Map<String, Long> lost = new HashMap<>();
    for (String address : beat.getOutOfReachList()) {
      lost.put(address, back ? nowMillis : lostSinceMillis.getOrDefault(address, nowMillis));
    }
    lostSinceMillis = lost;
    if (beat.getHung() || (reported && wasSilent)) {
      absence.interrupt();
    }
    if (!beat.getHung()) {
      if (isExcused(nowMillis)) {
        absence.forgive();
      }
      absence.serve(nowMillis);
    }
    if (outageEndsMillis != LONG_AGO && nowMillis >= outageEndsMillis) {
      lateReturnMillis = nowMillis;
    }
    if (isInOutage(nowMillis)) {
      outageReturnMillis = nowMillis;
      ranThroughOutage = reported || !restarted;
    }
    outageEndsMillis = LONG_AGO;
    heardMillis = nowMillis;
    reported = true;
    report = beat;
    reportMillis = nowMillis;
    silentFromMillis = nowMillis + SILENT_AFTER_MILLIS;
    excuseUntil(silentFromMillis, nowMillis);
    return back;
  }

  /** Something has come in its session. */
  public synchronized void hearSession(long nowMillis) {
    sessionMillis = nowMillis;
    excuseUntil(nowMillis + SILENT_AFTER_MILLIS, nowMillis);
  }

  public synchronized void attach(long nowMillis) {
    attached = true;
    hearSession(nowMillis);
  }

  /** Its session has ended, as at once when its process does. Nothing but a new one excuses it. */
  public synchronized void detach(long nowMillis) {
    attached = false;
    sessionLapsesMillis = Math.min(sessionLapsesMillis, nowMillis + REATTACH_MILLIS);
  }

  synchronized void pingIfQuiet(BiFunction<String, Duration, Duration> silence, long nowMillis) {
    long quiet = nowMillis - Math.max(sessionMillis, reportMillis);
    if (attached ? quiet >= QUIET_MILLIS : isOverdue(nowMillis)) {
      long unheard = silence.apply(info.getAddress(), Duration.ofMillis(quiet)).toMillis();
      excuseUntil(nowMillis - unheard + SILENT_AFTER_MILLIS, nowMillis);
    }
  }

  private void excuseUntil(long millis, long nowMillis) {
    if (attached) {
      sessionLapsesMillis =
          Math.max(sessionLapsesMillis, Math.min(millis, sessionMillis + LONGEST_EXCUSE_MILLIS));
    }
    if (isOverdue(nowMillis)) {
      silentFromMillis =
          Math.max(silentFromMillis, Math.min(millis, reportMillis + LONGEST_EXCUSE_MILLIS));
    }
  }

  private boolean isOverdue(long nowMillis) {
    return status(nowMillis) == Status.LIVE && nowMillis - reportMillis >= OVERDUE_MILLIS;
  }

  /** Only a report ends a silence, so other threads don't change the answer for one moment. */
  public Status status(long nowMillis) {
    if (nowMillis >= silentFromMillis) {
      return Status.SILENT;
    }
    return reported ? Status.LIVE : Status.AWAITED;
  }

  /** Unless it shows life before. */
  public long silentFromMillis() {
    return silentFromMillis;
  }

  /** Its current process's latest, or an empty one. */
  public Heartbeat report() {
    return report;
  }

  /** When it last reported, or when this leader began to expect it to. */
  public long reportMillis() {
    return reportMillis;
  }

  /** Whether it has missed some signs of life, and may soon be given up. */
  public synchronized boolean isQuiet(long nowMillis) {
    return sessionLapsesMillis - nowMillis < SILENT_AFTER_MILLIS - QUIET_MILLIS;
  }

  /** The time since it last worked steadily, whatever it has done since. */
  public synchronized long absentMillis(long nowMillis) {
    return absence.millis(nowMillis);
  }

  /** Whether it has come and gone for the repair delay. It may be working at this moment. */
  public synchronized boolean isUnsteady(long nowMillis) {
    return absence.isLoop(nowMillis);
  }

  /**
   * Whether it may be away now, for maintenance or in its rack's outage. If so, nobody replaces its
   * copies, and the absence isn't held against it.
   */
  public boolean isExcused(long nowMillis) {
    return inMaintenance || isInOutage(nowMillis);
  }

  /** Whether its whole rack has fallen silent less than a minute ago, and is not back. */
  public boolean isInOutage(long nowMillis) {
    return nowMillis < outageEndsMillis;
  }

  /** The same, or it is back since so lately that its session may have yet to follow its report. */
  public boolean isInOrAfterOutage(long nowMillis) {
    return isInOutage(nowMillis) || nowMillis - outageReturnMillis < FIRST_CONTACT_MILLIS;
  }

  public boolean isInMaintenance() {
    return inMaintenance;
  }

  void setInMaintenance(boolean now) {
    inMaintenance = now;
  }

  /** For so long after its last report, or until its next. */
  void excuseForOutage(long millis) {
    outageEndsMillis = heardMillis + millis;
  }

  /** Its rack is back without it. */
  void endOutage() {
    outageEndsMillis = LONG_AGO;
  }

  /** When it last came back from an outage in time. */
  long outageReturnMillis() {
    return outageReturnMillis;
  }

  /** Whether it did so without a restart. */
  boolean ranThroughOutage() {
    return ranThroughOutage;
  }

  long unheardMillis(long nowMillis) {
    return nowMillis - heardMillis;
  }

  /** When it last came back from an outage that outlasted its excuse. */
  long lateReturnMillis() {
    return lateReturnMillis;
  }

  /**
   * How much longer than others it may be silent, since its cores are so swamped that a collection
   * would take that long. A process that has exited has no session, and gets a sixth of it.
   */
  private long graceMillis() {
    long collection = TURNS_PER_COLLECTION * report.getLongestCoreWaitMicros() / 1000;
    long grace = Math.max(0, Math.min(collection, LONGEST_EXCUSE_MILLIS) - SILENT_AFTER_MILLIS);
    return attached ? grace : grace * REATTACH_MILLIS / SILENT_AFTER_MILLIS;
  }

  /** For how long its session has been silent or ended beyond excuse. Negative if it isn't. */
  synchronized long lapseMillis(long nowMillis) {
    return nowMillis - sessionLapsesMillis - graceMillis();
  }

  /** The time since its last lapse began, though that may be over. Ask at each tick. */
  synchronized long sinceLapseMillis(long nowMillis) {
    if (nowMillis >= sessionLapsesMillis) {
      lastLapseMillis = sessionLapsesMillis;
    }
    return nowMillis - lastLapseMillis;
  }

  /** Whether what others say of its links is newer than its last return or overload. */
  synchronized boolean hasSettled(long nowMillis) {
    return nowMillis - Math.max(returnMillis, overloadMillis) >= SETTLING_MILLIS;
  }

  /** Whether it has not reached a node for longer than an overload explains. */
  synchronized boolean hasLongLost(String address, long notBeforeMillis, long nowMillis) {
    long since = Math.max(notBeforeMillis, lostSinceMillis.getOrDefault(address, nowMillis));
    return nowMillis - since >= LONGEST_BUSY_LINK_MILLIS;
  }

  /** When it last came back, from silence or a restart. */
  synchronized long returnMillis() {
    return returnMillis;
  }

  WorkerInfo info() {
    return info;
  }

  String name() {
    return info.getName();
  }
}
