package roost.meta.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

    /** These two outlast the incarnation. */
    final Absence absence;

    final Stalls stalls;
    final Set<Integer> everReported = new HashSet<>();
    boolean reported;
    boolean wasCaughtUp;

    /** This leader knew an earlier process of the worker. */
    boolean restarted;

    long awaitedUntilMillis;
    long lastMillis;
    long lastAnswerMillis;
    long backSinceMillis = -SETTLING_MILLIS;
    long measuredMillis;
    Heartbeat last = Heartbeat.getDefaultInstance();
    Map<Integer, GroupCopy> complete = Map.of();
    Map<Integer, TreeSet<Long>> damagedByGroup = Map.of();

    Contact(long incarnation, Absence absence, Stalls stalls, long nowMillis) {
      this.incarnation = incarnation;
      this.absence = absence;
      this.stalls = stalls;
      this.awaitedUntilMillis = nowMillis + FIRST_CONTACT_MILLIS;
      this.lastMillis = nowMillis;
    }
  }

  private final Topology topology;
  private final long reserveBytes;
  private final long delayMillis;
  private final int lastInheritedGroup;
  private final Map<String, Contact> contacts = new HashMap<>();
  private final AwakeClock clock;
  private volatile Set<String> cutOff = Set.of();
  private volatile Set<String> unfitForJobs = Set.of();
  private long nowMillis;
  private long returns;
  private long version;
  private long versionEndsMillis;
  private long workerChangesSeen;

  /** A worker with less than {@code reserveBytes} free is given no more data. */
  public Roster(Topology topology, long reserveBytes, Duration repairDelay, long monotonicMillis) {
    delayMillis = repairDelay.toMillis();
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
    if (status(contact) != Status.LIVE
        || beat.getHung() != contact.last.getHung()
        || (beat.getFreeBytes() >= reserveBytes) != hasRoom(beat.getWorker())) {
      versionEndsMillis = nowMillis;
    }
    if (status(contact) == Status.SILENT || (contact.restarted && !contact.reported)) {
      returns++;
      contact.backSinceMillis = nowMillis;
    }
    if (beat.getHung() || (contact.reported && status(contact) == Status.SILENT)) {
      contact.absence.interrupt();
    }
    if (!beat.getHung()) {
      contact.absence.serve(nowMillis);
    }
    contact.reported = true;
    contact.lastMillis = nowMillis;
    contact.last = beat;
    contact.measuredMillis = nowMillis - beat.getFreeAgeMillis();
    Map<Integer, GroupCopy> complete = HashMap.newHashMap(beat.getCompleteCount());
    beat.getCompleteList().forEach(copy -> complete.put(copy.getGroup(), copy));
    contact.complete = complete;
    contact.everReported.addAll(complete.keySet());
    beat.getMendingList().forEach(mending -> contact.everReported.add(mending.getGroup()));
    contact.damagedByGroup =
        beat.getDamagedBlocksList().stream()
            .collect(Collectors.groupingBy(Frames::group, Collectors.toCollection(TreeSet::new)));
    contact.wasCaughtUp = isCaughtUp(beat.getWorker(), groups);
    contact.stalls.hear(
        beat.getMendingList(), groups, group -> couldGain(contact, group), nowMillis);
  }

  /** Bytes that no other holder serves would be just as far out of a new worker's reach. */
  private boolean couldGain(Contact member, GroupRecord group) {
    Set<Long> lacking = damagedBlocks(member, group);
    return Topology.sources(group).stream()
        .map(this::contact)
        .filter(other -> !other.equals(member) && serves(other, group))
        .anyMatch(
            source ->
                !member.complete.containsKey(group.getId())
                    || !damagedBlocks(source, group).containsAll(lacking));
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
      List<String> addresses = contact(worker).last.getOutOfReachList();
      lost.put(
          worker,
          addresses.stream().filter(liveByAddress::containsKey).map(liveByAddress::get).toList());
    }
    cutOff = Cuts.cutOff(lost);
    unfitForJobs = withTheHung(cutOff);
    versionEndsMillis = nowMillis;
  }

  /**
   * Changes with any worker's registration, status, disks' health or having room, and at each
   * {@link #findCuts}. An ordinary report leaves it alone.
   */
  long version() {
    long workerChanges = topology.workerChanges();
    if (nowMillis >= versionEndsMillis || workerChanges != workerChangesSeen) {
      version++;
      workerChangesSeen = workerChanges;
      versionEndsMillis =
          topology.workers().stream()
              .mapToLong(worker -> silentFromMillis(contact(worker.getName())))
              .filter(millis -> millis > nowMillis)
              .min()
              .orElse(Long.MAX_VALUE);
    }
    return version;
  }

  /** If most disks hang, they are more likely busy than broken, and no others would do better. */
  private Set<String> withTheHung(Set<String> others) {
    List<String> live =
        topology.workers().stream().map(WorkerInfo::getName).filter(this::isLive).toList();
    List<String> hung = live.stream().filter(this::isHung).toList();
    return 2 * hung.size() > live.size()
        ? others
        : Stream.concat(others.stream(), hung.stream()).collect(Collectors.toUnmodifiableSet());
  }

  /** Those that are {@link #cutOff}, and those whose disks hang. Any thread may ask. */
  public Set<String> unfitForJobs() {
    return unfitForJobs;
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
    if (nowMillis >= silentFromMillis(contact)) {
      return Status.SILENT;
    }
    return contact.reported ? Status.LIVE : Status.AWAITED;
  }

  private static long silentFromMillis(Contact contact) {
    if (!contact.reported) {
      return contact.awaitedUntilMillis;
    }
    long heard = Math.max(contact.lastMillis, contact.lastAnswerMillis);
    return Math.min(heard + SILENT_AFTER_MILLIS, contact.lastMillis + LONGEST_OVERDUE_MILLIS);
  }

  /** Marks a worker that others should try last. */
  public WorkerInfo withHints(WorkerInfo worker) {
    return worker.toBuilder()
        .setSilent(status(worker.getName()) == Status.SILENT)
        .setCutOff(cutOff.contains(worker.getName()))
        .build();
  }

  public boolean isLive(String worker) {
    return status(worker) == Status.LIVE;
  }

  /** Whether a worker is live, and its disks answer. */
  public boolean isWorking(String worker) {
    return isWorking(contact(worker));
  }

  private boolean isWorking(Contact contact) {
    return status(contact) == Status.LIVE && !contact.last.getHung();
  }

  /** The time since the worker last worked steadily, whatever it has done since. */
  public long absentMillis(String worker) {
    return contact(worker).absence.millis(nowMillis);
  }

  /** Whether it isn't working, and the repair delay is not over for it. */
  public boolean mayBeBackSoon(String worker) {
    return !isWorking(worker) && absentMillis(worker) < delayMillis;
  }

  /** Whether it has come and gone for the repair delay. It may be working at this moment. */
  public boolean isUnsteady(String worker) {
    return contact(worker).absence.isLoop(nowMillis);
  }

  /**
   * Whether new data must lie in two racks, with these workers up. Those that come and go make no
   * rack count while another is steady: repair would only take the data off them again.
   */
  public boolean spansRacks(List<WorkerInfo> up) {
    List<WorkerInfo> steady = up.stream().filter(each -> !isUnsteady(each.getName())).toList();
    return (steady.isEmpty() ? up : steady).stream().map(WorkerInfo::getRack).distinct().count()
        > 1;
  }

  /** Whether a member's last try to get bytes of the group failed, though another serves them. */
  public boolean isFailing(String member, GroupRecord group) {
    return contact(member).stalls.isFailing(group.getId());
  }

  /** Whether it has failed so for the repair delay, or has failed and is short of room. */
  public boolean isStuck(String member, GroupRecord group) {
    return contact(member).stalls.hasStalled(group.getId())
        || (isFailing(member, group)
            && isWorking(member)
            && (!hasRoom(member) || lacksRoomForRest(member, group)));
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
    return isWorking(worker) && hasRoom(worker) && !topology.draining().contains(worker);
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

  /** What repair leaves free. It is less than writes leave, so that repair outlasts them. */
  public long repairReserveBytes() {
    return reserveBytes / 2;
  }

  public long usedBytes(String worker) {
    return contact(worker).last.getUsedBytes();
  }

  /** Kept output that will count as free once the jobs that use it have ended. */
  public long keptInUseBytes(String worker) {
    return contact(worker).last.getKeptInUseBytes();
  }

  public long freeBytes(String worker) {
    return contact(worker).last.getFreeBytes();
  }

  /** When the worker measured its {@link #freeBytes}. */
  public long measuredMillis(String worker) {
    return contact(worker).measuredMillis;
  }

  /** Empty unless the worker is live. */
  public List<String> lostDisks(String worker) {
    return isLive(worker) ? contact(worker).last.getLostDisksList() : List.of();
  }

  /** What a worker kept, at its last report, of groups that it was no holder of. */
  public List<Long> strayBlocks(String worker) {
    return contact(worker).last.getStrayBlocksList();
  }

  /**
   * Whether this process of the worker has told this leader what lies on the disks that it uses.
   */
  boolean hasListed(String worker) {
    return contact(worker).last.hasListing();
  }

  /**
   * All groups of which a worker may have files. Empty unless it has listed every one of its disks.
   */
  Optional<List<Integer>> groupsOnDisks(String worker) {
    return Optional.of(contact(worker).last)
        .filter(beat -> beat.hasListing() && beat.getLostDisksCount() == 0)
        .map(beat -> beat.getListing().getGroupsList());
  }

  /** The room that a worker is about to free. Empty while it can't tell. */
  public OptionalLong garbageBytes(String worker) {
    Heartbeat last = contact(worker).last;
    return last.hasGarbageBytes() ? OptionalLong.of(last.getGarbageBytes()) : OptionalLong.empty();
  }

  /** What repair may write to a worker. It is negative if the worker lacks even the reserve. */
  public long repairRoom(String worker, boolean lastCopy) {
    long reserve = repairReserveBytes() + contact(worker).last.getScatteredBytes();
    return freeBytes(worker) - (lastCopy ? 0 : reserve);
  }

  /** The live bytes of each block of the group of which a member lacks a good copy. */
  public Map<Long, Long> damagedSizes(String member, GroupRecord group) {
    Heartbeat last = contact(member).last;
    return damagedBlocks(member, group).stream()
        .collect(
            Collectors.toMap(block -> block, block -> last.getDamagedBytesOrDefault(block, 0)));
  }

  public long damagedBytes(String member, GroupRecord group) {
    return damagedSizes(member, group).values().stream().mapToLong(Long::longValue).sum();
  }

  /** Whether a member lacks more of the group than it has room for. */
  public boolean lacksRoomForRest(String member, GroupRecord group) {
    return damagedBytes(member, group) > Math.max(0, repairRoom(member, false));
  }

  /** If so, its free bytes say nothing of its space. */
  public boolean isHung(String worker) {
    return contact(worker).last.getHung();
  }

  public long capacityBytes(String worker) {
    return contact(worker).last.getCapacityBytes();
  }

  /**
   * A group's live bytes, by its sources' reports. They lag behind open blocks. A source that isn't
   * working misses purges, so its report counts only if there is no other.
   */
  public long bytes(GroupRecord group) {
    long current = -1;
    long any = 0;
    for (String source : Topology.sources(group)) {
      Contact contact = contact(source);
      GroupCopy copy = contact.complete.get(group.getId());
      if (copy != null) {
        any = Math.max(any, copy.getBytes());
        current = isWorking(contact) ? Math.max(current, copy.getBytes()) : current;
      }
    }
    return current < 0 ? any : current;
  }

  /** Whether all the group's bytes can be read from a holder now, outside its damaged blocks. */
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
    if (contact.last.getHung() || isUnsteady(worker)) {
      return false;
    }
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
    if (!isWorking(contact)) {
      return false;
    }
    if (contact.complete.containsKey(group.getId())) {
      return true;
    }
    // Too new to be in a report. This very process synced each byte that was committed to it.
    return group.getId() > lastInheritedGroup
        && group.getEpoch() == 1
        && contact.incarnation < group.getFormed()
        && !contact.everReported.contains(group.getId());
  }

  /** Whether the joiner is live, and has verified every live byte since the group's last step. */
  public boolean hasJoined(GroupRecord group) {
    return hasChecked(group.getJoining(), group) && isWhole(group.getJoining(), group);
  }

  /** Whether a member is live, and has been through its copy since the group's last step. */
  public boolean hasChecked(String member, GroupRecord group) {
    GroupCopy copy = contact(member).complete.get(group.getId());
    return copy != null && copy.getEpoch() == group.getEpoch() && isWorking(member);
  }

  public Set<Long> damagedBlocks(String worker, GroupRecord group) {
    return damagedBlocks(contact(worker), group);
  }

  private static Set<Long> damagedBlocks(Contact contact, GroupRecord group) {
    Set<Long> blocks = contact.damagedByGroup.get(group.getId());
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
      contact =
          contact == null
              ? new Contact(
                  incarnation,
                  new Absence(delayMillis, nowMillis),
                  new Stalls(delayMillis),
                  nowMillis)
              : successor(contact, incarnation);
      contacts.put(worker, contact);
    }
    return contact;
  }

  /** Others wait only for a worker that was there until now, so a restart loop holds nothing up. */
  private Contact successor(Contact earlier, long incarnation) {
    Contact contact = new Contact(incarnation, earlier.absence, earlier.stalls, nowMillis);
    contact.restarted = true;
    if (status(earlier) != Status.LIVE || earlier.absence.isLoop(nowMillis)) {
      contact.awaitedUntilMillis = earlier.reported ? nowMillis : earlier.awaitedUntilMillis;
    }
    contact.absence.interrupt();
    contact.stalls.restart();
    return contact;
  }
}
