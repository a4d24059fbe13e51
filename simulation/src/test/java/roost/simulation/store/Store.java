package roost.simulation.store;

import static roost.simulation.world.World.MILLI;
import static roost.simulation.world.World.SECOND;

import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import roost.simulation.meta.MetaCaller;
import roost.simulation.world.Node;
import roost.simulation.world.RarePath;
import roost.store.reconcile.Range;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.Assignment;
import roost.wire.proto.Command;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.HeartbeatReply;
import roost.wire.proto.RegisterWorker;
import roost.wire.proto.Registration;

/** One worker process's block store: it registers, reports, and runs a keeper for each group. */
final class Store {
  private static final long SCRUB_INTERVAL = 20 * SECOND;
  private static final long FREE_BYTES = 1L << 40;

  final Machines machines;
  final Machine machine;
  final Disk disk;
  final Node node;
  final MetaCaller meta;
  final Pipelines pipelines;
  long incarnation;
  String clusterId;
  boolean shunned;
  private final Map<Integer, Keeper> keepers = new TreeMap<>();
  private final Set<String> outOfReach = new TreeSet<>();
  private boolean beating;
  private boolean hurried;

  Store(Machines machines, Machine machine) {
    this.machines = machines;
    this.machine = machine;
    disk = machine.disk;
    node = new Node(machines.meta.world, machine.name());
    meta = new MetaCaller(machines.meta, node);
    pipelines = new Pipelines(this);
    register(
        Command.newBuilder()
            .setId(meta.newId())
            .setRegisterWorker(RegisterWorker.newBuilder().setWorker(machine.info)));
  }

  private void register(Command.Builder command) {
    meta.mutate(
        command,
        reply -> {
          if (reply.hasRegistration()) {
            serve(reply.getRegistration());
          } else {
            register(command);
          }
        });
  }

  private void serve(Registration registration) {
    if (machine.isLostForGood()) {
      node.world.reach(RarePath.WORKER_EXITED_AFTER_REGISTERING);
      node.kill();
      return;
    }
    incarnation = registration.getIncarnation();
    clusterId = registration.getClusterId();
    machine.registered();
    scrub();
    node.every(SCRUB_INTERVAL, this::scrub);
    node.every(SECOND, this::hurry);
    node.every(SECOND, () -> outOfReach.forEach(this::check));
    hurry();
    machines.tenant.start(machine, meta, incarnation);
  }

  void hurry() {
    hurried = true;
    if (!beating) {
      beating = true;
      node.after(20 * MILLI, this::beat);
    }
  }

  private void beat() {
    hurried = false;
    Heartbeat.Builder report =
        Heartbeat.newBuilder()
            .setWorker(machine.name())
            .setIncarnation(incarnation)
            .setFreeBytes(disk.isFull() ? 0 : FREE_BYTES)
            .setCapacityBytes(machines.rebalances ? FREE_BYTES : 0)
            .addAllOutOfReach(outOfReach)
            .addAllOpenBlocks(pipelines.openBlocks());
    keepers.values().forEach(keeper -> keeper.state.report(report));
    disk.ids().report(report);
    report.addDisksBuilder().setBytesPerSecond(machine.slow ? 10_000_000 : 200_000_000);
    report.getListingBuilder().addAllGroups(keepers.keySet());
    meta.<Optional<HeartbeatReply>>call(
        (leader, reply) -> leader.heartbeat(report.build(), reply), this::answered);
  }

  private void answered(Optional<HeartbeatReply> reply) {
    if (reply != null) {
      reply.ifPresentOrElse(this::assign, this::fenced);
    }
    beating = false;
    if (hurried) {
      hurry();
    }
  }

  /** The process stops, and whatever watches over it starts another. */
  private void fenced() {
    node.world.reach(RarePath.WORKER_FENCED);
    node.kill();
    node.world.after(SECOND, machine::start);
  }

  private void assign(HeartbeatReply reply) {
    machine.answered();
    try {
      disk.ids().learn(reply.getHorizon(), reply.getErasList());
    } catch (RoostException idsCameAgain) {
      throw new UncheckedIOException(idsCameAgain);
    }
    disk.ids().learnApplied(reply.getAppliedIndex(), reply.getReign());
    Map<Integer, Assignment> byGroup = new HashMap<>();
    for (Assignment assignment : reply.getAssignmentsList()) {
      byGroup.put(assignment.getGroup(), assignment);
      keeper(assignment.getGroup());
    }
    keepers.forEach((group, keeper) -> keeper.state.assign(byGroup.get(group)));
    keepers.values().forEach(Keeper::wake);
    pipelines.openBlocks.retireSealed(reply.getSealedBlocksList());
    shunned = reply.getShunned();
    reply.getToCheckList().forEach(this::check);
  }

  private void check(String other) {
    machines.meta.network.<Boolean>call(
        node,
        machines.get(other).node(),
        3 * SECOND,
        echo -> echo.accept(true),
        echo -> {
          if (echo == null) {
            outOfReach.add(other);
          } else {
            outOfReach.remove(other);
          }
        });
  }

  void written(long block) {
    keeper(Frames.group(block)).state.written(node.world.now());
  }

  private Keeper keeper(int group) {
    return keepers.computeIfAbsent(group, _ -> new Keeper(this, group));
  }

  void dismiss(int group) {
    keepers.remove(group);
  }

  /** Finds flipped bits only. A frame that repair left out stays missing, for the checks to see. */
  private void scrub() {
    disk.blocks().forEach(block -> keeper(Frames.group(block)).wake());
    disk.places().stream().filter(place -> disk.read(place) == null).forEach(this::suspect);
  }

  private void suspect(Place place) {
    node.world.reach(RarePath.BAD_FRAME_MET);
    Keeper keeper = keepers.get(place.group());
    if (keeper != null) {
      keeper.state.suspect(place.block(), place.offset());
      keeper.wake();
    }
  }

  /** The good frames that start in these ranges. Null until the store serves. */
  Map<Place, Frame> read(long block, List<Range> ranges) {
    Map<Place, Frame> good = new TreeMap<>();
    for (Place place : disk.placesIn(block, ranges)) {
      Frame frame = disk.read(place);
      if (frame == null) {
        suspect(place);
      } else {
        good.put(place, frame);
      }
    }
    return incarnation == 0 ? null : good;
  }

  /** Mostly quick, and sometimes as slow as a disk that hangs. */
  long diskDelay() {
    return node.world.chance(machine.slow ? 0.3 : 0.03)
        ? node.world.between(50 * MILLI, 4 * SECOND)
        : 5 * MILLI;
  }
}
