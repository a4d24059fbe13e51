package roost.scheduler;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import roost.scheduler.plan.Base;
import roost.scheduler.plan.FileSink;
import roost.scheduler.space.Outlook;
import roost.wire.RoostException;
import roost.wire.health.HealthView;
import roost.wire.proto.Command;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReportsRequest;
import roost.wire.proto.NamedFile;
import roost.wire.proto.NotePage;
import roost.wire.proto.NotesRequest;
import roost.wire.proto.Reply;
import roost.wire.proto.TaskResult;
import roost.wire.proto.Usage;

/** What the scheduler needs of the metadata node that hosts it. Thread-safe. */
public interface JobLedger {
  /** Read linearizably. Fails with NOT_FOUND for an unknown id. */
  JobRecord job(long id) throws IOException;

  /**
   * As their {@link roost.wire.Runs runs}, with their progress, oldest first, read linearizably.
   */
  List<JobRecord> runningJobs() throws IOException;

  /** The same from this member's own copy of the log, which may be behind. */
  List<JobRecord> runningJobsSeenHere() throws IOException;

  /**
   * Passes on the running jobs and the latest ended ones that follow an id, oldest first, for as
   * long as the reader returns true. Read linearizably.
   */
  void listJobs(JobReportsRequest request, Predicate<JobRecord> reader) throws IOException;

  /** The last job with this one's owner and label that succeeded. */
  Optional<JobRecord> precedentOf(JobRecord job) throws IOException;

  /** What all ended jobs have used. */
  Usage endedUsage() throws IOException;

  /** Passes on the results recorded for a running job, one for each task at most. */
  void readResults(long job, Consumer<TaskResult> reader) throws IOException;

  /** Read linearizably. */
  NotePage notes(NotesRequest request) throws IOException;

  /** Walks a running job's input as it was at submission, depth first in bytewise name order. */
  void walkInput(JobRecord job, FileSink files) throws IOException;

  /** The generation that a running job starts from. Empty if it must plan its whole input. */
  Optional<Base> baseOf(JobRecord job) throws IOException;

  /** The files that had these paths when a running job was submitted. Else fails with NOT_FOUND. */
  List<NamedFile> pinnedFiles(long job, List<String> paths) throws IOException;

  /** Files that a stage before this run wrote. Else fails with NOT_FOUND. */
  List<NamedFile> temporaryFiles(long run, List<String> paths) throws IOException;

  /** A group's holders now. Does no I/O. */
  GroupLocation locate(int group);

  /** The names of the workers that are draining. Does no I/O. */
  Set<String> draining();

  /** That of this term, which storage uses too. Does no I/O. */
  HealthView healthView();

  /** Does no I/O. */
  Outlook room();

  /** Asks the trash for space for a stuck job that holds so much. Never blocks. */
  void wantRoom(long heldBytes);

  /**
   * Logs a command, giving it a time but no id, since nothing resends it. One whose epoch is not
   * the term that logs it is refused as FENCED. A refusal comes in the reply; the future fails if
   * leadership was lost.
   */
  CompletableFuture<Reply> propose(Command.Builder command);

  /**
   * Has a worker record all changes so far, so that their loss would show.
   *
   * @param insist whether to fail if none does
   */
  void awaitWitness(boolean insist) throws IOException, InterruptedException;

  /** The error that sends a caller on to the leader. */
  RoostException notLeader();
}
