package roost.scheduler.core.events;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import roost.scheduler.plan.Plan;
import roost.scheduler.space.Outlook;
import roost.wire.proto.Attach;
import roost.wire.proto.Failure;
import roost.wire.proto.JobRecord;
import roost.wire.proto.Reply;
import roost.wire.proto.TaskResult;
import roost.wire.proto.WorkerEvent;

/** What can happen to a scheduler. A session is named by a number that is never used again. */
public sealed interface Event {
  /** Time has passed. */
  record Tick() implements Event {
    public static final Duration INTERVAL = Duration.ofMillis(100);
  }

  /** A job was found running, was submitted, or has ended. */
  record JobChanged(JobRecord job) implements Event {}

  /** Answers {@link Action.PlanJob}. The results are {@link Condensed}. */
  record Planned(long job, Plan plan, List<TaskResult> recorded) implements Event {}

  /** Planning met a fault of this machine, and is tried again. */
  record PlanDelayed(long job, String reason) implements Event {}

  /** The job can never be planned. */
  record PlanFailed(long job, Failure failure) implements Event {}

  /** Answers an {@link Action.Propose}; with OUTCOME_UNKNOWN if the log gave no answer. */
  record Replied(long job, Reply reply) implements Event {}

  /** All the workers that get no new work from now on. */
  record Draining(Set<String> workers) implements Event {}

  /** All the workers that have lost their links to others, by the leader's latest reckoning. */
  record CutOff(Set<String> workers) implements Event {}

  /** The room that may yet come, by the leader's latest reckoning. */
  record Measured(Outlook outlook) implements Event {}

  record Attached(long session, Attach attach) implements Event {}

  record Heard(long session, WorkerEvent event) implements Event {}

  record Detached(long session) implements Event {}
}
