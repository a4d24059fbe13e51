package roost.meta.blocks;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import roost.consensus.View;
import roost.meta.stored.GroupRecord;
import roost.meta.stored.WorkerRecord;
import roost.meta.tables.Table;
import roost.meta.tables.Values;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.BlockState;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.Manifest;
import roost.wire.proto.StandIn;
import roost.wire.proto.StandInLocation;
import roost.wire.proto.WorkerInfo;

/** Reads groups and blocks from one snapshot. */
public final class Catalog {
  private final View view;

  public Catalog(View view) {
    this.view = view;
  }

  public GroupLocation locate(int group) throws RoostException {
    return location(group(group), this::worker);
  }

  /** A group has no holders once it is forgotten, as a job's may be soon after the job's end. */
  public static GroupLocation location(int id, Topology topology) {
    GroupRecord group = topology.findGroup(id);
    return location(
        group == null ? GroupRecord.newBuilder().setId(id).build() : group, topology::info);
  }

  private static GroupLocation location(GroupRecord group, Function<String, WorkerInfo> workers) {
    GroupLocation.Builder location =
        GroupLocation.newBuilder()
            .setGroup(group.getId())
            .addAllHolders(Topology.sources(group).stream().map(workers).toList())
            .setParts(group.getParts());
    Map<String, StandInLocation.Builder> standIns = new HashMap<>();
    for (StandIn standIn : group.getStandInsList()) {
      standIns
          .computeIfAbsent(
              standIn.getWorker(),
              name -> location.addStandInsBuilder().setWorker(workers.apply(name)))
          .addParts(standIn.getPart());
    }
    return location.build();
  }

  public boolean hasLiveBytes(long block) {
    return view.get(Table.BLOCKS.key(block)) != null;
  }

  /**
   * A settled block without live bytes has no record, so it is left out: it is garbage. A forgotten
   * group has no holders, so every copy of it is.
   */
  public Manifest.Builder manifest(int id) throws RoostException {
    if (view.get(Table.GROUPS.key(id)) == null && id <= Topology.lastForgottenGroup(view)) {
      return Manifest.newBuilder()
          .setEpoch(Long.MAX_VALUE)
          .setLocation(GroupLocation.newBuilder().setGroup(id));
    }
    GroupRecord group = group(id);
    Map<Long, BlockState.Builder> blocks = new TreeMap<>();
    forEachRange(
        Table.RANGES,
        id,
        (block, live) -> state(blocks, block).addLive(live.start()).addLive(live.end()));
    forEachRange(
        Table.FREED,
        id,
        (block, gone) -> state(blocks, block).addFreed(gone.start()).addFreed(gone.end()));
    group.getOpenList().forEach(block -> state(blocks, block).clearSealed().clearCollectable());
    group.getHeldList().forEach(block -> state(blocks, block).clearCollectable());
    int nextNumber = Math.max(group.getNextBlock(), Eras.load(view).current().getFirst());
    Manifest.Builder manifest =
        Manifest.newBuilder()
            .setEpoch(group.getEpoch())
            .setLocation(location(group, this::worker))
            .setJoining(group.getJoining())
            .setNextBlock(Frames.blockId(id, nextNumber));
    blocks.values().forEach(manifest::addBlocks);
    return manifest;
  }

  private void forEachRange(Table table, int group, BiConsumer<Long, StoredRanges.Range> action) {
    try (View.Cursor cursor =
        view.scan(table.key(Frames.blockId(group, 0)), table.key(Frames.blockId(group + 1, 0)))) {
      while (cursor.next()) {
        long block = Table.number(cursor.key());
        StoredRanges.Range.at(cursor).forEach(range -> action.accept(block, range));
      }
    }
  }

  private static BlockState.Builder state(Map<Long, BlockState.Builder> blocks, long block) {
    return blocks.computeIfAbsent(
        block, _ -> BlockState.newBuilder().setBlock(block).setSealed(true).setCollectable(true));
  }

  private GroupRecord group(int id) throws RoostException {
    GroupRecord group = Values.find(view, Table.GROUPS.key(id), GroupRecord.parser());
    if (group == null) {
      throw new RoostException(ErrorCode.NOT_FOUND, "There is no placement group " + id);
    }
    return group;
  }

  public Optional<WorkerInfo> findWorker(String name) {
    byte[] key = Table.WORKERS.key(name.getBytes(UTF_8));
    return Optional.ofNullable(Values.find(view, key, WorkerRecord.parser()))
        .map(WorkerRecord::getInfo);
  }

  private WorkerInfo worker(String name) {
    return findWorker(name).orElseThrow(() -> new IllegalStateException("No worker " + name));
  }
}
