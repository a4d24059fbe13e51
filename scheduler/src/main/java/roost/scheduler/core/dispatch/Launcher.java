package roost.scheduler.core.dispatch;

import java.util.List;
import java.util.Map;
import roost.scheduler.core.events.Action;
import roost.scheduler.core.jobs.Job;
import roost.scheduler.core.tasks.Divisions;
import roost.scheduler.core.tasks.Task;
import roost.scheduler.core.workers.Context;
import roost.scheduler.core.workers.Worker;
import roost.scheduler.slots.Lane;
import roost.scheduler.slots.Preemption;
import roost.wire.proto.AttemptId;
import roost.wire.proto.Launch;
import roost.wire.proto.Phase;
import roost.wire.proto.WorkerInfo;

/** Starts attempts, each under a new id and after all that its worker needs to know. */
final class Launcher {
  private final Context context;
  private int nextNumber;

  Launcher(Context context, int firstNumber) {
    this.context = context;
    this.nextNumber = firstNumber;
  }

  int nextNumber() {
    return nextNumber;
  }

  void launch(Job job, Task task, Worker worker, Lane lane) {
    Preemption.makeRoom(worker.lanes, lane, job.entitlement, context.now());
    job.entitlement.charge(task.cost);
    AttemptId id =
        AttemptId.newBuilder()
            .setJob(job.id)
            .setPhase(task.phase)
            .setTask(task.index)
            .setPlan(job.plan.fingerprint())
            .setEpoch(context.epoch)
            .setNumber(nextNumber++)
            .build();
    Launch.Builder launch = Launch.newBuilder().setAttempt(id).setAtOnce(lane != Lane.SLOT);
    launch.setRoomiestDisk(task.lackedRoom);
    Map<Integer, List<WorkerInfo>> kept = Map.of();
    if (task.phase == Phase.SAMPLE) {
      launch.setKeysPerSplit(job.plan.sample().keysPerWindow());
    } else if (task.phase == Phase.MAP) {
      job.shuffle.addMapper(worker);
      launch.setNoMirrors(task.barsMirrors).setKeyShare(job.plan.keyShare());
      launch.setAdoptsNothing(task.adoptsNothing);
      launch.setMendsNothing(!job.shuffle.wave.awaited().isEmpty());
      kept = job.shuffle.kept.sourcesByGroup();
    } else if (task.readsShuffle()) {
      launch.setDigest(job.digest().orElseThrow());
    } else if (task.phase == Phase.JOIN) {
      launch.addAllPieces(job.parts.mainFilesOf(task));
    } else if (task.phase == Phase.FINISH) {
      launch.addAllCounters(job.counters());
    }
    if (task.branch != null) {
      launch.setFragment(task.branch.keys());
    } else if (Divisions.mends(task)) {
      Divisions.filesOf(task).forEach(launch::addPieces);
    }
    if (task.piece().phase == Phase.REDUCE || task.phase == Phase.FINISH) {
      job.tasks.gatherer.results().stream()
          .flatMap(result -> result.getFilesList().stream())
          .forEach(file -> launch.setGathered(file.getData()));
    }
    if (task.piece().phase == Phase.REDUCE) {
      job.homePaces.started(job.places.holdersOf(task), worker);
    }
    job.shuffle.briefings.involve(worker);
    job.tasks.of(task).start(id, task, worker, lane, job.entitlement);
    job.tally.expect(id);
    context.act(new Action.Start(worker.session(), launch.build(), task.input, kept));
  }
}
