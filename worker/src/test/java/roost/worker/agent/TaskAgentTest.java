package roost.worker.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import roost.folders.SpaceLedger;
import roost.folders.WorkerFolder;
import roost.shuffle.Shuffle;
import roost.throttle.Throttle;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.access.Credential;
import roost.wire.access.Role;
import roost.wire.access.Security;
import roost.wire.access.TaskIdentity;
import roost.wire.access.Tls;
import roost.wire.methods.SchedulerMethods;
import roost.wire.proto.Attach;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.AttemptId;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;
import roost.wire.proto.FileData;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.JobSetup;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobStanding;
import roost.wire.proto.Launch;
import roost.wire.proto.Phase;
import roost.wire.proto.RunnerOrder;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.WorkerEvent;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;
import roost.worker.runners.Outbox;
import roost.worker.runners.Runner;
import roost.worker.staging.StagingCache;

/** The agent between a fake runner and a fake scheduler, which it finds past a paused member. */
@Timeout(60)
class TaskAgentTest {
  private static final long JOB = 5;
  private static final long BLOCK = 77;
  private static final int REFERENCE_BYTES = 100;

  /** A worker's session, held open for the test to drive. */
  private record Session(Attach attach, Exchange exchange) {}

  @TempDir Path folder;
  private final Rpc rpc = new Rpc("secret");
  private final BlockingQueue<Session> sessions = new LinkedBlockingQueue<>();
  private final BlockingQueue<RunnerOrder> runnerOrders = new LinkedBlockingQueue<>();
  private final CountDownLatch testOver = new CountDownLatch(1);
  private final Runner runner = new QueueRunner();
  private final JobSpec.Builder spec = JobSpec.newBuilder();
  private volatile boolean referenceReadable = true;
  private String referenceName = "reference";
  private String owner = "ann";
  private RpcServer paused;
  private RpcServer scheduler;
  private TaskAgent agent;
  private SchedulerLink link;
  private Session session;
  private Outbox<SchedulerOrder> orders;
  private long epoch;

  @BeforeEach
  void start() throws Exception {
    paused = new RpcServer("127.0.0.1:0", "secret");
    scheduler = new RpcServer("127.0.0.1:0", "secret");
    scheduler.stream(
        SchedulerMethods.ATTACH,
        (attach, exchange) -> {
          sessions.add(new Session(attach, exchange));
          testOver.await();
        });
    scheduler.handle(SchedulerMethods.LEADS, nothing -> nothing);
    scheduler.start();
    SpaceLedger ledger = SpaceLedger.of(List.of(folder));
    agent =
        new TaskAgent(
            Attach.newBuilder().setSlots(2).build(),
            ledger,
            new Shuffle(
                WorkerInfo.getDefaultInstance(),
                ledger,
                1 << 20,
                2,
                new MetaClient(rpc, List.of(scheduler.address())),
                Throttle.NONE),
            new StagingCache(ledger, 0, Throttle.NONE),
            this::readReference,
            new JobAccess(
                new Security("secret", Tls.ON, List.of("gone")),
                new MetaClient(rpc, List.of(scheduler.address()))),
            (_, _) -> runner);
    link = new SchedulerLink(rpc, List.of(paused.address(), scheduler.address()), agent);
    accept(3);
  }

  @AfterEach
  void stop() throws IOException {
    link.close();
    agent.close();
    testOver.countDown();
    scheduler.close();
    paused.close();
    rpc.close();
  }

  @Test
  void aRunnerHearsWithEachTaskWhoLeads() throws Exception {
    setUpAndLaunch(0);

    assertThat(runnerOrder(RunnerOrder::hasRun).getRun().getLeader())
        .isEqualTo(scheduler.address());
  }

  @Test
  void aLeaderAtANewAddressIsFoundThroughItsFollower() throws Exception {
    setUpAndLaunch(0);
    awaitRun(0);
    link.close();
    Failure hint =
        Failure.newBuilder().setCode(ErrorCode.NOT_LEADER).setLeader(scheduler.address()).build();
    try (RpcServer follower = new RpcServer("127.0.0.1:0", "secret")) {
      follower.handle(
          SchedulerMethods.LEADS,
          _ -> {
            throw new RoostException(hint);
          });
      follower.start();
      link = new SchedulerLink(rpc, List.of(follower.address()), agent);

      assertThat(sessions.take().attach().getRunningList()).containsExactly(map(0));
    }
  }

  @Test
  void aWorkerOutlivesEveryAddressThatItWasGiven() throws Exception {
    setUpAndLaunch(0);
    awaitRun(0);
    link.close();
    link = new SchedulerLink(rpc, List.of(paused.address()), agent);

    link.tryAlso(List.of(scheduler.address()));

    assertThat(sessions.take().attach().getRunningList()).containsExactly(map(0));
  }

  @Test
  void aMemberThatDoesNotLeadIsAskedAgainOnTheSameConnection() throws Exception {
    BlockingQueue<Thread> connections = new LinkedBlockingQueue<>();
    link.close();
    try (RpcServer follower = new RpcServer("127.0.0.1:0", "secret")) {
      follower.handle(
          SchedulerMethods.LEADS,
          _ -> {
            connections.add(Thread.currentThread());
            throw new RoostException(ErrorCode.NOT_LEADER, "an election is under way");
          });
      follower.start();
      link = new SchedulerLink(rpc, List.of(follower.address()), agent);

      assertThat(connections.take()).isSameAs(connections.take());
    }
  }

  @Test
  void stagingIsReportedBeforeTheAttemptEnds() throws Exception {
    setUpAndLaunch(0);
    Path staged = Path.of(runnerOrder(RunnerOrder::hasJob).getJob().getStagedFolder());
    assertThat(staged.resolve("reference")).hasContent("r".repeat(REFERENCE_BYTES));

    succeed(0);

    WorkerEvent first = event(event -> event.hasUsage() || event.hasEnded());
    assertThat(first.getUsage().getUsage().getCrossRackReference()).isEqualTo(REFERENCE_BYTES);
    assertThat(ended().hasResult()).isTrue();
  }

  @Test
  void aNewSchedulerHearsOfEveryResultAndOfItsUsageOnce() throws Exception {
    setUpAndLaunch(0, 1, 2);
    succeed(0);
    assertThat(ended().hasUsage()).isTrue();
    awaitRun(2);
    session.exchange().close();
    session = sessions.take();
    reportResult(1);
    answer(4);

    assertThat(session.attach().getEpoch()).isEqualTo(3);
    assertThat(session.attach().getJobsList()).containsExactly(JOB);
    assertThat(session.attach().getRunningList()).containsExactlyInAnyOrder(map(0), map(1), map(2));
    assertThat(ended()).matches(e -> e.getAttempt().equals(map(0)) && !e.hasUsage());
    assertThat(ended()).matches(e -> e.getAttempt().equals(map(1)) && e.hasUsage());
  }

  @Test
  void aSchedulerWithALowerEpochIsNotObeyed() throws Exception {
    setUpAndLaunch(0);
    runnerOrder(RunnerOrder::hasRun);
    session.exchange().close();

    Exchange deposed = sessions.take().exchange();
    deposed.send(SchedulerOrder.newBuilder().setEpoch(2).setForgetJob(JOB).build());

    assertThatIOException().isThrownBy(() -> deposed.receive(WorkerEvent.parser()));
    assertThat(sessions.take().attach().getJobsList()).containsExactly(JOB);
  }

  @Test
  void outputBlocksAndFoldersAreKeptUntilTheJobIsForgotten() throws Exception {
    setUpAndLaunch(0);
    succeed(0);
    agent.removeFolders();
    assertThat(agent.blocksToKeep()).containsExactly(BLOCK);
    assertThat(WorkerFolder.scratch(folder).resolve(WorkerFolder.stagedFor(owner)))
        .isNotEmptyDirectory();

    order(SchedulerOrder.newBuilder().setForgetJob(JOB));
    runnerOrder(RunnerOrder::hasForgetJob);
    agent.removeFolders();

    assertThat(agent.blocksToKeep()).isEmpty();
    assertThat(WorkerFolder.scratch(folder).resolve(WorkerFolder.stagedFor(owner)))
        .isEmptyDirectory();
  }

  @Test
  void anUnreadableReferenceCostsNoTryAndIsTriedAgain() throws Exception {
    referenceReadable = false;
    setUpAndLaunch(0);
    assertThat(ended().getFailure())
        .matches(f -> f.getBlame() == Blame.CLUSTER && f.getMessage().contains("no live copy"));

    referenceReadable = true;
    setUpAndLaunch(1);
    assertThat(runnerOrder(RunnerOrder::hasRun).getRun().getAttempt()).isEqualTo(map(1));
  }

  @Test
  void aReferenceWhoseNameNoDiskTakesFailsTheJob() throws Exception {
    referenceName = "é".repeat(128);
    setUpAndLaunch(0);

    assertThat(ended().getFailure())
        .matches(f -> f.getBlame() == Blame.INPUT && f.getMessage().contains("255 bytes"));
  }

  @Test
  void aWithdrawnAnalystsJobFailsAndRunsNothing() throws Exception {
    owner = "gone";
    setUpAndLaunch(0);

    assertThat(ended().getFailure())
        .matches(f -> f.getBlame() == Blame.INPUT && f.getMessage().contains("withdrawn"));
    assertThat(runnerOrders).isEmpty();
  }

  @Test
  void itsOwnTasksAreServedWithoutAMetadataNodeAndOnlyWhileTheJobIsHere() throws Exception {
    setUpAndLaunch(0);
    String secret = runnerOrder(RunnerOrder::hasJob).getJob().getSecret();
    TaskIdentity task = TaskIdentity.parse(Credential.parse(secret).identity()).orElseThrow();
    assertThat(task).matches(each -> each.job() == JOB && each.owner().equals("ann"));
    assertThat(agent.runs(task, Role.RUNNER)).isTrue();

    order(SchedulerOrder.newBuilder().setForgetJob(JOB));
    runnerOrder(RunnerOrder::hasForgetJob);
    scheduler.handle(SchedulerMethods.JOB_STANDING, _ -> JobStanding.getDefaultInstance());

    assertThat(agent.runs(task, Role.RUNNER)).isFalse();
  }

  @Test
  void aKeptPipelinesMapRunsWhileItsReferenceCannotBeRead() throws Exception {
    referenceReadable = false;
    spec.setKeptForm("form").addReferences("/reference");
    setUpAndLaunch(0);

    succeed(0);

    assertThat(ended().hasResult()).isTrue();
  }

  @Test
  void aResultIsRefusedIfAStagedFileWasRemoved() throws Exception {
    setUpAndLaunch(0);
    Files.delete(Path.of(runnerOrder(RunnerOrder::hasJob).getJob().getStagedFolder(), "reference"));

    succeed(0);

    assertThat(ended().getFailure().getMessage()).contains("reference changed");
    setUpAndLaunch(1);
    assertThat(Path.of(runnerOrder(RunnerOrder::hasJob).getJob().getStagedFolder(), "reference"))
        .exists();
  }

  private long readReference(
      FileData file, List<GroupLocation> where, boolean shared, long position, byte[] into)
      throws IOException {
    if (!referenceReadable) {
      throw new IOException("no live copy");
    }
    Arrays.fill(into, (byte) 'r');
    return into.length;
  }

  private void accept(long newEpoch) throws InterruptedException {
    session = sessions.take();
    answer(newEpoch);
  }

  private void answer(long newEpoch) {
    epoch = newEpoch;
    orders = new Outbox<>(SchedulerOrder.newBuilder().setEpoch(epoch).build());
    orders.drainTo(session.exchange());
  }

  private void order(SchedulerOrder.Builder order) {
    orders.add(order.setEpoch(epoch).build());
  }

  private void setUpAndLaunch(int... tasks) {
    JobSetup.Builder setup = JobSetup.newBuilder();
    setup.getJobBuilder().setSpec(spec).setOwner(owner);
    var reference = setup.getJobBuilder().setId(JOB).addStagedBuilder().setPath(referenceName);
    reference.getDataBuilder().setSize(REFERENCE_BYTES);
    order(SchedulerOrder.newBuilder().setSetup(setup));
    for (int task : tasks) {
      order(SchedulerOrder.newBuilder().setLaunch(Launch.newBuilder().setAttempt(map(task))));
    }
  }

  private void succeed(int task) throws InterruptedException {
    awaitRun(task);
    reportResult(task);
  }

  private void awaitRun(int task) throws InterruptedException {
    runnerOrder(order -> order.getRun().getAttempt().equals(map(task)));
  }

  /** Answers for the runner, with a result that has an output file. */
  private void reportResult(int task) {
    AttemptEnded.Builder ended = AttemptEnded.newBuilder().setAttempt(map(task));
    ended.getUsageBuilder().setMetadataCalls(1);
    var file = ended.getResultBuilder().setAttempt(map(task)).addFilesBuilder();
    file.getDataBuilder().addExtentsBuilder().setBlock(BLOCK);
    agent.onEvent(runner, WorkerEvent.newBuilder().setEnded(ended).build());
  }

  private RunnerOrder runnerOrder(Predicate<RunnerOrder> kind) throws InterruptedException {
    RunnerOrder order = runnerOrders.take();
    return kind.test(order) ? order : runnerOrder(kind);
  }

  private WorkerEvent event(Predicate<WorkerEvent> kind) throws RoostException {
    WorkerEvent event = session.exchange().receive(WorkerEvent.parser());
    return kind.test(event) ? event : event(kind);
  }

  private AttemptEnded ended() throws RoostException {
    return event(WorkerEvent::hasEnded).getEnded();
  }

  private static AttemptId map(int task) {
    return AttemptId.newBuilder().setJob(JOB).setPhase(Phase.MAP).setTask(task).build();
  }

  private final class QueueRunner implements Runner {
    @Override
    public long id() {
      return 1;
    }

    @Override
    public double memoryShare() {
      return 0;
    }

    @Override
    public boolean attached() {
      return true;
    }

    @Override
    public void send(RunnerOrder order) {
      runnerOrders.add(order);
    }

    @Override
    public void kill() {}
  }
}
