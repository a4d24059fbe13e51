package roost.scheduler.core;

import com.google.protobuf.ByteString;
import java.util.List;
import roost.wire.proto.AttemptId;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Launch;
import roost.wire.proto.Phase;
import roost.wire.proto.TaskResult;

/** Starts attempts, each under a new id and after all that its worker needs to know. */
final class Launcher {
  private static final int MOST_NOTE_MIB = 48;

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
    AttemptId id =
        AttemptId.newBuilder()
            .setJob(job.id)
            .setPhase(task.phase)
            .setTask(task.index)
            .setEpoch(context.epoch)
            .setNumber(nextNumber++)
            .build();
    Launch.Builder launch = Launch.newBuilder().setAttempt(id).setAtOnce(lane != Lane.SLOT);
    job.briefings.involve(worker);
    if (task.phase == Phase.REDUCE) {
      job.briefings.involveInReducing(worker);
      launch.setDigest(job.sources.digest().orElseThrow());
    } else if (task.phase == Phase.FINISH && !addResults(job, launch)) {
      return;
    }
    job.stage(task.phase).start(id, task, worker, lane);
    job.tally.expect(id);
    context.act(new Action.Start(worker.session(), launch.build(), task.input));
  }

  /** Returns false if they are too large, which fails the job. */
  private static boolean addResults(Job job, Launch.Builder finisher) {
    List<ByteString> notes = job.lastStage().results().stream().map(TaskResult::getNote).toList();
    long mib = Math.ceilDiv(notes.stream().mapToLong(ByteString::size).sum(), 1 << 20);
    if (mib > MOST_NOTE_MIB) {
      job.fail(
          ErrorCode.INTERNAL,
          "The tasks left %d MiB of notes, and a finisher takes %d at most. Leave shorter notes."
              .formatted(mib, MOST_NOTE_MIB));
      job.advance();
      return false;
    }
    finisher.addAllNotes(notes).addAllCounters(job.counters());
    return true;
  }
}
