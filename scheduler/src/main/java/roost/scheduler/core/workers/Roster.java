package roost.scheduler.core.workers;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.scheduler.core.events.Action;
import roost.scheduler.space.Outlook;
import roost.wire.health.HealthView;
import roost.wire.health.Speeds;
import roost.wire.proto.Attach;
import roost.wire.proto.WorkerInfo;

/**
 * Which workers jobs have, on which sessions, and which of them may be able to take a task. The
 * {@link HealthView} says when one is given up.
 */
public final class Roster {
  private static final long CUT_SETTLING_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long CUT_PATIENCE_NANOS = Duration.ofMinutes(2).toNanos();

  /** What one core decodes. */
  private static final double MAP_BYTES_PER_SECOND = 50e6;

  private static final double SECONDS_PER_SOURCE = 0.015;

  private static final long GATHERING_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long LONGEST_REBOOT_MILLIS = Duration.ofMinutes(10).toMillis();

  private static final long LONGEST_BREAK_NANOS = Duration.ofSeconds(5).toNanos();

  private record Spell(long first, long last) {}

  private final Context context;
  private final HealthView health;
  private final SortedMap<String, Worker> inNameOrder = new TreeMap<>();
  private final Map<String, Worker> byName = new HashMap<>();
  private final Map<Long, Worker> bySession = new HashMap<>();
  private final SortedMap<String, Long> cutOffSince = new TreeMap<>();
  private final Map<String, Spell> cutOffSpells = new HashMap<>();
  private Set<Worker> woken = new LinkedHashSet<>();
  private Set<String> draining = Set.of();
  private Set<String> inMaintenance = Set.of();
  private Set<String> waitedFor = Set.of();
  private Outlook outlook = Outlook.unknown(Outlook.Trash.NOTHING);
  private Set<String> lastingCutOff = Set.of();
  private @Nullable List<Worker> inService;
  private boolean allWoken;
  private long lastNewcomerAt;
  private long healthMillis;

  public Roster(Context context, HealthView health) {
    this.context = context;
    this.health = health;
  }

  public void advanceTo(long nowNanos) {
    healthMillis = health.advance(nowNanos);
  }

  /** Returns null if the session is refused. */
  public @Nullable Worker attach(long session, Attach attach) {
    WorkerInfo info = attach.getWorker();
    if (!byName.containsKey(info.getName())) {
      lastNewcomerAt = context.now();
    }
    Worker worker = byName.computeIfAbsent(info.getName(), _ -> new Worker(info, health.of(info)));
    if (attach.getEpoch() > context.epoch || attach.getIncarnation() < worker.incarnation) {
      context.act(new Action.Drop(session));
      return null;
    }
    drop(worker);
    worker.attach(session, attach);
    inNameOrder.put(worker.name(), worker);
    inService = null;
    bySession.put(session, worker);
    wake(worker);
    worker.vitals.attach(healthMillis);
    return worker;
  }

  /** Returns the session's worker, or null if the session is no longer its current one. */
  public @Nullable Worker heard(long session) {
    Worker worker = bySession.get(session);
    if (worker != null) {
      worker.vitals.hearSession(healthMillis);
    }
    return worker;
  }

  public void detach(long session) {
    Worker worker = bySession.remove(session);
    if (worker != null) {
      worker.detach();
      worker.vitals.detach(healthMillis);
    }
  }

  /**
   * Gives up the workers whose time has run out, and returns them. A rack's outage is waited out,
   * but for no longer than it would take to map the largest job's input again.
   */
  public List<Worker> expire(long largestInputBytes) {
    if (!inMaintenance.equals(health.inMaintenance())) {
      inMaintenance = health.inMaintenance();
      serviceChanged();
    }
    settleCuts();
    boolean wasStrained = health.isStrained();
    health.weighSessions(healthMillis);
    if (health.isStrained() && !wasStrained) {
      context.note("Workers in many racks are silent. They may be overloaded, and get more time");
    }
    long graceMillis = millisToMap(largestInputBytes);
    Set<String> stillWaitedFor = new HashSet<>();
    List<Worker> lost = new ArrayList<>();
    for (Worker worker : live()) {
      boolean gone = health.isGone(worker.vitals, healthMillis);
      if (gone
          && worker.vitals.isInOrAfterOutage(healthMillis)
          && !health.isGone(worker.vitals, healthMillis - graceMillis)) {
        stillWaitedFor.add(worker.name());
      } else if (gone) {
        lost.add(worker);
      }
    }
    setWaitedFor(stillWaitedFor);
    for (Worker worker : lost) {
      String why = worker.attached() ? "is silent" : "did not attach again";
      context.note("Worker " + worker.name() + " is given up: it " + why);
      drop(worker);
      worker.live = false;
      inNameOrder.remove(worker.name());
      inService = null;
    }
    return lost;
  }

  /** With all live workers. */
  public long millisToMap(long bytes) {
    return (long) (1000 * (bytes / mapBytesPerSecond()) / Math.max(1, inNameOrder.size()));
  }

  /** About what one map decodes. */
  public double mapBytesPerSecond() {
    long disk = health.speeds().usualDiskBytesPerSecond();
    return disk == 0 ? MAP_BYTES_PER_SECOND : Math.min((double) disk, MAP_BYTES_PER_SECOND);
  }

  /** The workers that stop together for maintenance, unless that is only one. */
  public Set<String> wave() {
    return inMaintenance.size() > 1 ? inMaintenance : Set.of();
  }

  /** Whether it is away, and not for longer than a reboot takes. */
  public boolean mayBeRebooting(String name) {
    return find(name) == null && health.absentMillis(name) < LONGEST_REBOOT_MILLIS;
  }

  private void setWaitedFor(Set<String> names) {
    if (waitedFor.isEmpty() && !names.isEmpty()) {
      context.note(
          "A whole rack is silent. Jobs give it up to a minute, rather than repeat its work");
    }
    if (!waitedFor.equals(names)) {
      waitedFor = names;
      serviceChanged();
    }
  }

  public boolean waitsForARack() {
    return !waitedFor.isEmpty();
  }

  /** Whether only its rack's outage keeps it from being given up. */
  boolean isWaitedFor(Worker worker) {
    return waitedFor.contains(worker.name());
  }

  private void drop(Worker worker) {
    if (worker.attached()) {
      context.act(new Action.Drop(worker.session()));
      detach(worker.session());
    }
  }

  /** The worker of this name, if it is live. */
  public @Nullable Worker find(String name) {
    Worker worker = byName.get(name);
    return worker != null && worker.live ? worker : null;
  }

  /** Those of these workers that are live. */
  public List<Worker> findAll(List<String> names) {
    return names.stream().map(byName::get).filter(worker -> worker != null && worker.live).toList();
  }

  /** Whether it has missed some signs of life, and may soon be given up. */
  public boolean isQuiet(Worker worker) {
    return worker.vitals.isQuiet(healthMillis);
  }

  public Speeds speeds() {
    return health.speeds();
  }

  /** Whether the cluster seems overloaded, so that extra work would slow it further. */
  public boolean isStrained() {
    return health.isStrained();
  }

  /** Whether workers are here and have stopped arriving, as they do after a failover or a start. */
  public boolean gathered() {
    return !inNameOrder.isEmpty() && context.now() - lastNewcomerAt >= GATHERING_NANOS;
  }

  /** In name order. */
  public Collection<Worker> live() {
    return inNameOrder.values();
  }

  /** Whether a worker has been given up, and would take work if it came back. */
  public boolean hasLostAnyInService() {
    return byName.values().stream().anyMatch(each -> !each.live && !draining.contains(each.name()));
  }

  public void setOutlook(Outlook latest) {
    outlook = latest;
  }

  public Outlook outlook() {
    return outlook;
  }

  /** The workers that are away or cut off, and may return with their room. */
  Stream<String> awaited() {
    return Stream.concat(
            outlook.expected().stream().filter(name -> find(name) == null),
            cutOffSince.keySet().stream())
        .filter(this::mayBeReachedSoon);
  }

  /** False for one that is draining, or has been cut off for too long to wait for. */
  boolean mayBeReachedSoon(String worker) {
    long now = context.now();
    return !draining.contains(worker)
        && now - cutOffSince.getOrDefault(worker, now) < CUT_PATIENCE_NANOS;
  }

  public void setDraining(Set<String> names) {
    draining = names;
    serviceChanged();
  }

  private void serviceChanged() {
    inService = null;
    wakeAll();
  }

  public void setCutOff(Set<String> names) {
    cutOffSince.keySet().retainAll(names);
    Spell now = new Spell(context.now(), context.now());
    cutOffSpells.values().removeIf(spell -> now.last - spell.last > LONGEST_BREAK_NANOS);
    for (String name : names) {
      cutOffSince.putIfAbsent(name, now.first);
      cutOffSpells.merge(name, now, (old, _) -> new Spell(old.first, now.last));
    }
    settleCuts();
  }

  private void settleCuts() {
    Set<String> lasting = new HashSet<>(cutOffSince.keySet());
    lasting.removeIf(
        name -> context.now() - cutOffSince.getOrDefault(name, 0L) < CUT_SETTLING_NANOS);
    if (!lasting.equals(lastingCutOff)) {
      lastingCutOff = lasting;
      serviceChanged();
    }
  }

  /** The workers that the leader finds cut off from others, in name order. */
  public List<Worker> cutOff() {
    return findAll(List.copyOf(cutOffSince.keySet()));
  }

  /** At first the leader may blame the wrong end of a link. */
  boolean staysCutOff(String worker) {
    Long since = cutOffSince.get(worker);
    return since != null && context.now() - since >= CUT_SETTLING_NANOS;
  }

  /** The same for so long, but with short breaks, as a swamped machine has them. */
  boolean keepsBeingCutOff(String worker, long nanos) {
    Spell spell = cutOffSpells.get(worker);
    return spell != null
        && (cutOffSince.containsKey(worker) ? context.now() : spell.last) - spell.first >= nanos;
  }

  /** What a new home needs to ask every source once. */
  public double roundSeconds() {
    return Math.max(0, inNameOrder.size() - 1) * SECONDS_PER_SOURCE;
  }

  /**
   * For how long a worker must seem sick before a job acts on it. Among hundreds, some always do
   * for a moment, and waiting out a round at most doubles what moving its partitions takes.
   */
  long doubtNanos() {
    return Duration.ofSeconds((long) roundSeconds()).toNanos();
  }

  /** Such a worker runs only the reducers that had their home there before. */
  public boolean isWithdrawn(String worker) {
    return draining.contains(worker)
        || inMaintenance.contains(worker)
        || waitedFor.contains(worker)
        || staysCutOff(worker);
  }

  /** Whether its kept partitions should get other homes. Maintenance ends too soon for that. */
  public boolean isLeaving(String worker) {
    return isWithdrawn(worker) && !wave().contains(worker);
  }

  /** The live workers that take new work, in name order. It is one list until any changes. */
  public List<Worker> inService() {
    if (inService == null) {
      inService = live().stream().filter(worker -> !isWithdrawn(worker.name())).toList();
    }
    return inService;
  }

  /** Notes that a worker has new room, or that there is new work for it. */
  public void wake(@Nullable Worker worker) {
    if (worker != null) {
      woken.add(worker);
    }
  }

  public void wakeAll() {
    allWoken = true;
  }

  public List<Worker> takeWoken() {
    List<Worker> taken = List.copyOf(allWoken ? live() : woken);
    // Clearing a set that was once large would take as long each time.
    woken = new LinkedHashSet<>();
    allWoken = false;
    return taken;
  }
}
