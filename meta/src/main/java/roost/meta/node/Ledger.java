package roost.meta.node;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.Predicate;
import roost.consensus.View;
import roost.meta.blocks.Catalog;
import roost.meta.commands.Commands;
import roost.meta.jobs.History;
import roost.meta.jobs.JobRecords;
import roost.meta.jobs.JobRights;
import roost.meta.namespace.FilePath;
import roost.meta.state.MetaState;
import roost.meta.stored.RunningJob;
import roost.scheduler.JobLedger;
import roost.scheduler.plan.Base;
import roost.scheduler.plan.FileSink;
import roost.scheduler.space.Outlook;
import roost.wire.RoostException;
import roost.wire.health.HealthView;
import roost.wire.proto.Command;
import roost.wire.proto.Failure;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReportsRequest;
import roost.wire.proto.NamedFile;
import roost.wire.proto.NotePage;
import roost.wire.proto.NotesRequest;
import roost.wire.proto.Reply;
import roost.wire.proto.TaskResult;
import roost.wire.proto.Usage;

/** The scheduler's view of the node that hosts it. */
record Ledger(Proposer proposer, MetaState state, Leadership leadership) implements JobLedger {
  /** Not all cores, as the node has other callers to answer. Idle threads end. */
  private static final Executor READERS =
      new ForkJoinPool(Math.clamp(Runtime.getRuntime().availableProcessors() * 3 / 4, 2, 16));

  @Override
  public JobRecord job(long id) throws IOException {
    try (View.Snapshot snapshot = proposer.log().readLatest()) {
      return new JobRecords(snapshot).get(id);
    }
  }

  @Override
  public List<JobRecord> runningJobs() throws IOException {
    try (View.Snapshot snapshot = proposer.log().readLatest()) {
      return new JobRecords(snapshot).runs();
    }
  }

  @Override
  public List<JobRecord> runningJobsSeenHere() throws IOException {
    try (View.Snapshot snapshot = proposer.log().readLocal()) {
      return new JobRecords(snapshot).runs();
    }
  }

  @Override
  public void listJobs(JobReportsRequest request, Predicate<JobRecord> reader) throws IOException {
    try (View.Snapshot snapshot = proposer.log().readLatest()) {
      new JobRecords(snapshot).list(request, reader);
    }
  }

  @Override
  public Optional<JobRecord> precedentOf(JobRecord job) throws IOException {
    try (View.Snapshot snapshot = proposer.log().readLocal()) {
      return new JobRecords(snapshot).precedentOf(job);
    }
  }

  @Override
  public Usage endedUsage() throws IOException {
    try (View.Snapshot snapshot = proposer.log().readLocal()) {
      return new History(snapshot).usage();
    }
  }

  @Override
  public NotePage notes(NotesRequest request) throws IOException {
    try (View.Snapshot snapshot = proposer.log().readLatest()) {
      return new JobRecords(snapshot).notes(request);
    }
  }

  /** A leader has applied all that earlier schedulers logged, and only it logs more. */
  @Override
  public void readResults(long job, Consumer<TaskResult> reader) {
    try (View.Snapshot snapshot = proposer.log().readLocal()) {
      new JobRecords(snapshot).readResults(job, reader);
    }
  }

  /** Any snapshot in which the job runs shows the same pinned input. */
  @Override
  public void walkInput(JobRecord job, FileSink files) throws IOException {
    try (View.Snapshot snapshot = proposer.log().readLocal()) {
      new JobRecords(snapshot).walkInput(job, READERS, files);
    }
  }

  @Override
  public Optional<Base> baseOf(JobRecord job) throws IOException {
    try (View.Snapshot snapshot = proposer.log().readLocal()) {
      return new JobRecords(snapshot).baseOf(job, came -> files -> walkNew(job, came, files));
    }
  }

  private void walkNew(JobRecord job, SortedSet<String> came, FileSink files) throws IOException {
    try (View.Snapshot snapshot = proposer.log().readLocal()) {
      new JobRecords(snapshot).walkNew(job.getId(), came, READERS, files);
    }
  }

  @Override
  public List<NamedFile> pinnedFiles(long job, List<String> paths) throws IOException {
    try (View.Snapshot snapshot = proposer.log().readLatest()) {
      JobRecords jobs = new JobRecords(snapshot);
      RunningJob running = jobs.requireRunning(job);
      var rights = JobRights.pinned(snapshot, running.getId());
      for (String path : paths) {
        rights.requireReadable(FilePath.parse(path));
      }
      return jobs.pinnedFiles(job, paths);
    }
  }

  @Override
  public List<NamedFile> temporaryFiles(long run, List<String> paths) throws IOException {
    try (View.Snapshot snapshot = proposer.log().readLatest()) {
      return new JobRecords(snapshot).temporaryFiles(run, paths);
    }
  }

  @Override
  public GroupLocation locate(int id) {
    return leadership.withHints(Catalog.location(id, state.topology()));
  }

  @Override
  public Set<String> draining() {
    return state.topology().draining();
  }

  @Override
  public HealthView healthView() {
    return leadership.healthView();
  }

  @Override
  public Outlook room() {
    return leadership.room();
  }

  @Override
  public void wantRoom(long heldBytes) {
    leadership.noteStuckJob(heldBytes);
  }

  /** The command gets no id: nothing sends it twice, so its reply need not be remembered. */
  @Override
  public CompletableFuture<Reply> propose(Command.Builder command) {
    try {
      Term term = leadership.term();
      Optional<Failure> obstacle =
          term.publications().obstacleTo(Commands.rulesOf(command.build()).published());
      if (obstacle.isPresent()) {
        return CompletableFuture.completedFuture(
            Reply.newBuilder().setFailure(obstacle.get()).build());
      }
      return proposer.propose(command);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void awaitWitness(boolean insist) throws IOException, InterruptedException {
    if (insist) {
      leadership.term().awaitWitness();
    } else {
      leadership.term().tryWitnesses(state.lastIndex());
    }
  }

  @Override
  public RoostException notLeader() {
    return proposer.log().notLeader();
  }
}
