package roost.meta.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import roost.meta.blocks.Topology;
import roost.meta.stored.GroupRecord;
import roost.wire.health.HealthView;
import roost.wire.health.Status;
import roost.wire.health.Vitals;
import roost.wire.proto.DiskReport;
import roost.wire.proto.GroupCopy;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.StandIn;
import roost.wire.proto.WorkerInfo;

/**
 * The copies that each worker's current process has reported, and what its health makes them worth.
 * Not thread-safe.
 */
public final class Roster {
  public final Space space;
  private final Topology topology;
  private final long delayMillis;
  private final int lastInheritedGroup;
  private final Map<String, Contact> contacts = new HashMap<>();
  private final HealthView health;
  private final Derived<Prospects> prospects;
  private long nowMillis;
  private long returns;
  private long starts;
  private long version;
  private long versionEndsMillis;
  private long workerChangesSeen;

  /** A worker with less than {@code reserveBytes} free is given no more data. */
  public Roster(Topology topology, long reserveBytes, Duration repairDelay, HealthView health) {
    delayMillis = repairDelay.toMillis();
    this.topology = topology;
    space = new Space(this, reserveBytes);
    this.lastInheritedGroup = topology.lastGroupId();
    this.health = health;
    prospects = new Derived<>(this, () -> Prospects.of(topology, this));
    noteRegistrations();
  }

  private void noteRegistrations() {
    topology.workers().forEach(worker -> contact(worker.getName()));
  }

  public void advance(long monotonicMillis) {
    nowMillis = health.advance(MILLISECONDS.toNanos(monotonicMillis));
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
        || beat.getHung() != contact.vitals.report().getHung()
        || (beat.getFreeBytes() >= space.reserveBytes()) != space.hasRoom(beat.getWorker())) {
      versionEndsMillis = nowMillis;
    }
    boolean isFirst = !hasReported(beat.getWorker());
    if (contact.vitals.hearReport(beat, nowMillis)) {
      returns++;
      starts += isFirst ? 1 : 0;
    }

    contact.takeCopies(beat);
    contact.wasCaughtUp = isCaughtUp(beat.getWorker(), groups);
    contact.stalls.hear(
        beat.getMendingList(), groups, group -> couldGain(beat.getWorker(), group), nowMillis);
  }

  /** Bytes that no other holder serves would be just as far out of a new worker's reach. */
  private boolean couldGain(String worker, GroupRecord group) {
    Contact member = contact(worker);
    if (Topology.isOnlyStandIn(worker, group)) {
      Map<Integer, ReportedPart> parts = member.partsByGroup.getOrDefault(group.getId(), Map.of());
      CopyCounts counts = new Copies(topology, this).counts(group);
      return parts.isEmpty()
          || parts.values().stream()
              .flatMap(part -> part.lacking().stream())
              .anyMatch(block -> counts.of(block) > 0);
    }
    if (group.getStandInsCount() > 0 && !member.complete.containsKey(group.getId())) {
      return true;
    }
    Set<Long> lacking = member.damagedBlocks(group);
    return Topology.sources(group).stream()
        .map(this::contact)
        .filter(other -> !other.equals(member) && serves(other, group))
        .anyMatch(
            source ->
                !member.complete.containsKey(group.getId())
                    || !source.damagedBlocks(group).containsAll(lacking));
  }

  /** Brings {@link #cutOff} up to date with the links that live workers have lost to each other. */
  public void findCuts() {
    noteRegistrations();
    health.weighReports();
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
              .mapToLong(worker -> contact(worker.getName()).vitals.silentFromMillis())
              .filter(millis -> millis > nowMillis)
              .min()
              .orElse(Long.MAX_VALUE);
    }
    return version;
  }

  /** The live workers that the others should do without. */
  public Set<String> cutOff() {
    return health.links().cutOff();
  }

  /** Whether no link between a worker and these others is reported as lost, either way. */
  public boolean isLinked(WorkerInfo worker, List<WorkerInfo> others) {
    return others.stream().noneMatch(other -> hasLost(worker, other) || hasLost(other, worker));
  }

  private boolean hasLost(WorkerInfo from, WorkerInfo to) {
    return report(from.getName()).getOutOfReachList().contains(to.getAddress());
  }

  /** How often a worker has come back from silence or a restart. */
  public long returns() {
    return returns;
  }

  /** How many of those were a process's first report. */
  long starts() {
    return starts;
  }

  public Status status(String worker) {
    return status(contact(worker));
  }

  private Status status(Contact contact) {
    return contact.vitals.status(nowMillis);
  }

  /** Marks a worker that others should try last. */
  public WorkerInfo withHints(WorkerInfo worker) {
    return worker.toBuilder()
        .setSilent(status(worker.getName()) == Status.SILENT)
        .setCutOff(cutOff().contains(worker.getName()))
        .setSlow(isSlow(worker.getName()))
        .build();
  }

  public boolean isLive(String worker) {
    return status(worker) == Status.LIVE;
  }

  /** See {@link roost.wire.health.Speeds}. */
  public boolean isSlow(String worker) {
    return health.speeds().isSlow(worker);
  }

  /** Whether a worker is live, and its disks answer. */
  public boolean isWorking(String worker) {
    return isWorking(contact(worker));
  }

  private boolean isWorking(Contact contact) {
    return status(contact) == Status.LIVE && !contact.vitals.report().getHung();
  }

  /** The time since the worker last worked steadily, whatever it has done since. */
  public long absentMillis(String worker) {
    return contact(worker).vitals.absentMillis(nowMillis);
  }

  /** Whether it isn't working, and is excused or within the repair delay. */
  public boolean mayBeBackSoon(String worker) {
    return !isWorking(worker) && (absentMillis(worker) < delayMillis || isExcused(worker));
  }

  /** See {@link Vitals#isExcused}. */
  public boolean isExcused(String worker) {
    return contact(worker).vitals.isExcused(nowMillis);
  }

  /** See {@link HealthView#isUnsettled}. */
  public boolean isUnsettled() {
    return health.isUnsettled();
  }

  /** See {@link HealthView#inMaintenance}. */
  public Set<String> inMaintenance() {
    return health.inMaintenance();
  }

  void setInMaintenance(Set<String> workers) {
    if (!workers.equals(inMaintenance())) {
      noteRegistrations();
      health.setInMaintenance(workers);
      versionEndsMillis = nowMillis;
    }
  }

  /** Whether it is neither draining nor in maintenance. */
  public boolean isInService(String worker) {
    return !topology.draining().contains(worker) && !inMaintenance().contains(worker);
  }

  /** Whether it has come and gone for the repair delay. It may be working at this moment. */
  public boolean isUnsteady(String worker) {
    return contact(worker).vitals.isUnsteady(nowMillis);
  }

  /** Whether its copies can be relied on while it works: it is steady, and not cut off. */
  public boolean isDependable(String worker) {
    return !isUnsteady(worker) && !cutOff().contains(worker);
  }

  Prospects prospects() {
    return prospects.get();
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
            && (!space.hasRoom(member) || lacksRoomForRest(member, group)));
  }

  /** The time since the worker's last report, or since this leader began to expect one. */
  public long quietMillis(String worker) {
    return nowMillis - reportMillis(worker);
  }

  long reportMillis(String worker) {
    return contact(worker).vitals.reportMillis();
  }

  /** Whether this process of the worker has ever reported to this leader. */
  boolean hasReported(String worker) {
    return !report(worker).getWorker().isEmpty();
  }

  /** Whether some worker has yet to report, and has been expected for less than this long. */
  public boolean awaitsAny(long withinMillis) {
    return topology.workers().stream()
        .map(WorkerInfo::getName)
        .anyMatch(name -> status(name) == Status.AWAITED && quietMillis(name) < withinMillis);
  }

  public boolean takesData(String worker) {
    return isWorking(worker) && space.hasRoom(worker) && isInService(worker);
  }

  public List<WorkerInfo> workersTakingData() {
    return topology.workers().stream().filter(worker -> takesData(worker.getName())).toList();
  }

  /** Empty unless the worker is live. */
  public List<String> lostDisks(String worker) {
    return isLive(worker) ? report(worker).getLostDisksList() : List.of();
  }

  /** Likewise. */
  public List<DiskReport> disks(String worker) {
    return isLive(worker) ? report(worker).getDisksList() : List.of();
  }

  /** Whether the worker has freed bytes of this block that the metadata still names. */
  public boolean hasPunched(String worker, long block) {
    return report(worker).getPunchedBlocksList().contains(block);
  }

  /** By group, the blocks that a worker kept at its last report though it was not meant to. */
  public Map<Integer, List<Long>> strayBlocks(String worker) {
    return contact(worker).straysByGroup;
  }

  /**
   * Whether this process of the worker has told this leader what lies on the disks that it uses.
   */
  boolean hasListed(String worker) {
    return report(worker).hasListing();
  }

  /**
   * All groups of which a worker may have files. Empty unless it has listed every one of its disks.
   */
  public Optional<List<Integer>> groupsOnDisks(String worker) {
    return Optional.of(report(worker))
        .filter(beat -> beat.hasListing() && beat.getLostDisksCount() == 0)
        .map(beat -> beat.getListing().getGroupsList());
  }

  /** The live bytes of each block of the group of which a member lacks a good copy. */
  public Map<Long, Long> damagedSizes(String member, GroupRecord group) {
    Heartbeat last = report(member);
    return damagedBlocks(member, group).stream()
        .collect(
            Collectors.toMap(block -> block, block -> last.getDamagedBytesOrDefault(block, 0)));
  }

  public long damagedBytes(String member, GroupRecord group) {
    return damagedSizes(member, group).values().stream().mapToLong(Long::longValue).sum();
  }

  /** Whether a member lacks more of the group than it has room for. */
  public boolean lacksRoomForRest(String member, GroupRecord group) {
    return damagedBytes(member, group) > Math.max(0, space.repairRoom(member, false));
  }

  /** If so, its free bytes say nothing of its space. */
  public boolean isHung(String worker) {
    return report(worker).getHung();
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
    if (current < 0) {
      for (StandIn standIn : group.getStandInsList()) {
        current =
            Math.max(current, copyOf(standIn, group).map(ReportedPart::groupBytes).orElse(-1L));
      }
    }
    return current < 0 ? any : current;
  }

  /** What a working stand-in has reported of its part, since it was chosen. */
  public Optional<ReportedPart> copyOf(StandIn standIn, GroupRecord group) {
    Contact contact = contact(standIn.getWorker());
    return Optional.ofNullable(contact.partsByGroup.get(group.getId()))
        .map(parts -> parts.get(standIn.getPart()))
        .filter(part -> part.epoch() >= standIn.getSince() && isWorking(contact));
  }

  /** What a worker has yet to fetch of all the groups that it holds. */
  public long backlogBytes(String worker) {
    return contact(worker).backlogBytes;
  }

  /** Whether all the group's bytes can be read from a holder now, outside its damaged blocks. */
  public boolean serves(String holder, GroupRecord group) {
    return serves(contact(holder), group);
  }

  /** Whether a holder may be going through its copy for the first time. */
  public boolean hasYetToReport(String holder, GroupRecord group) {
    return status(holder) == Status.AWAITED
        || (isWorking(holder) && !contact(holder).everComplete.contains(group.getId()));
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

  boolean isCaughtUp(String worker, List<GroupRecord> groups) {
    Contact contact = contact(worker);
    if (contact.vitals.report().getHung() || isUnsteady(worker)) {
      return false;
    }
    for (GroupRecord group : groups) {
      if (group.getLiveBlocks() > 0
          && !isWhole(contact, group)
          && !group.getJoining().equals(worker)
          && !Topology.isOnlyStandIn(worker, group)) {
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
    return contact(worker).damagedBlocks(group);
  }

  /** The incarnation that this roster's knowledge of the worker is about. */
  public long incarnation(String worker) {
    return contact(worker).incarnation;
  }

  private Contact contact(String worker) {
    long incarnation = topology.worker(worker).getIncarnation();
    Contact contact = contacts.get(worker);
    if (contact == null || contact.incarnation != incarnation) {
      WorkerInfo info = topology.info(worker);
      Stalls stalls = contact == null ? new Stalls(delayMillis) : contact.stalls;
      stalls.restart();
      contact = new Contact(incarnation, health.of(info), stalls);
      contact.vitals.expect(info, nowMillis);
      contacts.put(worker, contact);
    }
    return contact;
  }

  Heartbeat report(String worker) {
    return contact(worker).vitals.report();
  }
}
