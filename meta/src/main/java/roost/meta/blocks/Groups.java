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
import org.jspecify.annotations.Nullable;
import roost.consensus.Transaction;
import roost.meta.stored.GroupRecord;
import roost.meta.stored.WorkerRecord;
import roost.meta.tables.Table;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.GroupStep;
import roost.wire.proto.OpenBlock;
import roost.wire.proto.OpenedBlock;
import roost.wire.proto.RegisterWorker;
import roost.wire.proto.Registration;
import roost.wire.proto.WorkerInfo;

/**
 * One log entry's changes to workers and groups. They touch neither the store nor the topology
 * until the command has succeeded.
 *
 * <p>A block is open, then sealed but held for its writers, then settled. Only an open block takes
 * commits. So whenever a holder may lack bytes that it once acknowledged, or a newcomer starts to
 * copy, the group's open blocks are sealed in the same entry.
 */
public final class Groups {
  public static final int COPIES = 3;

  private final Topology topology;
  private final long index;
  private final Map<Integer, GroupRecord.Builder> edited = new TreeMap<>();
  private final List<WorkerRecord> changedWorkers = new ArrayList<>();
  private final SortedSet<Integer> forgottenGroups = new TreeSet<>();
  private final SortedSet<String> forgottenWorkers = new TreeSet<>();
  private int lastSpentId;

  public Groups(Topology topology, long index) {
    this.topology = topology;
    this.index = index;
  }

  public Registration register(RegisterWorker request, String clusterId) throws RoostException {
    WorkerInfo worker = request.getWorker();
    if (List.of(worker.getName(), worker.getRack(), worker.getMachine(), worker.getAddress())
        .contains("")) {
      throw new RoostException(
          ErrorCode.INVALID, "A worker needs a name, a rack, a machine and an address");
    }
    if (!request.getClusterId().isEmpty() && !request.getClusterId().equals(clusterId)) {
      throw new RoostException(
          ErrorCode.INVALID,
          """
          The folder of worker %s belongs to cluster %s, but this is cluster %s. Nothing was \
          changed. Point the worker at its own cluster, or give it an empty folder\
          """
              .formatted(worker.getName(), request.getClusterId(), clusterId));
    }
    WorkerRecord before =
        Objects.requireNonNullElse(
            topology.findWorker(worker.getName()), WorkerRecord.getDefaultInstance());
    if (request.getClusterId().isEmpty()) {
      requireMounted(request, before);
    }
    update(
        before.toBuilder()
            .clearMounts()
            .putAllMounts(request.getMountsMap())
            .setInfo(worker.toBuilder().clearSilent().setDraining(before.getInfo().getDraining()))
            .setIncarnation(index)
            .build());
    for (GroupRecord group : topology.groupsOf(worker.getName())) {
      group.getOpenList().forEach(this::seal);
    }
    return Registration.newBuilder().setClusterId(clusterId).setIncarnation(index).build();
  }

  /** A worker whose folders all look new can't itself tell new disks from bare mount points. */
  private static void requireMounted(RegisterWorker request, WorkerRecord before)
      throws RoostException {
    for (String folder : new TreeSet<>(request.getMountsMap().keySet())) {
      String old = before.getMountsOrDefault(folder, "/");
      if (!old.equals("/") && !(request.getMountsOrThrow(folder) + "/").startsWith(old + "/")) {
        throw new RoostException(
            ErrorCode.INVALID,
            "Nothing is mounted at %s, where worker %s kept %s. Mount a disk there, or use another folder"
                .formatted(old, request.getWorker().getName(), folder));
      }
    }
  }

  /** Opens a block in the group that has the chosen members, which is made if there is none. */
  public OpenedBlock openBlock(OpenBlock request) throws RoostException {
    requireCurrent(topology, request.getHead(), request.getIncarnation());
    if (!request.getMembersList().stream().allMatch(this::isInService)) {
      throw changed(request);
    }
    List<WorkerInfo> pipeline = request.getMembersList().stream().map(topology::info).toList();
    if (pipeline.stream().map(WorkerInfo::getMachine).distinct().count() != COPIES) {
      throw changed(request);
    }
    GroupRecord.Builder group = groupFor(request);
    long block = Frames.blockId(group.getId(), group.getNextBlock());
    group
        .setNextBlock(group.getNextBlock() + 1)
        .setChosenAmong(Math.max(group.getChosenAmong(), request.getChosenAmong()))
        .addOpen(block);
    return OpenedBlock.newBuilder()
        .setBlock(block)
        .addAllPipeline(pipeline)
        .setCapacity(request.getCapacity())
        .build();
  }

  private static RoostException changed(OpenBlock request) {
    return new RoostException(
        ErrorCode.UNAVAILABLE,
        "Workers %s are no longer in service on three machines. Try again"
            .formatted(request.getMembersList()));
  }

  private boolean isInService(String name) {
    return topology.findWorker(name) != null && !topology.draining().contains(name);
  }

  /** Fails with FENCED unless this is the worker's latest incarnation. */
  public static void requireCurrent(Topology topology, String name, long incarnation)
      throws RoostException {
    if (!isCurrent(topology, name, incarnation)) {
      throw new RoostException(
          ErrorCode.FENCED,
          """
          This process is not the registered worker %s. Either another has taken its name, or it \
          was silent for so long that it was forgotten. Check the name, and restart it\
          """
              .formatted(name));
    }
  }

  public static boolean isCurrent(Topology topology, String name, long incarnation) {
    WorkerRecord worker = topology.findWorker(name);
    return worker != null && worker.getIncarnation() == incarnation;
  }

  private GroupRecord.Builder groupFor(OpenBlock request) {
    List<GroupRecord> matches =
        topology.groupsOf(request.getHead()).stream()
            .filter(group -> group.getJoining().isEmpty())
            .filter(group -> group.getHolders(0).equals(request.getHead()))
            .filter(group -> group.getHoldersList().containsAll(request.getMembersList()))
            .toList();
    if (matches.stream().anyMatch(group -> group.getId() == request.getPreferGroup())) {
      return edit(request.getPreferGroup());
    }
    if (!matches.isEmpty()) {
      return edit(matches.getFirst().getId());
    }
    GroupRecord.Builder group =
        GroupRecord.newBuilder()
            .setId(topology.lastGroupId() + 1)
            .setEpoch(1)
            .setFormed(index)
            .setNextBlock(1)
            .addAllHolders(request.getMembersList());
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
  public void release(long block) {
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
        || !(step.getJoining().isEmpty() || isInService(step.getJoining()))) {
      return;
    }
    if (step.getLeaving().isEmpty()) {
      List.copyOf(group.getOpenList()).forEach(this::seal);
      group.setJoining(step.getJoining());
    } else if (group.getJoining().equals(step.getJoining())
        && isCurrent(topology, step.getJoining(), step.getIncarnation())) {
      group.setHolders(group.getHoldersList().indexOf(step.getLeaving()), step.getJoining());
      group.clearJoining();
    } else {
      return;
    }
    group.setEpoch(group.getEpoch() + 1).setRelieving(step.getRelieving());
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
  public void forgetWorker(String name, long incarnation) {
    if (isCurrent(topology, name, incarnation)
        && topology.groupsOf(name).isEmpty()
        && edited.values().stream().noneMatch(group -> group.getJoining().equals(name))) {
      forgottenWorkers.add(name);
    }
  }

  boolean isOpen(long block) {
    GroupRecord.@Nullable Builder changed = edited.get(Frames.group(block));
    if (changed != null) {
      return changed.getOpenList().contains(block);
    }
    GroupRecord group = topology.findGroup(Frames.group(block));
    return group != null && group.getOpenList().contains(block);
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

  public void save(Transaction store) {
    for (WorkerRecord worker : changedWorkers) {
      store.put(workerKey(worker.getInfo().getName()), worker.toByteArray());
    }
    edited.forEach((id, group) -> store.put(Table.GROUPS.key(id), group.build().toByteArray()));
    forgottenWorkers.forEach(name -> store.delete(workerKey(name)));
    forgottenGroups.forEach(id -> store.delete(Table.GROUPS.key(id)));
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
    forgottenWorkers.forEach(topology::forgetWorker);
  }

  private static List<Long> without(List<Long> blocks, long block) {
    return blocks.stream().filter(other -> other != block).toList();
  }
}
