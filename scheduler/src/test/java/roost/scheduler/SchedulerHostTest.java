package roost.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static roost.scheduler.Inputs.extent;
import static roost.scheduler.Inputs.file;
import static roost.scheduler.Inputs.spec;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import roost.scheduler.plan.Base;
import roost.scheduler.plan.FileSink;
import roost.scheduler.space.Outlook;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.health.HealthView;
import roost.wire.methods.SchedulerMethods;
import roost.wire.proto.Attach;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.Command;
import roost.wire.proto.Empty;
import roost.wire.proto.EndJob;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FindInputFile;
import roost.wire.proto.FoundInputFile;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.JobList;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReportsRequest;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobState;
import roost.wire.proto.JobStatusRequest;
import roost.wire.proto.Launch;
import roost.wire.proto.NamedFile;
import roost.wire.proto.NotePage;
import roost.wire.proto.NotesRequest;
import roost.wire.proto.Reply;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.TaskResult;
import roost.wire.proto.Usage;
import roost.wire.proto.WorkerEvent;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

/** The shell, over real sockets, with the test as its one worker. */
@Timeout(60)
class SchedulerHostTest {
  private static final Duration PATIENCE = Duration.ofSeconds(50);
  private static final WorkerInfo WORKER = WorkerInfo.newBuilder().setName("w").build();
  private static final NamedFile INPUT = file("/in/a", extent(1, 1, 0, 100));

  private final Ledger ledger = new Ledger();
  private final Rpc rpc = new Rpc("secret");
  private RpcServer server;
  private SchedulerHost host;
  private Path scratch;

  @BeforeEach
  void start(@TempDir Path scratch) throws IOException {
    this.scratch = scratch;
    server = new RpcServer("127.0.0.1:0", "secret");
    host = new SchedulerHost(ledger, server, scratch);
    server.start();
    host.lead(3);
  }

  @AfterEach
  void stop() throws IOException {
    host.close();
    server.close();
    rpc.close();
  }

  @Test
  void aJobRunsAndItsEndAnswersTheWaitingCaller() throws IOException {
    try (Exchange session = attach(0)) {
      submit(1);
      Launch launch = nextLaunch(session);
      assertThat(launch.getSplits(0).getFile()).isEqualTo(INPUT);
      assertThat(launch.getLocationsList()).containsExactly(ledger.locate(1));
      JobRecord listed =
          rpc.call(
                  server.address(),
                  SchedulerMethods.LIST_JOBS,
                  Empty.getDefaultInstance(),
                  PATIENCE)
              .getJobs(0);
      assertThat(listed.getReport().getMaps()).isEqualTo(1);

      AttemptEnded.Builder ended =
          AttemptEnded.newBuilder()
              .setAttempt(launch.getAttempt())
              .setResult(TaskResult.getDefaultInstance());
      session.send(WorkerEvent.newBuilder().setEnded(ended).build());

      assertThat(awaitEnd(1).getState()).isEqualTo(JobState.SUCCEEDED);
    }
  }

  @Test
  void aRunningJobsInputFileIsFoundByItsAddress() throws IOException {
    FindInputFile.Builder request =
        FindInputFile.newBuilder().setJob(1).setBlock(INPUT.getData().getExtents(0).getBlock());
    MetaClient meta = new MetaClient(rpc, List.of(server.address()));
    submit(1);

    FoundInputFile found = meta.call(SchedulerMethods.FIND_INPUT_FILE, request.build());

    assertThat(found.getFile()).isEqualTo(INPUT);
    assertThat(found.getLocationsList()).containsExactly(ledger.locate(1));
    assertThatThrownBy(
            () -> meta.call(SchedulerMethods.FIND_INPUT_FILE, request.setOffset(1).build()))
        .hasMessageContaining("no input file at byte 1");
    assertThat(
            meta.call(SchedulerMethods.FIND_INPUT_FILE, request.setPath("/side").build())
                .getLocationsList())
        .containsExactly(ledger.locate(1));
  }

  @Test
  void manyPinnedFilesAreFoundAtOnceWithEachLocationOnce() throws IOException {
    submit(1);
    FindInputFile request =
        FindInputFile.newBuilder()
            .setJob(1)
            .setPath("/a")
            .addAllMorePaths(List.of("/b", "/c"))
            .build();

    FoundInputFile found =
        new MetaClient(rpc, List.of(server.address()))
            .call(SchedulerMethods.FIND_INPUT_FILE, request);

    assertThat(found.getFile().getPath()).isEqualTo("/a");
    assertThat(found.getMoreFilesList()).map(NamedFile::getPath).containsExactly("/b", "/c");
    assertThat(found.getLocationsList()).containsExactly(ledger.locate(1));
  }

  @Test
  void aBugInPlanningFailsOnlyThatJob() throws IOException {
    ledger.walkFailures.add(new IllegalStateException("broken walk"));
    submit(1);
    assertThat(awaitEnd(1).getReport().getError()).contains("can't be planned", "broken walk");

    try (Exchange session = attach(0)) {
      submit(2);
      assertThat(nextLaunch(session).getAttempt().getJob()).isEqualTo(2);
    }
  }

  @Test
  void planningOutlastsAMomentWithoutAQuorum() throws IOException {
    ledger.walkFailures.add(new RoostException(ErrorCode.UNAVAILABLE, "no quorum"));
    submit(1);

    try (Exchange session = attach(0)) {
      assertThat(nextLaunch(session).getAttempt().getJob()).isEqualTo(1);
    }
  }

  @Test
  void planningOutlastsAFaultOfTheLeadersDisk() throws IOException {
    ledger.walkFailures.add(new IOException("No space left on device"));
    submit(1);

    try (Exchange session = attach(0)) {
      assertThat(nextLaunch(session).getAttempt().getJob()).isEqualTo(1);
    }
  }

  @Test
  void aDamagedPlanIsMadeAgain() throws IOException {
    // Long names, so that the plan goes to the disk.
    ledger.input =
        IntStream.range(0, 6000)
            .mapToObj(
                i -> file("/in/%04d%s".formatted(i, "x".repeat(1000)), extent(1, i + 1, 0, 100)))
            .toList();
    ledger.jobs.put(1L, Inputs.job(1, spec().setMaps(1).setReduces(0)));
    host.jobChanged(ledger.job(1));
    JobStatusRequest status = JobStatusRequest.newBuilder().setJob(1).setWaitMillis(20).build();
    int maps = 0;
    while (maps == 0) {
      maps =
          rpc.call(server.address(), SchedulerMethods.JOB_STATUS, status, PATIENCE)
              .getReport()
              .getMaps();
    }
    try (Stream<Path> files = Files.list(scratch)) {
      Files.write(files.findFirst().orElseThrow(), new byte[0]);
    }

    try (Exchange session = attach(0)) {
      Launch launch = nextLaunch(session);
      assertThat(launch.getSplitsList()).hasSize(6000);
      assertThat(launch.getAttempt().getNumber()).isGreaterThan(1);
    }
  }

  @Test
  void jobsWithLongArgumentsAreListed() throws IOException {
    JobSpec.Builder spec = spec().addArgs("x".repeat(10 << 20));
    for (long id = 1; id <= 7; id++) {
      ledger.jobs.put(id, Inputs.job(id, spec).toBuilder().setState(JobState.SUCCEEDED).build());
    }

    JobList list =
        rpc.call(
            server.address(), SchedulerMethods.LIST_JOBS, Empty.getDefaultInstance(), PATIENCE);

    assertThat(list.getJobsCount()).isEqualTo(7);
    assertThat(reportsAfter(5).getLast()).isFalse();
    ledger.jobs.put(8L, Inputs.job(8, spec()).toBuilder().setState(JobState.SUCCEEDED).build());
    assertThat(reportsAfter(7).getLast()).isTrue();
  }

  @Test
  void aThousandJobsAreListedWithTheirLastReportsWhileTheSchedulerIsBusy() throws Exception {
    for (long id = 1; id <= 1000; id++) {
      submit(id);
    }
    while (!reportsAfter(0).getJobsList().stream().allMatch(JobRecord::hasReport)) {
      Thread.sleep(10);
    }

    ledger.tickWaits = true;
    try {
      ledger.tickIsWaiting.await();
      assertThat(reportsAfter(0).getJobsList())
          .hasSize(1000)
          .allMatch(job -> job.getReport().getWaitingCount() > 0);
    } finally {
      ledger.tickGoesOn.complete(true);
    }
  }

  @Test
  void onlyAFewJobsHaveEntriesInASlowLog() throws Exception {
    CompletableFuture<Reply> applied = new CompletableFuture<>();
    ledger.endsApplied = applied;
    try {
      for (long id = 1; id <= 100; id++) {
        ledger.walkFailures.add(new IllegalStateException("broken walk"));
        submit(id);
      }
      ledger.endsProposed.acquire(Effects.MOST_DECISIONS_IN_THE_LOG);

      assertThat(ledger.endsProposed.tryAcquire(500, TimeUnit.MILLISECONDS)).isFalse();
    } finally {
      applied.complete(Reply.getDefaultInstance());
    }
    for (long id = 1; id <= 100; id++) {
      assertThat(awaitEnd(id).getState()).isEqualTo(JobState.FAILED);
    }
  }

  private JobList reportsAfter(long job) throws IOException {
    JobReportsRequest request = JobReportsRequest.newBuilder().setAfterJob(job).build();
    return rpc.call(server.address(), SchedulerMethods.JOB_REPORTS, request, PATIENCE);
  }

  @Test
  void aNewTermEndsOldSessionsAndTakesUpRunningJobs() throws IOException {
    submit(1);
    try (Exchange old = attach(0)) {
      nextLaunch(old);
      host.lead(4);
      assertThatThrownBy(() -> nextLaunch(old)).isInstanceOf(RoostException.class);
    }

    try (Exchange session = attach(3)) {
      assertThat(nextLaunch(session).getAttempt().getEpoch()).isEqualTo(4);
    }
  }

  @Test
  void aQuietSessionLastsForAsLongAsItsWorkerAnswersPings() throws Exception {
    ledger.answersPings = true;
    try (ScheduledExecutorService pings = Executors.newSingleThreadScheduledExecutor();
        Exchange session = attach(0)) {
      var _ = pings.scheduleAtFixedRate(ledger::ping, 0, 100, TimeUnit.MILLISECONDS);
      Thread.sleep(Duration.ofSeconds(5));
      submit(1);
      assertThat(nextLaunch(session).getAttempt().getJob()).isEqualTo(1);

      ledger.answersPings = false;
      assertThatThrownBy(
              () -> {
                while (true) {
                  session.receive(SchedulerOrder.parser());
                }
              })
          .hasMessageContaining("closed");
    }
  }

  @Test
  void aFollowerOrADeposedLeaderSendsCallersOn() throws IOException {
    try (Exchange session = attach(4)) {
      assertThatThrownBy(() -> nextLaunch(session)).hasMessage("not the leader");
    }
    host.follow();
    assertThatThrownBy(() -> awaitEnd(1)).hasMessage("not the leader");
  }

  private void submit(long id) {
    ledger.jobs.put(id, Inputs.job(id, spec().setReduces(0)));
    host.jobChanged(ledger.job(id));
  }

  private Exchange attach(long epoch) throws RoostException {
    Attach attach = Attach.newBuilder().setWorker(WORKER).setSlots(1).setEpoch(epoch).build();
    return rpc.open(server.address(), SchedulerMethods.ATTACH, attach, PATIENCE);
  }

  private static Launch nextLaunch(Exchange session) throws RoostException {
    while (true) {
      SchedulerOrder order = session.receive(SchedulerOrder.parser());
      if (order.hasLaunch()) {
        return order.getLaunch();
      }
      session.send(WorkerEvent.getDefaultInstance());
    }
  }

  private JobRecord awaitEnd(long job) throws RoostException {
    JobStatusRequest request =
        JobStatusRequest.newBuilder().setJob(job).setWaitMillis(60_000).build();
    return rpc.call(server.address(), SchedulerMethods.JOB_STATUS, request, PATIENCE);
  }

  private final class Ledger implements JobLedger {
    final Map<Long, JobRecord> jobs = new ConcurrentSkipListMap<>();
    final HealthView health = new HealthView(Duration.ZERO, System.nanoTime());
    final CountDownLatch tickIsWaiting = new CountDownLatch(1);
    final CompletableFuture<Boolean> tickGoesOn = new CompletableFuture<>();
    final Semaphore endsProposed = new Semaphore(0);
    volatile CompletableFuture<Reply> endsApplied =
        CompletableFuture.completedFuture(Reply.getDefaultInstance());
    volatile boolean tickWaits;
    volatile boolean answersPings;
    volatile List<NamedFile> input = List.of(INPUT);
    final Queue<Exception> walkFailures = new ConcurrentLinkedQueue<>();

    @Override
    public JobRecord job(long id) {
      return jobs.get(id);
    }

    @Override
    public List<NamedFile> temporaryFiles(long run, List<String> paths) {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<JobRecord> runningJobs() {
      return jobs.values().stream().filter(job -> job.getState() == JobState.RUNNING).toList();
    }

    @Override
    public void listJobs(JobReportsRequest request, Predicate<JobRecord> reader) {
      long after = request.getAfterJob();
      var _ = jobs.values().stream().filter(job -> job.getId() > after).allMatch(reader);
    }

    @Override
    public Optional<JobRecord> precedentOf(JobRecord job) {
      return Optional.empty();
    }

    @Override
    public Usage endedUsage() {
      return Usage.getDefaultInstance();
    }

    @Override
    public void readResults(long job, Consumer<TaskResult> reader) {}

    @Override
    public NotePage notes(NotesRequest request) {
      return NotePage.getDefaultInstance();
    }

    @Override
    public List<NamedFile> pinnedFiles(long job, List<String> paths) {
      return paths.stream().map(path -> INPUT.toBuilder().setPath(path).build()).toList();
    }

    @Override
    public Optional<Base> baseOf(JobRecord job) {
      return Optional.empty();
    }

    @Override
    public List<JobRecord> runningJobsSeenHere() {
      return List.of();
    }

    @Override
    public void walkInput(JobRecord job, FileSink files) throws IOException {
      switch (walkFailures.poll()) {
        case IOException e -> throw e;
        case RuntimeException e -> throw e;
        case null, default -> input.forEach(files);
      }
    }

    @Override
    public HealthView healthView() {
      return health;
    }

    @Override
    public Outlook room() {
      if (tickWaits) {
        tickIsWaiting.countDown();
        var _ = tickGoesOn.join();
      }
      return Outlook.unknown(Outlook.Trash.NOTHING);
    }

    @Override
    public void wantRoom(long heldBytes) {}

    void ping() {
      health.pingTheQuiet((_, quiet) -> answersPings ? Duration.ZERO : quiet);
    }

    @Override
    public Set<String> draining() {
      return Set.of();
    }

    @Override
    public GroupLocation locate(int group) {
      return GroupLocation.newBuilder().setGroup(group).addHolders(WORKER).build();
    }

    @Override
    public CompletableFuture<Reply> propose(Command.Builder command) {
      if (command.hasEndJob()) {
        EndJob end = command.getEndJob();
        jobs.put(
            end.getJob(),
            job(end.getJob()).toBuilder()
                .setState(end.getState())
                .setReport(end.getReport())
                .build());
        host.jobChanged(job(end.getJob()));
        endsProposed.release();
        return endsApplied;
      }
      return CompletableFuture.completedFuture(Reply.getDefaultInstance());
    }

    @Override
    public void awaitWitness(boolean insist) {}

    @Override
    public RoostException notLeader() {
      return new RoostException(ErrorCode.NOT_LEADER, "not the leader");
    }
  }
}
