package roost.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Assignment;
import roost.wire.proto.BlockState;
import roost.wire.proto.Command;
import roost.wire.proto.Era;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Extent;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.HeartbeatReply;
import roost.wire.proto.Manifest;
import roost.wire.proto.OpenedBlock;
import roost.wire.proto.Registration;
import roost.wire.proto.Reply;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerState;
import roost.wire.rpc.RpcServer;

/** A metadata service with one group, whose manifest the test edits. */
final class FakeMeta implements AutoCloseable {
  static final int GROUP = 1;
  static final long CAPACITY = 64 << 20;
  static final long RESERVE = 1 << 20;

  private final RpcServer server = new RpcServer("127.0.0.1:0", TestCluster.SECRET);
  private final Map<String, WorkerInfo> workers = new TreeMap<>();
  private final Map<String, Long> incarnations = new HashMap<>();
  private final Map<String, Heartbeat> lastBeats = new HashMap<>();
  private final Manifest.Builder manifest =
      Manifest.newBuilder().setClusterId("ours").setEpoch(1).setNextBlock(Frames.blockId(GROUP, 1));
  private List<String> holders = List.of();
  private long revision;
  private Era era = Era.getDefaultInstance();
  private boolean announcesEra = true;

  FakeMeta() throws IOException {
    server.handle(MetaMethods.LOG_CLOCK, _ -> Reply.getDefaultInstance());
    server.handle(MetaMethods.MUTATE, this::apply);
    server.handle(MetaMethods.HEARTBEAT, this::hear);
    server.handle(MetaMethods.MANIFEST, _ -> manifest());
    server.handle(MetaMethods.PEERS, _ -> workerList());
    server.start();
  }

  String address() {
    return server.address();
  }

  synchronized long register(WorkerInfo worker) {
    workers.put(worker.getName(), worker);
    lastBeats.remove(worker.getName());
    return incarnations.merge(worker.getName(), 1L, Long::sum);
  }

  /** Gives later blocks this era. Unless it is announced, only their pipelines learn of it. */
  synchronized void enter(Era next, boolean announced) {
    era = next;
    announcesEra = announced;
  }

  private List<Era> eras() {
    return announcesEra ? List.of(era) : List.of();
  }

  /** Sets the group's machines, in pipeline order. */
  synchronized void place(String... names) {
    holders = List.of(names);
    edit(group -> group.setEpoch(group.getEpoch() + 1).clearJoining());
  }

  synchronized void edit(Consumer<Manifest.Builder> change) {
    change.accept(manifest);
    revision++;
  }

  /** Seals a block, with these extents as all that is live in it. */
  synchronized void keepOnly(long block, Extent... extents) {
    BlockState.Builder state =
        BlockState.newBuilder().setBlock(block).setSealed(true).setCollectable(true);
    for (Extent extent : extents) {
      state.addLive(extent.getOffset()).addLive(Frames.storedEnd(extent));
    }
    edit(group -> group.setBlocks((int) block - 1, state));
  }

  synchronized GroupLocation location() {
    return GroupLocation.newBuilder()
        .setGroup(GROUP)
        .addAllHolders(holders.stream().map(workers::get).toList())
        .build();
  }

  synchronized Heartbeat lastBeat(String worker) {
    return lastBeats.getOrDefault(worker, Heartbeat.getDefaultInstance());
  }

  synchronized boolean isWhole(String worker) {
    Heartbeat beat = lastBeat(worker);
    return beat.getDamagedBlocksCount() == 0
        && beat.getCompleteList().stream().anyMatch(copy -> copy.getEpoch() == manifest.getEpoch());
  }

  private synchronized Reply apply(Command command) {
    Reply.Builder reply = Reply.newBuilder();
    if (command.hasRegisterWorker()) {
      long incarnation = register(command.getRegisterWorker().getWorker());
      reply.setRegistration(
          Registration.newBuilder()
              .setClusterId(manifest.getClusterId())
              .addAllEras(eras())
              .setIncarnation(incarnation));
    } else {
      long block = manifest.getNextBlock();
      manifest.setNextBlock(block + 1).addBlocks(BlockState.newBuilder().setBlock(block));
      reply.setOpenedBlock(
          OpenedBlock.newBuilder()
              .setBlock(block)
              .setEra(era)
              .setCapacity(CAPACITY)
              .addAllPipeline(location().getHoldersList()));
    }
    return reply.build();
  }

  private synchronized HeartbeatReply hear(Heartbeat beat) throws RoostException {
    if (beat.getIncarnation() != incarnations.get(beat.getWorker())) {
      throw new RoostException(ErrorCode.FENCED, "started again");
    }
    lastBeats.put(beat.getWorker(), beat);
    List<Assignment> assignments = new ArrayList<>();
    if (holders.contains(beat.getWorker()) || manifest.getJoining().equals(beat.getWorker())) {
      assignments.add(
          Assignment.newBuilder()
              .setGroup(GROUP)
              .setEpoch(manifest.getEpoch())
              .setRevision(revision)
              .build());
    }
    return HeartbeatReply.newBuilder()
        .setRepairReserveBytes(RESERVE)
        .addAllAssignments(assignments)
        .addAllEras(eras())
        .build();
  }

  private synchronized Manifest manifest() {
    return manifest.setLocation(location()).build();
  }

  private synchronized WorkerList workerList() {
    WorkerList.Builder list = WorkerList.newBuilder();
    workers.values().forEach(worker -> list.addWorkers(WorkerState.newBuilder().setWorker(worker)));
    return list.build();
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
