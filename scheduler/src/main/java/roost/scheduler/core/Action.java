package roost.scheduler.core;

import org.jspecify.annotations.Nullable;
import roost.scheduler.plan.Plan;
import roost.scheduler.plan.PlannedTask;
import roost.wire.proto.Command;
import roost.wire.proto.JobRecord;
import roost.wire.proto.Launch;
import roost.wire.proto.RecordResults;
import roost.wire.proto.SchedulerOrder;

/** What the scheduler asks of its shell. Orders for one session must keep their order. */
public sealed interface Action {
  record Send(long session, SchedulerOrder order) implements Action {}

  /** Sends a launch, after adding the splits of {@code input} and their locations. */
  record Start(long session, Launch launch, @Nullable PlannedTask input) implements Action {}

  /** Breaks a session off. */
  record Drop(long session) implements Action {}

  /** Plans a job and reads its recorded results. */
  record PlanJob(JobRecord job) implements Action {}

  /** The plan's job has ended. */
  record Release(Plan plan) implements Action {}

  /** Tells the operator. */
  record Note(String text) implements Action {}

  /** Logs a command. A job has one in flight at most. */
  record Propose(long job, Draft command) implements Action {}

  /** Logs a job's progress. It is for people, so nothing waits for it and it is not sent again. */
  record Chronicled(RecordResults progress) implements Action {}

  /** A command that is built off the core's thread, as that may mean sorting a sample. */
  interface Draft {
    Command.Builder build();
  }
}
