package roost.simulation.cluster;

import static roost.simulation.world.World.MILLI;
import static roost.simulation.world.World.SECOND;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import roost.meta.leader.Controller;
import roost.meta.repair.Sizes;
import roost.scheduler.plan.Planner;
import roost.simulation.jobs.Agents;
import roost.simulation.meta.MetaService;
import roost.simulation.meta.Meter;
import roost.simulation.store.Machine;
import roost.simulation.store.Machines;
import roost.simulation.world.Network;
import roost.simulation.world.World;

/** A cluster whose shape and settings the seed picks, with the checks that watch it. */
final class Cluster {
  final World world;
  final Network network;
  final Controller.Settings settings;
  final MetaService meta;
  final Agents agents;
  final Machines machines;
  final Durability durability;
  final Oracle oracle;

  /** Of every job. */
  final int stages;

  Cluster(World world, int stages) {
    this.stages = stages;
    this.world = world;
    network = new Network(world);
    settings =
        new Controller.Settings(
            new Sizes(
                world.pick(List.of(128L << 10, 256L << 10, 2L << 20)),
                world.pick(List.of(32L << 10, 128L << 10, 4L << 20))),
            Duration.ofSeconds(world.pick(List.of(0, 4, 20))),
            Duration.ofSeconds(world.pick(List.of(0, 2, 15))));
    // With this much memory the planner never touches its folder.
    Planner planner = new Planner(Path.of("unused"), 1 << 30);
    meta =
        new MetaService(
            world, network, new MetaService.Parts(settings, planner, Runnable::run, Meter.NONE));
    agents =
        new Agents(
            1 + world.random.nextInt(3),
            world.pick(List.of(0.0, 0.5, 1.0)),
            world.between(200 * MILLI, 6 * SECOND));
    machines = new Machines(meta, agents);
    agents.runOn(machines);
    durability = new Durability(machines, settings.deleteDelay());
    oracle = new Oracle(meta, durability);
    meta.addWitness(oracle);
    meta.addWitness(new Decisions(this));
    world.afterEveryEvent(durability::check);
    int racks = 1 + world.random.nextInt(4);
    for (int rack = 1; rack <= racks; rack++) {
      for (int number = Math.ceilDiv(3, racks) + world.random.nextInt(3); number > 0; number--) {
        machines.add(Machines.info(rack, number), durability);
      }
    }
    world.note(() -> settings + " " + machines.all().stream().map(Machine::name).toList());
  }

  /** Those that are not lost for good. */
  List<Machine> survivors() {
    return machines.all().stream().filter(machine -> !machine.isLostForGood()).toList();
  }

  static long racksOf(List<Machine> machines) {
    return machines.stream().map(machine -> machine.info.getRack()).distinct().count();
  }
}
