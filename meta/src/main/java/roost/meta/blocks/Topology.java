package roost.meta.blocks;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;
import roost.consensus.View;
import roost.meta.stored.GroupRecord;
import roost.meta.stored.WorkerRecord;
import roost.meta.tables.Table;
import roost.meta.tables.Values;
import roost.wire.proto.WorkerInfo;

/**
 * A copy in memory of the stored workers and groups, neither of which is ever deleted. The state
 * machine updates it after each command, and any thread may read it.
 */
public final class Topology {
  private final Map<String, WorkerRecord> workers = new ConcurrentHashMap<>();
  private final NavigableMap<String, WorkerInfo> workersInOrder = new ConcurrentSkipListMap<>();
  private final NavigableMap<Integer, GroupRecord> groups = new ConcurrentSkipListMap<>();
  private final Map<String, Set<Integer>> groupsByMember = new ConcurrentHashMap<>();

  public static Topology load(View view) {
    Topology topology = new Topology();
    try (View.Cursor cursor = Table.WORKERS.scan(view)) {
      while (cursor.next()) {
        topology.put(Values.parse(WorkerRecord.parser(), cursor.value()));
      }
    }
    try (View.Cursor cursor = Table.GROUPS.scan(view)) {
      while (cursor.next()) {
        topology.put(Values.parse(GroupRecord.parser(), cursor.value()));
      }
    }
    return topology;
  }

  /** In name order. */
  public Collection<WorkerInfo> workers() {
    return workersInOrder.values();
  }

  public @Nullable WorkerRecord findWorker(String name) {
    return workers.get(name);
  }

  public WorkerRecord worker(String name) {
    return Objects.requireNonNull(workers.get(name), name);
  }

  public WorkerInfo info(String worker) {
    return worker(worker).getInfo();
  }

  /** In id order. */
  public Collection<GroupRecord> groups() {
    return groups.values();
  }

  public @Nullable GroupRecord findGroup(int id) {
    return groups.get(id);
  }

  /** The groups that a worker holds or is joining, in id order. */
  public List<GroupRecord> groupsOf(String worker) {
    List<GroupRecord> found = new ArrayList<>();
    groupsByMember.getOrDefault(worker, Set.of()).forEach(id -> found.add(groups.get(id)));
    return found;
  }

  public int lastGroupId() {
    return groups.isEmpty() ? 0 : groups.lastKey();
  }

  void put(WorkerRecord worker) {
    workers.put(worker.getInfo().getName(), worker);
    workersInOrder.put(worker.getInfo().getName(), worker.getInfo());
  }

  void put(GroupRecord group) {
    GroupRecord old = groups.put(group.getId(), group);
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

  /** The holders, and the joiner if there is one. */
  public static List<String> members(GroupRecord group) {
    List<String> members = new ArrayList<>(group.getHoldersList());
    if (!group.getJoining().isEmpty()) {
      members.add(group.getJoining());
    }
    return members;
  }
}
