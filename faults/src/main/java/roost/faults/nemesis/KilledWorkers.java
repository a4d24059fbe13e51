package roost.faults.nemesis;

import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import roost.faults.workload.Deaths;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerState;

/** A death counts once the leader knows of it, so that no slow machine raises a false alarm. */
record KilledWorkers(Cluster cluster) implements Deaths {
  /** A leader that is cut off may call a worker silent which its successor has just heard. */
  private static final Duration SILENCE = Duration.ofSeconds(3);

  @Override
  public Set<Death> known() throws IOException {
    long now = System.nanoTime();
    List<Death> old =
        cluster.workers().stream()
            .flatMap(worker -> worker.death().stream())
            .filter(death -> now - death.nanos() >= SILENCE.toNanos())
            .toList();
    if (old.isEmpty()) {
      return Set.of();
    }
    Set<String> silent =
        cluster.peers().getWorkersList().stream()
            .map(WorkerState::getWorker)
            .filter(WorkerInfo::getSilent)
            .map(WorkerInfo::getName)
            .collect(toSet());
    return old.stream().filter(death -> silent.contains(death.worker())).collect(toSet());
  }

  @Override
  public boolean lasts(Death death) {
    return cluster.workers().stream()
        .flatMap(worker -> worker.death().stream())
        .anyMatch(death::equals);
  }
}
