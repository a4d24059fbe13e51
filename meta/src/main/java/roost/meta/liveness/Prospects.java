package roost.meta.liveness;

import java.util.List;
import java.util.function.Predicate;
import roost.meta.blocks.Topology;
import roost.wire.Frames;
import roost.wire.proto.WorkerInfo;

/**
 * What the workers of one moment make possible, and so what may be asked of a block's copies.
 *
 * @param twoRacks whether workers in service are live in two racks
 * @param twoRacksSoon the same, with those that are in maintenance or may be back soon
 * @param threeDependable whether dependable workers on three machines take data
 * @param twoDependableRacks whether they are in two racks
 */
record Prospects(
    boolean twoRacks, boolean twoRacksSoon, boolean threeDependable, boolean twoDependableRacks) {
  static Prospects of(Topology topology, Roster roster) {
    Predicate<String> stays = name -> !topology.draining().contains(name);
    Predicate<String> isUp = roster::isWorking;
    List<WorkerInfo> dependable =
        those(topology, name -> roster.takesData(name) && roster.isDependable(name));
    return new Prospects(
        roster.spansRacks(those(topology, isUp.and(roster::isInService))),
        roster.spansRacks(those(topology, isUp.or(roster::mayBeBackSoon).and(stays))),
        dependable.stream().map(WorkerInfo::getMachine).distinct().limit(Frames.COPIES).count()
            == Frames.COPIES,
        dependable.stream().map(WorkerInfo::getRack).distinct().limit(2).count() == 2);
  }

  private static List<WorkerInfo> those(Topology topology, Predicate<String> test) {
    return topology.workers().stream().filter(worker -> test.test(worker.getName())).toList();
  }
}
