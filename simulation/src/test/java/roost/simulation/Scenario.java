package roost.simulation;

import static roost.simulation.world.World.SECOND;

import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import roost.simulation.admission.AdmissionRun;
import roost.simulation.cluster.ClusterRun;
import roost.simulation.loss.LossRun;
import roost.simulation.world.RarePath;
import roost.simulation.world.Totals;
import roost.simulation.world.World;

/** What can be run from a seed. */
enum Scenario {
  CLUSTER,
  ADMISSION,
  LOSS,
  STAGES,
  BUSY_LOSS;

  /** The totals of the seeds that passed, and what went wrong in the others. */
  record Outcome(Totals totals, List<AssertionError> failures) {}

  Set<RarePath> rarePaths() {
    return switch (this) {
      case CLUSTER -> RarePath.ofCluster();
      case ADMISSION -> RarePath.ofAdmission();
      case LOSS, BUSY_LOSS -> RarePath.ofLoss();
      case STAGES -> RarePath.ofStages();
    };
  }

  Totals run(long seed, boolean traced) {
    World world = new World(seed, traced);
    try {
      switch (this) {
        case CLUSTER -> ClusterRun.run(world, 1);
        case STAGES -> ClusterRun.run(world, 2 + world.random.nextInt(2));
        case ADMISSION -> AdmissionRun.run(world);
        case LOSS -> LossRun.run(world);
        case BUSY_LOSS -> LossRun.runBesideRemovalsAndJobs(world);
      }
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "Seed %d, at %.3f s: %s. Replay it with: bin/simulate %s %d"
              .formatted(
                  seed, (double) world.now() / SECOND, e, name().toLowerCase(Locale.ROOT), seed),
          e);
    }
    return world.totals();
  }

  /** Each seed has one thread, and several run at once. */
  Outcome run(long first, long count) {
    SortedMap<Long, AssertionError> failures = Collections.synchronizedSortedMap(new TreeMap<>());
    Totals totals =
        LongStream.range(first, first + count)
            .parallel()
            .mapToObj(
                seed -> {
                  try {
                    return run(seed, false);
                  } catch (AssertionError e) {
                    failures.put(seed, e);
                    return Totals.NONE;
                  }
                })
            .reduce(Totals.NONE, Totals::plus);
    return new Outcome(totals, List.copyOf(failures.values()));
  }
}
