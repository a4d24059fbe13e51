package roost.meta.blocks;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.consensus.View;
import roost.meta.stored.GroupRecord;
import roost.meta.stored.WorkerRecord;
import roost.meta.tables.Table;
import roost.meta.tables.Values;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.StandIn;
import roost.wire.proto.WorkerInfo;

/**
 * A copy in memory of the stored workers and groups. The state machine updates it after each
 * command, and any thread may read it.
 */
public final class Topology {
  /** Why a group may need the leader's attention. Most groups need none. */
  public enum Attention {
    /** It has open or held blocks. */
    WRITTEN,
    /** It has a joiner, standbys or stand-ins. */
    MOVING,
    /** It has no blocks. */
    EMPTY;

    private boolean appliesTo(GroupRecord group) {
      return switch (this) {
        case WRITTEN -> group.getOpenCount() + group.getHeldCount() > 0;
        case MOVING -> !isSettled(group);
        case EMPTY -> Groups.isEmpty(group);
      };
    }
  }

  private final Map<String, WorkerRecord> workers = new ConcurrentHashMap<>();
  private final NavigableMap<String, WorkerInfo> workersInOrder = new ConcurrentSkipListMap<>();
  private final NavigableMap<Integer, GroupRecord> groups = new ConcurrentSkipListMap<>();
  private final Map<String, Set<Integer>> groupsByMember = new ConcurrentHashMap<>();

  /** A reader may have come by a worker's name just before it was forgotten. */
  private final Map<String, WorkerRecord> forgotten = new ConcurrentHashMap<>();

  private final Map<Attention, Map<Integer, GroupRecord>> groupsByAttention =
      new ConcurrentHashMap<>();
  private final AtomicLong workerChanges = new AtomicLong();
  private volatile Set<String> draining = Set.of();
  private volatile int lastGroupId;
  private volatile Eras eras = new Eras(List.of());

  public static Topology load(View view) {
    Topology topology = new Topology();
    topology.lastGroupId = lastForgottenGroup(view);
    topology.eras = Eras.load(view);
    try (View.Cursor cursor = Table.WORKERS.scan(view)) {
      while (cursor.next()) {
        WorkerRecord worker = Values.parse(WorkerRecord.parser(), cursor.value());
        if (worker.getForgotten()) {
          topology.forget(worker);
        } else {
          topology.put(worker);
        }
      }
    }
    try (View.Cursor cursor = Table.GROUPS.scan(view)) {
      while (cursor.next()) {
        topology.put(Values.parse(GroupRecord.parser(), cursor.value()));
      }
    }
    return topology;
  }

  /** The highest id of a group that has been forgotten, or 0. */
  static int lastForgottenGroup(View view) {
    byte[] id = view.get(Table.GROUP_IDS.key());
    return id == null ? 0 : ByteBuffer.wrap(id).getInt();
  }

  /** In name order. */
  public Collection<WorkerInfo> workers() {
    return workersInOrder.values();
  }

  public @Nullable WorkerRecord findWorker(String name) {
    return workers.get(name);
  }

  /** The mount point of each folder that a worker last registered, even if it is forgotten. */
  Map<String, String> mountsOf(String name) {
    WorkerRecord worker = workers.get(name);
    if (worker != null) {
      return worker.getMountsMap();
    }
    WorkerRecord gone = findForgotten(name);
    return gone != null ? gone.getMountsMap() : Map.of();
  }

  /** The record that the state still has of a forgotten worker, if any. */
  @Nullable WorkerRecord findForgotten(String name) {
    WorkerRecord gone = workers.containsKey(name) ? null : forgotten.get(name);
    return gone != null && gone.getForgotten() ? gone : null;
  }

  /** Fails with NOT_FOUND, for a name that a user gave. */
  public WorkerRecord require(String name) throws RoostException {
    WorkerRecord worker = workers.get(name);
    if (worker == null) {
      throw new RoostException(
          ErrorCode.NOT_FOUND,
          "There is no worker named '" + name + "'. `roost status` lists them");
    }
    return worker;
  }

  public WorkerRecord worker(String name) {
    WorkerRecord worker = workers.get(name);
    return worker != null ? worker : Objects.requireNonNull(forgotten.get(name), name);
  }

  /** Fails with FENCED unless this is the worker's latest incarnation. */
  public void requireCurrent(String name, long incarnation) throws RoostException {
    if (!isCurrent(name, incarnation)) {
      throw new RoostException(
          ErrorCode.FENCED,
          """
          This process is not the registered worker %s. Either another has taken its name, or it \
          was silent for so long that it was forgotten. Check the name, and restart it\
          """
              .formatted(name));
    }
  }

  public boolean isCurrent(String name, long incarnation) {
    WorkerRecord worker = workers.get(name);
    return worker != null && worker.getIncarnation() == incarnation;
  }

  public boolean isInService(String name) {
    return workers.containsKey(name) && !draining.contains(name);
  }

  /** Whether a worker is drained of all groups. */
  public boolean isRetired(String name) {
    return draining.contains(name) && groupsByMember.getOrDefault(name, Set.of()).isEmpty();
  }

  /** The {@link #workers} that are not {@link #isRetired retired}. */
  public List<WorkerInfo> workersInUse() {
    return workers().stream().filter(worker -> !isRetired(worker.getName())).toList();
  }

  /** Whether a block takes commits. */
  public boolean isOpen(long block) {
    GroupRecord group = groups.get(Frames.group(block));
    return group != null && group.getOpenList().contains(block);
  }

  /** The names of the workers that are draining or drained. */
  public Set<String> draining() {
    return draining;
  }

  public WorkerInfo info(String worker) {
    return worker(worker).getInfo();
  }

  /** In id order. */
  public Collection<GroupRecord> groups() {
    return groups.values();
  }

  /** In id order. It looks at no other group. */
  public Collection<GroupRecord> groups(Attention why) {
    return index(why).values();
  }

  /** In id order. */
  public Collection<GroupRecord> groupsAfter(int id) {
    return groups.tailMap(id, false).values();
  }

  private Map<Integer, GroupRecord> index(Attention why) {
    return groupsByAttention.computeIfAbsent(why, _ -> new ConcurrentSkipListMap<>());
  }

  /** Grows after each change to the {@link #workers}. */
  public long workerChanges() {
    return workerChanges.get();
  }

  public @Nullable GroupRecord findGroup(int id) {
    return groups.get(id);
  }

  /** The groups that a worker is a member of, in id order. */
  public List<GroupRecord> groupsOf(String worker) {
    List<GroupRecord> found = new ArrayList<>();
    for (Integer id : groupsByMember.getOrDefault(worker, Set.of())) {
      GroupRecord group = groups.get(id);
      if (group != null) {
        found.add(group);
      }
    }
    return found;
  }

  /** No id is used twice. */
  public int lastGroupId() {
    return lastGroupId;
  }

  public Eras eras() {
    return eras;
  }

  void put(Eras latest) {
    eras = latest;
  }

  void put(WorkerRecord worker) {
    workers.put(worker.getInfo().getName(), worker);
    workersInOrder.put(worker.getInfo().getName(), worker.getInfo());
    markDraining(worker.getInfo().getName(), worker.getInfo().getDraining());
    workerChanges.incrementAndGet();
  }

  void forget(WorkerRecord worker) {
    String name = worker.getInfo().getName();
    forgotten.put(name, worker);
    workersInOrder.remove(name);
    workers.remove(name);
    groupsByMember.remove(name);
    markDraining(name, false);
    workerChanges.incrementAndGet();
  }

  private void markDraining(String name, boolean isDraining) {
    Set<String> names = new HashSet<>(draining);
    if (isDraining ? names.add(name) : names.remove(name)) {
      draining = Set.copyOf(names);
    }
  }

  void forgetGroup(int id) {
    members(Objects.requireNonNull(groups.remove(id)))
        .forEach(member -> groupIds(member).remove(id));
    groupsByAttention.values().forEach(index -> index.remove(id));
  }

  void spendIdsUpTo(int id) {
    lastGroupId = Math.max(lastGroupId, id);
  }

  void put(GroupRecord group) {
    spendIdsUpTo(group.getId());
    GroupRecord old = groups.put(group.getId(), group);
    for (Attention why : Attention.values()) {
      if (why.appliesTo(group)) {
        index(why).put(group.getId(), group);
      } else {
        index(why).remove(group.getId());
      }
    }
    if (old != null && old.getEpoch() == group.getEpoch()) {
      return;
    }
    List<String> members = members(group);
    members.forEach(member -> groupIds(member).add(group.getId()));
    if (old != null) {
      members(old).stream()
          .filter(member -> !members.contains(member))
          .forEach(member -> groupIds(member).remove(group.getId()));
    }
  }

  private Set<Integer> groupIds(String member) {
    return groupsByMember.computeIfAbsent(member, _ -> new ConcurrentSkipListSet<>());
  }

  /** The workers that any of its bytes may be read from: the holders, and then the standbys. */
  public static List<String> sources(GroupRecord group) {
    return group.getStandbysCount() == 0
        ? group.getHoldersList()
        : Stream.concat(group.getHoldersList().stream(), group.getStandbysList().stream()).toList();
  }

  /** Whether the group's holders are all its workers. Only then does it take blocks. */
  public static boolean isSettled(GroupRecord group) {
    return group.getJoining().isEmpty() && group.getStandbysCount() + group.getStandInsCount() == 0;
  }

  /** The {@link #sources}, the joiner if there is one, and the stand-ins. */
  public static List<String> members(GroupRecord group) {
    Set<String> members = new LinkedHashSet<>(sources(group));
    if (!group.getJoining().isEmpty()) {
      members.add(group.getJoining());
    }
    group.getStandInsList().forEach(standIn -> members.add(standIn.getWorker()));
    return new ArrayList<>(members);
  }

  /** Whether a member is in the group only for some of its parts. */
  public static boolean isOnlyStandIn(String member, GroupRecord group) {
    return group.getStandInsCount() > 0
        && !group.getJoining().equals(member)
        && !sources(group).contains(member);
  }

  /** The members that share blocks with this one, and itself. */
  public static List<String> partnersIn(GroupRecord group, String member) {
    if (!isOnlyStandIn(member, group)) {
      return members(group);
    }
    List<Integer> parts = partsOf(member, group);
    List<StandIn> sharing =
        group.getStandInsList().stream().filter(other -> parts.contains(other.getPart())).toList();
    return members(group.toBuilder().clearStandIns().addAllStandIns(sharing).build());
  }

  /** Those for which a member stands in. */
  public static List<Integer> partsOf(String member, GroupRecord group) {
    return group.getStandInsList().stream()
        .filter(standIn -> standIn.getWorker().equals(member))
        .map(StandIn::getPart)
        .toList();
  }
}
