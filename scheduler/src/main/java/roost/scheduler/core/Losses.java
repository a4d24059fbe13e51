package roost.scheduler.core;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.OutputsMissing;
import roost.wire.proto.Phase;

/** Writes off what a job had on workers that are lost, or that can't deliver it. */
final class Losses {
  /** A worker that can't read from this many live ones is more likely the one that is cut off. */
  private static final int MOST_ACCUSED = 3;

  private final Roster roster;
  private final Job job;
  private final Map<Worker, Set<Worker>> accusedByReader = new HashMap<>();

  Losses(Roster roster, Job job) {
    this.roster = roster;
    this.job = job;
  }

  /** All of a worker's attempts, outputs and partitions go together, in one round of reruns. */
  void workerLost(Worker worker) {
    if (job.started()) {
      job.homes.repair();
    }
    for (Attempt attempt : worker.attempts()) {
      if (attempt.id.getJob() == job.id) {
        attempt.stage.abandon(attempt);
      }
    }
    job.sources.mapsOn(worker).forEach(this::outputGone);
    job.reduces.restartClocks();
    job.stages.forEach(stage -> stage.backlog.refileWithout(worker));
    job.briefings.noteLoss();
  }

  /** A map's source no longer has its output. It runs again unless it was pushed elsewhere. */
  void outputGone(int map) {
    Worker heir = heirOf(map);
    if (heir != null) {
      job.sources.bequeath(map, heir);
    } else {
      writeOff(map);
    }
  }

  private @Nullable Worker heirOf(int map) {
    for (String mate : job.sources.heirsOf(map)) {
      Worker heir =
          mate.isEmpty() ? roster.live().stream().findFirst().orElse(null) : roster.find(mate);
      if (heir != null) {
        return heir;
      }
    }
    return null;
  }

  void outputsMissing(Worker reader, OutputsMissing missing) {
    Worker source = roster.find(missing.getSource());
    var maps =
        missing.getMapsList().stream()
            .distinct()
            .filter(map -> map >= 0 && map < job.maps.tasks.size())
            .filter(map -> source != null && source.equals(job.sources.sourceOf(map)))
            .toList();
    if (source == null || maps.isEmpty()) {
      return;
    }
    Set<Worker> accused = accusedByReader.computeIfAbsent(reader, _ -> new HashSet<>());
    if (!source.equals(reader) && !job.sources.isInherited(maps.getFirst())) {
      accused.add(source);
      accused.removeIf(worker -> !worker.live);
    }
    if (accused.size() >= MOST_ACCUSED) {
      accused.clear();
      moveReducersOff(reader);
      return;
    }
    for (int map : maps) {
      job.maps.tasks.get(map).avoided.add(source.name());
      writeOff(map);
    }
    job.briefings.announceWhatIsDue();
  }

  private void moveReducersOff(Worker reader) {
    for (Attempt attempt : reader.attempts()) {
      if (attempt.id.getJob() == job.id && attempt.task.phase == Phase.REDUCE) {
        attempt.task.avoided.add(reader.name());
        attempt.stage.kill(attempt);
      }
    }
  }

  private void writeOff(int map) {
    job.sources.clear(map);
    job.maps.undo(job.maps.tasks.get(map));
  }
}
