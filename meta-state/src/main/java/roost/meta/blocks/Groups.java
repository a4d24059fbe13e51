package roost.meta.blocks;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import roost.consensus.Transaction;
import roost.meta.stored.GroupRecord;
import roost.meta.stored.GroupRecordOrBuilder;
import roost.meta.stored.WorkerRecord;
import roost.meta.tables.Table;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.Era;
import roost.wire.proto.GroupStep;
import roost.wire.proto.IdFloor;
import roost.wire.proto.StandIn;
import roost.wire.proto.StandInChange;

/**
 * One log entry's changes to workers and groups. They touch neither the store nor the topology
 * until the command has succeeded.
 *
 * <p>A block is open, then sealed but held for its writers, then settled. Only an open block takes
 * commits. So whenever a holder may lack bytes that it once acknowledged, or a newcomer starts to
 * copy, the group's open blocks are sealed in the same entry.
 */
public final class Groups {

  private final Topology topology;
  private final long index;
  private final Map<Integer, GroupRecord.Builder> edited = new TreeMap<>();
  private final List<WorkerRecord> changedWorkers = new ArrayList<>();
  private final SortedSet<Integer> forgottenGroups = new TreeSet<>();
  private final Map<String, WorkerRecord> forgottenWorkers = new TreeMap<>();
  private int lastSpentId;
  private Eras eras;

  public Groups(Topology topology, long index) {
    this.topology = topology;
    this.index = index;
    eras = topology.eras();
  }

  /** Takes new ids from this leader's era. What a lost history left below it becomes garbage. */
  void enterEra(IdFloor floor) {
    eras = eras.from(floor, topology);
    if (!eras.equals(topology.eras())) {
      forgetIdsUpTo(eras.current().getFirst() - 1);
    }
  }

  Era era() {
    return eras.current();
  }

  /** Gives out a group's next block id. */
  long open(GroupRecord.Builder group) throws RoostException {
    int number = Math.max(group.getNextBlock(), era().getFirst());
    long block = Frames.blockId(group.getId(), number);
    // A log entry from before eras must give the id that it gave then.
    if (!eras.all().isEmpty()) {
      eras = eras.covering(block);
    }
    group.setNextBlock(number + 1).addOpen(block);
    return block;
  }

  /** Makes a group with these holders, the head first. */
  GroupRecord.Builder form(List<String> holders) {
    GroupRecord.Builder group =
        GroupRecord.newBuilder()
            .setId(Math.max(topology.lastGroupId() + 1, era().getFirst()))
            .setEpoch(1)
            .setFormed(index)
            .setNextBlock(1)
            .addAllHolders(holders);
    edited.put(group.getId(), group);
    return group;
  }

  public void seal(long block) {
    if (isOpen(block)) {
      GroupRecord.Builder group = revise(Frames.group(block));
      List<Long> others = without(group.getOpenList(), block);
      group.clearOpen().addAllOpen(others).addHeld(block);
    }
  }

  /** Makes garbage of a sealed block's uncommitted bytes. */
  void release(long block) {
    if (topology.findGroup(Frames.group(block)) != null) {
      GroupRecord.Builder group = revise(Frames.group(block));
      List<Long> others = without(group.getHeldList(), block);
      group.clearHeld().addAllHeld(others);
    }
  }

  /** Takes the step, unless the group or the joiner has changed since the leader chose it. */
  public void step(GroupStep step) {
    if (topology.findGroup(step.getGroup()) == null) {
      return;
    }
    GroupRecord.Builder group = edit(step.getGroup());
    if (group.getEpoch() != step.getEpoch()
        || !(step.getJoining().isEmpty() || topology.isInService(step.getJoining()))) {
      return;
    }
    if (step.hasStandIns()) {
      changeStandIns(group, step.getStandIns());
      return;
    }
    if (step.getReleaseStandbys()) {
      group.clearStandbys();
    } else if (step.getLeaving().isEmpty()) {
      List.copyOf(group.getOpenList()).forEach(this::seal);
      group.setJoining(step.getJoining());
    } else if (group.getJoining().equals(step.getJoining())
        && topology.isCurrent(step.getJoining(), step.getIncarnation())) {
      group.setHolders(group.getHoldersList().indexOf(step.getLeaving()), step.getJoining());
      List<String> standbys = without(group.getStandbysList(), step.getJoining());
      group.clearJoining().clearStandbys().addAllStandbys(standbys);
      dropStandIns(group, standIn -> standIn.getWorker().equals(step.getJoining()));
      if (step.getKeepLeaver()) {
        group.addStandbys(step.getLeaving());
      }
    } else {
      return;
    }
    group.setEpoch(group.getEpoch() + 1).setRelieving(step.getRelieving());
  }

  private void changeStandIns(GroupRecord.Builder group, StandInChange change) {
    Predicate<String> mayStandIn =
        change.getHaveCopies() ? name -> topology.findWorker(name) != null : topology::isInService;
    if (!change.getAddList().stream().map(StandIn::getWorker).allMatch(mayStandIn)) {
      return;
    }
    List.copyOf(group.getOpenList()).forEach(this::seal);
    group.setEpoch(group.getEpoch() + 1).setParts(change.getParts());
    for (StandIn added : change.getAddList()) {
      group.addStandIns(added.toBuilder().setSince(group.getEpoch()));
    }
    dropStandIns(group, change.getDropList()::contains);
  }

  private static void dropStandIns(GroupRecord.Builder group, Predicate<StandIn> dropped) {
    List<StandIn> staying = group.getStandInsList().stream().filter(dropped.negate()).toList();
    group.clearStandIns().addAllStandIns(staying);
    if (staying.isEmpty()) {
      group.clearParts();
    }
  }

  void update(WorkerRecord worker) {
    changedWorkers.add(worker);
  }

  /** Forgets a group, unless it has got a block since the leader looked. */
  public void forgetGroup(int id) {
    GroupRecord group = topology.findGroup(id);
    if (group != null && isEmpty(group)) {
      edited.remove(id);
      forgottenGroups.add(id);
      forgetIdsUpTo(id);
    }
  }

  /**
   * No new group gets one of these ids, and workers free the groups among them that are unknown.
   */
  void forgetIdsUpTo(int id) {
    lastSpentId = Math.max(lastSpentId, id);
  }

  public static boolean isEmpty(GroupRecord group) {
    return group.getLiveBlocks() == 0 && group.getOpenCount() == 0 && group.getHeldCount() == 0;
  }

  /** Forgets a worker, unless it has started again or joined a group since the leader looked. */
  public void forgetWorker(String name, long incarnation, boolean keepMounts, int format) {
    if (topology.isCurrent(name, incarnation)
        && topology.groupsOf(name).isEmpty()
        && edited.values().stream().noneMatch(group -> isNewcomer(name, group))) {
      WorkerRecord worker = topology.worker(name);
      boolean forDrain = format >= Drains.LASTING_SINCE_FORMAT && worker.getInfo().getDraining();
      boolean forMounts =
          keepMounts
              && worker.getMountsMap().values().stream().anyMatch(mount -> !mount.equals("/"));
      forgottenWorkers.put(name, worker.toBuilder().setForgotten(forDrain || forMounts).build());
    }
  }

  private static boolean isNewcomer(String worker, GroupRecordOrBuilder group) {
    return group.getJoining().equals(worker)
        || group.getStandInsList().stream().map(StandIn::getWorker).anyMatch(worker::equals);
  }

  boolean isOpen(long block) {
    GroupRecord.@Nullable Builder changed = edited.get(Frames.group(block));
    return changed == null ? topology.isOpen(block) : changed.getOpenList().contains(block);
  }

  boolean isSettled(long block) {
    int id = Frames.group(block);
    GroupRecordOrBuilder group = edited.containsKey(id) ? edited.get(id) : topology.findGroup(id);
    return group == null
        || !(group.getOpenList().contains(block) || group.getHeldList().contains(block));
  }

  GroupRecord.Builder edit(int group) {
    return edited.computeIfAbsent(
        group, _ -> Objects.requireNonNull(topology.findGroup(group), "group").toBuilder());
  }

  /** Tells the group's holders that there may be space to return. */
  GroupRecord.Builder revise(int id) {
    GroupRecord.Builder group = edit(id);
    return group.setRevision(group.getRevision() + 1);
  }

  /** For the end of a hold on deletion. */
  public void reviseAll() {
    topology.groups().forEach(group -> revise(group.getId()));
  }

  public void save(Transaction store) {
    for (WorkerRecord worker : changedWorkers) {
      store.put(workerKey(worker.getInfo().getName()), worker.toByteArray());
    }
    edited.forEach((id, group) -> store.put(Table.GROUPS.key(id), group.build().toByteArray()));
    forgottenWorkers.forEach(
        (name, worker) -> {
          if (worker.getForgotten()) {
            store.put(workerKey(name), worker.toByteArray());
          } else {
            store.delete(workerKey(name));
          }
        });
    forgottenGroups.forEach(id -> store.delete(Table.GROUPS.key(id)));
    if (!eras.equals(topology.eras())) {
      store.put(Table.ERAS.key(), eras.toBytes());
    }
    if (lastSpentId > 0) {
      int last = Math.max(lastSpentId, Topology.lastForgottenGroup(store));
      store.put(Table.GROUP_IDS.key(), ByteBuffer.allocate(Integer.BYTES).putInt(last).array());
    }
  }

  private static byte[] workerKey(String name) {
    return Table.WORKERS.key(name.getBytes(UTF_8));
  }

  /** Updates the topology, once what was saved is visible. */
  public void publish() {
    changedWorkers.forEach(topology::put);
    edited.values().forEach(group -> topology.put(group.build()));
    forgottenGroups.forEach(topology::forgetGroup);
    topology.spendIdsUpTo(lastSpentId);
    topology.put(eras);
    forgottenWorkers.values().forEach(topology::forget);
  }

  private static <T> List<T> without(List<T> all, T one) {
    return all.stream().filter(other -> !other.equals(one)).toList();
  }
}
