package roost.meta.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import roost.meta.blocks.Topology;
import roost.meta.stored.GroupRecord;
import roost.wire.AwakeClock;
import roost.wire.Cuts;
import roost.wire.Frames;
import roost.wire.proto.GroupCopy;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.WorkerInfo;

/**
 * What one leader has heard from each worker's current incarnation, and when. It keeps the leader's
 * clock, which counts from the election and skips the leader's own pauses. Not thread-safe.
 */
public final class Roster {
  public static final long SILENT_AFTER_MILLIS = 3000;

  /** A worker may spend a call's timeout on the old leader before it finds the new one. */
  public static final long FIRST_CONTACT_MILLIS = 5000;

  /** The leader looks at the time several times a second, so a longer gap was a pause. */
  private static final Duration LONGEST_GAP = Duration.ofMillis(500);

  /** A report's period and some slack. After it, the worker is pinged. */
  private static final long OVERDUE_MILLIS = 1250;

  /** Answering pings excuses a worker from reporting for no longer than this. */
  private static final long LONGEST_OVERDUE_MILLIS = 30_000;

  /** The others find out this soon that a worker which has come back is in reach again. */
  private static final long SETTLING_MILLIS = 5000;

  /** How a worker stands with this leader. */
  public enum Status {
    /** It has not reported yet, and has had little time to. */
    AWAITED,
    LIVE,
    SILENT
  }

  private static final class Contact {
    final long incarnation;
    final Set<Integer> everComplete = new HashSet<>();
    boolean reported;
    boolean wasCaughtUp;

    /** This leader knew an earlier process of the worker. */
    boolean restarted;

    long lastMillis;
    long lastAnswerMillis;
    long backSinceMillis = -SETTLING_MILLIS;
    List<String> outOfReach = List.of();
    long usedBytes;
    long freeBytes;
    long capacityBytes;
    boolean hung;
    List<String> lostDisks = List.of();
    Map<Integer, GroupCopy> complete = Map.of();
    Map<Integer, TreeSet<Long>> damagedByGroup = Map.of();

    Contact(long incarnation, long nowMillis) {
      this.incarnation = incarnation;
      this.lastMillis = nowMillis;
    }
  }

  private final Topology topology;
  private final long reserveBytes;
  private final int lastInheritedGroup;
  private final Map<String, Contact> contacts = new HashMap<>();
  private final AwakeClock clock;
  private volatile Set<String> cutOff = Set.of();
  private long nowMillis;
  private long returns;

  /** A worker with less than {@code reserveBytes} free is given no more data. */
  public Roster(Topology topology, long reserveBytes, long monotonicMillis) {
    this.topology = topology;
    this.reserveBytes = reserveBytes;
    this.lastInheritedGroup = topology.lastGroupId();
    clock = new AwakeClock(LONGEST_GAP, MILLISECONDS.toNanos(monotonicMillis));
    topology.workers().forEach(worker -> contact(worker.getName()));
  }

  public void advance(long monotonicMillis) {
    nowMillis = NANOSECONDS.toMillis(clock.advance(MILLISECONDS.toNanos(monotonicMillis)));
  }

  /** How long this leader has been awake. */
  public long nowMillis() {
    return nowMillis;
  }

  /** Takes the report of the worker that is in these groups, unless an earlier process sent it. */
  public void hear(Heartbeat beat, List<GroupRecord> groups) {
    Contact contact = contact(beat.getWorker());
    if (contact.incarnation != beat.getIncarnation()) {
      return;
    }
    if (status(contact) == Status.SILENT || (contact.restarted && !contact.reported)) {
      returns++;
      contact.backSinceMillis = nowMillis;
    }
    contact.reported = true;
    contact.lastMillis = nowMillis;
    contact.outOfReach = beat.getOutOfReachList();
    contact.usedBytes = beat.getUsedBytes();
    contact.freeBytes = beat.getFreeBytes();
    contact.capacityBytes = beat.getCapacityBytes();
    contact.hung = beat.getHung();
    contact.lostDisks = beat.getLostDisksList();
    Map<Integer, GroupCopy> complete = HashMap.newHashMap(beat.getCompleteCount());
    beat.getCompleteList().forEach(copy -> complete.put(copy.getGroup(), copy));
    contact.complete = complete;
    contact.everComplete.addAll(complete.keySet());
    contact.damagedByGroup =
        beat.getDamagedBlocksList().stream()
            .collect(Collectors.groupingBy(Frames::group, Collectors.toCollection(TreeSet::new)));
    contact.wasCaughtUp = isCaughtUp(beat.getWorker(), groups);
  }

  /** {@code silence} takes an address and how long it has not reported, and must not block. */
  public void pingOverdue(BiFunction<String, Duration, Duration> silence) {
    for (WorkerInfo worker : topology.workers()) {
      Contact contact = contact(worker.getName());
      long quiet = nowMillis - contact.lastMillis;
      if (quiet >= OVERDUE_MILLIS && status(contact) == Status.LIVE) {
        Duration unheard = silence.apply(worker.getAddress(), Duration.ofMillis(quiet));
        contact.lastAnswerMillis = nowMillis - unheard.toMillis();
      }
    }
  }

  /** Brings {@link #cutOff} up to date with the links that live workers have lost to each other. */
  public void findCuts() {
    Map<String, String> liveByAddress = new HashMap<>();
    for (WorkerInfo worker : topology.workers()) {
      Contact contact = contact(worker.getName());
      if (status(contact) == Status.LIVE
          && nowMillis - contact.backSinceMillis >= SETTLING_MILLIS) {
        liveByAddress.put(worker.getAddress(), worker.getName());
      }
    }
    Map<String, List<String>> lost = new HashMap<>();
    for (String worker : liveByAddress.values()) {
      List<String> addresses = contact(worker).outOfReach;
      lost.put(
          worker,
          addresses.stream().filter(liveByAddress::containsKey).map(liveByAddress::get).toList());
    }
    cutOff = Cuts.cutOff(lost);
  }

  /** The live workers that the others should do without. Any thread may ask. */
  public Set<String> cutOff() {
    return cutOff;
  }

  /** How often a worker has come back from silence or a restart. */
  public long returns() {
    return returns;
  }

  public Status status(String worker) {
    return status(contact(worker));
  }

  private Status status(Contact contact) {
    long quiet = nowMillis - contact.lastMillis;
    if (contact.reported) {
      long unheard = Math.min(quiet, nowMillis - contact.lastAnswerMillis);
      boolean live = unheard < SILENT_AFTER_MILLIS && quiet < LONGEST_OVERDUE_MILLIS;
      return live ? Status.LIVE : Status.SILENT;
    }
    return quiet < FIRST_CONTACT_MILLIS ? Status.AWAITED : Status.SILENT;
  }

  public boolean isLive(String worker) {
    return status(worker) == Status.LIVE;
  }

  /** The time since the worker's last report, or since this leader began to expect one. */
  public long quietMillis(String worker) {
    return nowMillis - contact(worker).lastMillis;
  }

  /** Whether some worker has yet to report, and has been expected for less than this long. */
  public boolean awaitsAny(long withinMillis) {
    return topology.workers().stream()
        .map(WorkerInfo::getName)
        .anyMatch(name -> status(name) == Status.AWAITED && quietMillis(name) < withinMillis);
  }

  public boolean takesData(String worker) {
    return isLive(worker) && hasRoom(worker) && !topology.draining().contains(worker);
  }

  public boolean hasRoom(String worker) {
    return freeBytes(worker) >= reserveBytes;
  }

  public List<WorkerInfo> workersTakingData() {
    return topology.workers().stream().filter(worker -> takesData(worker.getName())).toList();
  }

  public long reserveBytes() {
    return reserveBytes;
  }

  public long usedBytes(String worker) {
    return contact(worker).usedBytes;
  }

  public long freeBytes(String worker) {
    return contact(worker).freeBytes;
  }

  /** Empty unless the worker is live. */
  public List<String> lostDisks(String worker) {
    return isLive(worker) ? contact(worker).lostDisks : List.of();
  }

  /** If so, its free bytes say nothing of its space. */
  public boolean isHung(String worker) {
    return contact(worker).hung;
  }

  public long capacityBytes(String worker) {
    return contact(worker).capacityBytes;
  }

  /** A group's live bytes, by its holders' reports. They lag behind open blocks. */
  public long bytes(GroupRecord group) {
    long bytes = 0;
    for (String holder : group.getHoldersList()) {
      GroupCopy copy = contact(holder).complete.get(group.getId());
      bytes = Math.max(bytes, copy == null ? 0 : copy.getBytes());
    }
    return bytes;
  }

  /** Whether a holder is live and has all the group's bytes, outside its damaged blocks. */
  public boolean serves(String holder, GroupRecord group) {
    return serves(contact(holder), group);
  }

  /** Whether a holder is live and has a good copy of every block of the group. */
  public boolean isWhole(String holder, GroupRecord group) {
    return isWhole(contact(holder), group);
  }

  private boolean isWhole(Contact contact, GroupRecord group) {
    return serves(contact, group) && !contact.damagedByGroup.containsKey(group.getId());
  }

  /** Whether a worker is live and has a good copy of all that it should hold. */
  public boolean isCaughtUp(String worker) {
    return isLive(worker) && isCaughtUp(worker, topology.groupsOf(worker));
  }

  /** Whether a worker is live, and had caught up at its last report. It looks at no group. */
  public boolean seemsWell(String worker) {
    Contact contact = contact(worker);
    return status(contact) == Status.LIVE && contact.wasCaughtUp;
  }

  private boolean isCaughtUp(String worker, List<GroupRecord> groups) {
    Contact contact = contact(worker);
    for (GroupRecord group : groups) {
      if (group.getLiveBlocks() > 0
          && !isWhole(contact, group)
          && !group.getJoining().equals(worker)) {
        return false;
      }
    }
    return true;
  }

  /** Whether some group with live bytes counts on the worker. */
  public boolean holdsData(String worker) {
    return topology.groupsOf(worker).stream().anyMatch(group -> group.getLiveBlocks() > 0);
  }

  private boolean serves(Contact contact, GroupRecord group) {
    if (status(contact) != Status.LIVE) {
      return false;
    }
    if (contact.complete.containsKey(group.getId())) {
      return true;
    }
    // Too new to be in a report. This very process synced each byte that was committed to it.
    return group.getId() > lastInheritedGroup
        && group.getEpoch() == 1
        && contact.incarnation < group.getFormed()
        && !contact.everComplete.contains(group.getId());
  }

  /** Whether the joiner is live, and has verified every live byte since the group's last step. */
  public boolean hasJoined(GroupRecord group) {
    GroupCopy copy = contact(group.getJoining()).complete.get(group.getId());
    return copy != null
        && copy.getEpoch() == group.getEpoch()
        && isWhole(group.getJoining(), group);
  }

  public Set<Long> damagedBlocks(String worker, GroupRecord group) {
    Set<Long> blocks = contact(worker).damagedByGroup.get(group.getId());
    return blocks == null ? Set.of() : blocks;
  }

  /** The incarnation that this roster's knowledge of the worker is about. */
  public long incarnation(String worker) {
    return contact(worker).incarnation;
  }

  private Contact contact(String worker) {
    long incarnation = topology.worker(worker).getIncarnation();
    Contact contact = contacts.get(worker);
    if (contact == null || contact.incarnation != incarnation) {
      boolean known = contact != null;
      contact = new Contact(incarnation, nowMillis);
      contact.restarted = known;
      contacts.put(worker, contact);
    }
    return contact;
  }
}
