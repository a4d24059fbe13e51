package roost.simulation.cluster;

import static roost.simulation.world.World.MILLI;
import static roost.simulation.world.World.SECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import roost.meta.stored.GroupRecord;
import roost.simulation.meta.MetaService;
import roost.simulation.store.Disk;
import roost.simulation.store.Machine;
import roost.simulation.store.Place;
import roost.simulation.world.Network;
import roost.simulation.world.RarePath;
import roost.simulation.world.World;
import roost.wire.GroupParts;
import roost.wire.proto.Command;
import roost.wire.proto.Reply;

/**
 * Picks faults. Any number of machines may be down or cut off, but at most two may have lost saved
 * bytes since all data last had three copies.
 */
final class Nemesis {
  private static final int DISKS = 2;

  private final Cluster cluster;
  private final World world;
  private final List<Runnable> faults = new ArrayList<>();
  private final Set<Machine> wounded = new LinkedHashSet<>();

  /** Whether one of the wounded may report a copy that it lacks, until it has scrubbed. */
  private boolean woundIsHidden;

  private final Map<String, Disk.Image> backups = new HashMap<>();
  private final Mechanic mechanic;
  private final long longestGap;
  private boolean stopped;

  /** Each seed leaves some kinds out, so that the others meet more often. */
  Nemesis(Cluster cluster, Operator operator) {
    this.cluster = cluster;
    world = cluster.world;
    longestGap = world.between(2 * SECOND, 20 * SECOND);
    mechanic = new Mechanic(cluster);
    faults.add(() -> restart(anyMachine()));
    Stream.<Runnable>of(
            () -> restartTwice(anyMachine()),
            () -> serveOnlyInSpells(anyMachine(), 8),
            () -> pause(anyMachine()),
            () -> cutOff(someNodes(), _ -> false),
            () ->
                cutOff(List.of(anyMachine().name()), other -> cluster.machines.get(other) == null),
            () -> cutOff(anyRack().stream().map(Machine::name).toList(), _ -> false),
            () -> anyRack().forEach(this::restart),
            this::cutAllPower,
            () -> wound(1, this::replaceFolder),
            () -> wound(2, this::replaceFolder),
            () -> wound(2, this::destroy),
            () -> wound(2, this::replaceDisk),
            () -> wound(1, this::flipBits),
            this::fillDisk,
            () -> slowDown(anyMachine()),
            () -> cluster.agents.spoilShuffleData(anyMachine().name()),
            () -> cluster.agents.breakSession(anyMachine().name()),
            this::changeWeather,
            operator::addWorkers,
            operator::drain,
            mechanic::begin,
            () -> flap(anyRack(), 4),
            this::jumpClocks,
            this::depose,
            this::depose)
        .filter(_ -> world.chance(0.6))
        .forEach(faults::add);
    cluster.meta.addWitness(this::strikeAtCommit);
    if (world.chance(0.5)) {
      leaveStandInsAlone();
    }
    if (world.chance(0.5)) {
      // Real blocks take seconds, so other faults strike amid a repair.
      cluster.survivors().forEach(each -> each.mendNanos = world.between(30 * MILLI, SECOND));
    }
    world.after(3 * SECOND, this::strike);
  }

  /** Ends every fault that can end. */
  void stop() {
    stopped = true;
    mechanic.stop();
    cluster.network.heal();
    cluster.meta.setSlowCommits(0);
    for (Machine machine : cluster.survivors()) {
      machine.disk.setFull(false);
      machine.mendNanos = 0;
      machine.node().resume();
      machine.start();
    }
  }

  private void strike() {
    world.after(world.between(50 * MILLI, longestGap), this::strike);
    if (world.chance(0.3)) {
      Machine machine = anyMachine();
      backups.put(machine.name(), machine.disk.image());
    }
    strikeOnce();
  }

  /** The moments after these entries are short, and a fault at a random time would miss them. */
  private void strikeAtCommit(Command command, Reply reply) {
    boolean delicate = command.hasRecordResults() || command.getUpkeep().getStepsCount() > 0;
    if (world.chance(delicate ? 0.1 : 0.01)) {
      world.after(world.between(MILLI / 10, 100 * MILLI), this::strikeOnce);
    }
  }

  private void strikeOnce() {
    if (!stopped) {
      world.pick(faults).run();
      cluster.durability.touch();
    }
  }

  private void restart(Machine machine) {
    world.note(() -> "FAULT " + machine.name() + " loses power");
    machine.crash();
    world.after(outage(), machine::start);
  }

  /** The first new process dies with its registration on the way. */
  private void restartTwice(Machine machine) {
    for (int i = 0; i < 2; i++) {
      machine.crash();
      machine.start();
    }
  }

  private void serveOnlyInSpells(Machine machine, int spells) {
    if (spells > 0 && !stopped) {
      world.note(() -> "FAULT " + machine.name() + " exits soon after its start");
      machine.crash();
      machine.start();
      world.after(
          world.between(100 * MILLI, 4 * SECOND), () -> serveOnlyInSpells(machine, spells - 1));
    }
  }

  private void flap(List<Machine> rack, int times) {
    if (times > 0 && !stopped) {
      long nanos = world.between(2 * SECOND, 10 * SECOND);
      world.note(() -> "FAULT the rack of " + rack.getFirst().name() + " flaps");
      Set<String> names = Set.copyOf(rack.stream().map(Machine::name).toList());
      cluster.network.cut(new Network.Partition(names, true, true, _ -> false), nanos);
      world.after(nanos + world.between(SECOND, 5 * SECOND), () -> flap(rack, times - 1));
    }
  }

  private void cutAllPower() {
    if (world.chance(0.3)) {
      cluster.meta.depose(MetaService.Fate.CRASHED, 0);
      cluster.survivors().forEach(this::restart);
    }
  }

  private void pause(Machine machine) {
    world.note(() -> "FAULT " + machine.name() + " pauses");
    machine.node().pause();
    world.after(outage(), machine.node()::resume);
  }

  private void cutOff(List<String> side, Predicate<String> spared) {
    int ways = 1 + world.random.nextInt(4);
    world.note(() -> "FAULT " + side + " cut off");
    cluster.network.cut(
        new Network.Partition(Set.copyOf(side), ways != 1, ways != 2, spared), outage());
  }

  private void wound(int count, Consumer<Machine> harm) {
    forgetHealedWounds();
    for (Machine machine : world.shuffled(cluster.survivors()).subList(0, count)) {
      if (wounded.size() < 2 || wounded.contains(machine)) {
        wounded.add(machine);
        harm.accept(machine);
      }
    }
  }

  private void forgetHealedWounds() {
    if (hasRecovered()) {
      wounded.clear();
      woundIsHidden = false;
    }
  }

  /**
   * Whenever a stand-in is the third copy of a frame, the other two lose it, and it may restart.
   */
  private void leaveStandInsAlone() {
    if (stopped) {
      return;
    }
    world.after(world.between(20 * MILLI, 300 * MILLI), this::leaveStandInsAlone);
    if (cluster.meta.topology().groups().stream().allMatch(group -> group.getStandInsCount() == 0)
        || !hasRecovered()) {
      return;
    }
    for (Place place : cluster.durability.needed()) {
      List<Machine> keepers = cluster.durability.keepers(place);
      List<Machine> others = new ArrayList<>(keepers);
      if (others.removeIf(each -> cluster.durability.standsIn(each.name(), place))
          && others.size() == 2) {
        forgetHealedWounds();
        for (Machine holder : others) {
          wounded.add(holder);
          backups.remove(holder.name());
          if (world.chance(0.5)) {
            replaceFolder(holder);
          } else {
            replaceDisk(holder, GroupParts.of(place.block(), DISKS));
          }
        }
        if (world.chance(0.5)) {
          world.reach(RarePath.LAST_STAND_IN_RESTARTED);
          keepers.stream().filter(each -> !others.contains(each)).forEach(this::restart);
        }
        cluster.durability.touch();
        return;
      }
    }
  }

  /** It may stay slow after the other faults have ended, and the cluster must heal all the same. */
  private void slowDown(Machine machine) {
    world.note(() -> "FAULT " + machine.name() + " is slow");
    machine.slow = true;
    if (world.chance(0.7)) {
      world.after(outage(), () -> machine.slow = false);
    }
  }

  /** Whether no earlier loss can still cost a copy, through a late commit or a late swap. */
  private boolean hasRecovered() {
    return cluster.durability.needed().stream()
            .allMatch(place -> cluster.durability.keepers(place).size() >= 3)
        && wounded.stream().allMatch(machine -> machine.isRegistered() || isForgotten(machine))
        && cluster.meta.topology().groups().stream().allMatch(this::standsFirm);
  }

  /** A stand-in may leave on what a machine said before its wound, or doesn't know of it. */
  private boolean standsFirm(GroupRecord group) {
    if (group.getStandInsCount() == 0) {
      return group.getJoining().isEmpty();
    }
    boolean leaderKnows =
        wounded.stream().allMatch(this::isForgotten)
            || !(woundIsHidden || cluster.meta.hasStepsInFlight());
    return leaderKnows && group.getRelieving().isEmpty();
  }

  private boolean isForgotten(Machine machine) {
    return machine.isLostForGood()
        && cluster.meta.topology().groupsOf(machine.name()).stream()
            .allMatch(group -> group.getOpenCount() == 0);
  }

  private void replaceFolder(Machine machine) {
    restart(machine);
    Disk.Image old = backups.remove(machine.name());
    world.note(
        () ->
            "FAULT " + machine.name() + " gets an " + (old == null ? "empty" : "old") + " folder");
    machine.disk.restore(old == null ? new Disk.Image() : old);
  }

  private void replaceDisk(Machine machine) {
    replaceDisk(machine, world.random.nextInt(DISKS));
  }

  /** Its refill outlasts the faults that follow. */
  private void replaceDisk(Machine machine, int disk) {
    restart(machine);
    world.note(() -> "FAULT " + machine.name() + " gets an empty disk " + disk);
    machine.disk.restore(machine.disk.without(disk, DISKS));
    machine.mendNanos = world.between(SECOND, 10 * SECOND);
  }

  private void destroy(Machine machine) {
    if (cluster.survivors().size() > 3) {
      world.note(() -> "FAULT " + machine.name() + " is lost for good");
      if (world.chance(0.5)) {
        machine.failToStartForEver();
      } else {
        machine.destroy();
      }
    }
  }

  private void flipBits(Machine machine) {
    woundIsHidden = true;
    for (Place place : cluster.durability.needed()) {
      if (machine.disk.keeps(place) && world.chance(0.2)) {
        world.note(() -> "FAULT " + machine.name() + " flips " + place);
        machine.disk.flip(place);
      }
    }
  }

  private void fillDisk() {
    Machine machine = anyMachine();
    world.note(() -> "FAULT " + machine.name() + " is full");
    machine.disk.setFull(true);
    world.after(outage(), () -> machine.disk.setFull(false));
  }

  private void changeWeather() {
    List<Double> chances = List.of(0.0, 0.005, 0.05);
    cluster.network.setWeather(
        new Network.Weather(world.pick(chances), world.pick(chances), 4 * world.pick(chances)));
    cluster.meta.setSlowCommits(8 * world.pick(chances));
  }

  private void jumpClocks() {
    long day = Duration.ofDays(1).toMillis();
    cluster.meta.jumpWallClock(world.random.nextLong(-day, day));
    if (cluster.meta.leader() != null) {
      cluster.meta.leader().jumpMonotonicClock(world.between(1000, day));
    }
  }

  private void depose() {
    MetaService.Fate fate = world.pick(List.of(MetaService.Fate.values()));
    world.note(() -> "FAULT the leader is " + fate);
    cluster.meta.depose(fate, outage());
  }

  private long outage() {
    return world.between(200 * MILLI, world.chance(0.1) ? 90 * SECOND : 20 * SECOND);
  }

  private Machine anyMachine() {
    return world.pick(cluster.survivors());
  }

  private List<Machine> anyRack() {
    String rack = anyMachine().info.getRack();
    return cluster.survivors().stream().filter(each -> each.info.getRack().equals(rack)).toList();
  }

  private List<String> someNodes() {
    return Stream.concat(
            cluster.meta.memberNames().stream(), cluster.survivors().stream().map(Machine::name))
        .filter(_ -> world.chance(0.3))
        .toList();
  }
}
