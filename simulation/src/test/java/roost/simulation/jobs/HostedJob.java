package roost.simulation.jobs;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import roost.wire.proto.Attach;
import roost.wire.proto.HomePartitions;
import roost.wire.proto.JobSetup;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.OutputsPushed;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.TaskResult;
import roost.worker.agent.Outcomes;

/** What a worker holds of one job, with a model of the shuffle. */
final class HostedJob {
  /** One map's output for one partition. */
  record Slice(int map, long digest, int partition) {}

  final Outcomes outcomes = new Outcomes();

  /** Its own maps' output, and what others pushed here. */
  final Map<Slice, Long> slices = new HashMap<>();

  final Set<Slice> pushedHere = new HashSet<>();
  final List<OutputsPushed> pushes = new ArrayList<>();
  JobSetup setup;
  MapOutputs sources;

  long id() {
    return setup.getJob().getId();
  }

  boolean has(String argument) {
    return setup.getJob().getSpec().getArgsList().contains(argument);
  }

  PartitionHome homeAt(String worker) {
    return setup.getHomesList().stream()
        .filter(home -> home.getWorker().getName().equals(worker))
        .findAny()
        .orElse(PartitionHome.getDefaultInstance());
  }

  void describe(Attach.Builder state, String worker) {
    state.addJobs(id());
    outcomes.forNewSession().forEach(ended -> state.addRunning(ended.getAttempt()));
    outcomes.mapOutputs().stream().filter(this::holds).forEach(state::addHeldMaps);
    state.addHomes(
        HomePartitions.newBuilder()
            .setJob(id())
            .addAllPartitions(homeAt(worker).getPartitionsList()));
  }

  private boolean holds(TaskResult map) {
    return IntStream.range(0, setup.getReduces())
        .allMatch(
            p -> slices.containsKey(new Slice(map.getAttempt().getTask(), map.getDigest(), p)));
  }
}
