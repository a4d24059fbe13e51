package roost.worker.agent;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.folders.SpaceLedger;
import roost.folders.Trees;
import roost.folders.WorkerFolder;
import roost.shuffle.Shuffle;
import roost.throttle.PlatformThreads;
import roost.wire.access.Role;
import roost.wire.access.TaskIdentity;
import roost.wire.proto.Attach;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.AttemptId;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSetup;
import roost.wire.proto.JobUsage;
import roost.wire.proto.KeptQuestion;
import roost.wire.proto.Launch;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.WorkerEvent;
import roost.worker.agent.HostedJob.Staged;
import roost.worker.runners.Outbox;
import roost.worker.runners.RunnableJob;
import roost.worker.runners.Runner;
import roost.worker.runners.Supervisor;
import roost.worker.staging.StagingCache;
import roost.worker.staging.StagingRefusal;

/**
 * Carries out the scheduler's orders through staging, the runners and the shuffle. Work goes on
 * while no scheduler is attached. One lock guards it, and is never held for I/O.
 */
public final class TaskAgent implements SchedulerLink.Agent, Runner.Listener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TaskAgent.class);
  private static final int MOST_LISTED_MAPS = 400_000;

  private final Attach identity;
  private final Shuffle shuffle;
  private final StagingCache cache;
  private final SharedReader reader;
  private final JobAccess access;
  private final Supervisor supervisor;
  private final Map<Long, HostedJob> jobs = new ConcurrentSkipListMap<>();
  private final List<HostedJob> toRemove = new ArrayList<>();
  private final List<Thread> stagings = new CopyOnWriteArrayList<>();
  private final Reporter reporter = new Reporter();
  private final Bookkeeper bookkeeper;
  private String leader = "";
  private long jobsHosted;
  private boolean closed;

  /** {@code identity} holds the worker, its incarnation and its slots. */
  public TaskAgent(
      Attach identity,
      SpaceLedger ledger,
      Shuffle shuffle,
      StagingCache cache,
      SharedReader reader,
      JobAccess access,
      BiFunction<Runner.Listener, Runner.Code, Runner> runners) {
    this.identity = identity;
    this.shuffle = shuffle;
    this.cache = cache;
    this.reader = reader;
    this.access = access;
    bookkeeper = new Bookkeeper(ledger, jobs.values(), this::attempts, reporter::send);
    supervisor =
        new Supervisor(
            identity.getSlots(),
            identity.getTaskMemoryBytes(),
            code -> runners.apply(this, code),
            this::onEnded);
  }

  @Override
  public synchronized Attach.Builder state() {
    Attach.Builder state = identity.toBuilder().addAllRunning(supervisor.attempts());
    state.setSpace(bookkeeper.lastStatement());
    jobs.values().forEach(job -> job.describe(state));
    // A map that is left out runs again, whereas an attach that can't be sent would stop all jobs.
    while (state.getHeldMapsCount() > MOST_LISTED_MAPS) {
      state.removeHeldMaps(state.getHeldMapsCount() - 1);
    }
    return state;
  }

  @Override
  public synchronized void attached(String leader, Outbox<WorkerEvent> session) {
    this.leader = leader;
    access.meta().follow(leader);
    reporter.attach(session, jobs.values());
  }

  @Override
  public synchronized void detached() {
    reporter.detach();
  }

  @Override
  public synchronized void onOrder(SchedulerOrder order) {
    if (closed) {
      return;
    }
    switch (order.getKindCase()) {
      case SETUP -> setUp(order.getSetup());
      case LAUNCH -> launch(order.getLaunch());
      case KILL -> {
        supervisor.kill(order.getKill());
        settle(order.getKill());
      }
      case LOGGED -> settle(order.getLogged());
      case ADMIT_ENDS -> admitEnds(order.getAdmitEnds());
      case MAP_OUTPUTS ->
          job(order.getMapOutputs().getJob()).shuffle.sources(order.getMapOutputs());
      case KEEP -> job(order.getKeep().getJob()).shuffle.keep(order.getKeep().getOutputsList());
      case FORGET_JOB -> forget(order.getForgetJob());
      case KEPT -> Thread.startVirtualThread(() -> answer(order.getKept()));
      case SIZE_PARTITIONS -> PlatformThreads.startOwn(() -> sendSizes(order.getSizePartitions()));
      case HOMES_CHANGED, SOURCES_CHANGED, KIND_NOT_SET -> {}
    }
  }

  private synchronized int attempts() {
    return supervisor.attempts().size();
  }

  private void settle(AttemptId attempt) {
    HostedJob job = jobs.get(attempt.getJob());
    if (job != null) {
      job.outcomes.settle(attempt);
    }
  }

  private void admitEnds(long id) {
    HostedJob job = jobs.get(id);
    if (job != null) {
      job.outcomes.takeAdmitted(id).forEach(reporter::send);
    }
  }

  private void answer(KeptQuestion question) {
    reporter.send(WorkerEvent.newBuilder().setKept(shuffle.answer(question)).build());
  }

  private void sendSizes(long id) {
    HostedJob job = jobs.get(id);
    if (job != null) {
      bookkeeper.state();
      reporter.send(WorkerEvent.newBuilder().setSizes(job.shuffle.sizes()).build());
    }
  }

  private void setUp(JobSetup setup) {
    HostedJob job = jobs.get(setup.getJob().getId());
    if (job == null) {
      long id = setup.getJob().getId();
      String name = id + "-" + ++jobsHosted;
      job =
          new HostedJob(
              setup,
              WorkerFolder.stagedFor(setup.getJob().getOwner()).resolve(name),
              shuffle.open(id, reporter::send));
      jobs.put(id, job);
      // The scheduler must know what room the job began with.
      PlatformThreads.startOwn(bookkeeper::state);
    }
    job.setup = setup;
    job.shuffle.setUp(setup);
    if (job.needsItsFiles()) {
      prepare(job);
    }
  }

  private void launch(Launch launch) {
    HostedJob job = job(launch.getAttempt().getJob());
    job.launched = true;
    LOG.debug("Launched {}", launch.getAttempt().getPhase());
    Launch led = launch.toBuilder().setLeader(leader).build();
    supervisor.launch(access.withTickets(led, job.setup.getJob()));
    if (job.staged == null) {
      prepare(job);
    }
  }

  private void forget(long id) {
    HostedJob job = jobs.remove(id);
    if (job != null) {
      job.forgotten = true;
      supervisor.forget(id);
      job.shuffle.close();
      job.unstage();
      toRemove.add(job);
    }
  }

  /** Admits the job if its files are here, and otherwise sees that they are on their way. */
  private void prepare(HostedJob job) {
    JobRecord record = job.setup.getJob();
    if (access.isWithdrawn(record)) {
      supervisor.failUnstaged(
          job.id, Blame.INPUT, "The job's owner, " + record.getOwner() + ", was withdrawn");
      return;
    }
    Staged staged = job.staged;
    if (staged != null) {
      RunnableJob runnable = access.grant(job.runnable(staged));
      supervisor.admit(runnable);
      if (job.reducesOn(identity.getWorker().getName())) {
        supervisor.expect(runnable);
      }
      return;
    }
    if (job.stagedCode != null) {
      supervisor.admitWithoutReferences(access.grant(job.runnable(job.stagedCode)));
    }
    if (!job.staging) {
      job.staging = true;
      boolean codeFirst = job.stagedCode == null && job.startsOnCodeAlone();
      stagings.removeIf(thread -> !thread.isAlive());
      stagings.add(PlatformThreads.startOwn(() -> stage(job, codeFirst)));
    }
  }

  private void stage(HostedJob job, boolean codeFirst) {
    try {
      if (codeFirst) {
        onCodeStaged(job, job.stageCode(cache, reader));
      }
      onStaged(job, job.stage(cache, reader, _ -> true));
    } catch (IOException | InterruptedException | RuntimeException e) {
      onStagingFailed(job, e);
    }
  }

  private synchronized void onCodeStaged(HostedJob job, Staged code) {
    if (!job.forgotten) {
      job.stagedCode = code;
      prepare(job);
    }
  }

  private synchronized void onStaged(HostedJob job, Staged staged) {
    job.staging = false;
    job.staged = staged;
    LOG.debug("Staged job {}", job.id);
    if (job.forgotten) {
      job.unstage();
    } else {
      prepare(job);
      reporter.usage(job);
    }
  }

  /** The job's next launch tries again. */
  private synchronized void onStagingFailed(HostedJob job, Exception cause) {
    job.staging = false;
    if (!job.forgotten) {
      LOG.warn("Job {}: cannot stage its files: {}", job.id, cause.toString());
      if (cause instanceof StagingRefusal refusal) {
        supervisor.failUnstaged(job.id, refusal.blame(), "" + refusal.getMessage());
      } else {
        supervisor.failUnstaged(
            job.id, Blame.CLUSTER, "Cannot copy the job's files to the worker: " + cause);
      }
    }
  }

  @Override
  public void onEvent(Runner runner, WorkerEvent event) {
    if (event.hasProgress()) {
      onProgress(runner, event);
    } else if (event.hasEnded()) {
      CompletableFuture.runAsync(
              () -> checkAndEnd(runner, event.getEnded()), PlatformThreads::startOwn)
          .join();
    }
  }

  private void checkAndEnd(Runner runner, AttemptEnded ended) {
    HostedJob job = jobs.get(ended.getAttempt().getJob());
    AttemptFailure damage = job == null ? null : job.checkStagedFiles(ended);
    AttemptFailure failure = ended.getFailure();
    AttemptEnded reviewed =
        ended.hasFailure()
            ? ended.toBuilder().setFailure(bookkeeper.review(failure)).build()
            : ended;
    onRunnerEnded(runner, reviewed, damage == null && failure.getJarChanged() ? failure : damage);
  }

  private synchronized void onProgress(Runner runner, WorkerEvent event) {
    if (supervisor.progressed(runner, event.getProgress().getAttempt())) {
      reporter.send(event);
    }
  }

  private synchronized void onRunnerEnded(
      Runner runner, AttemptEnded ended, @Nullable AttemptFailure damage) {
    AttemptId attempt = ended.getAttempt();
    HostedJob job = jobs.get(attempt.getJob());
    if (damage != null && job != null && supervisor.progressed(runner, attempt)) {
      supervisor.spoil(attempt, damage.getBlame(), damage.getMessage());
      job.unstage();
      prepare(job);
    } else {
      supervisor.ended(runner, ended);
    }
  }

  @Override
  public synchronized void onExit(Runner runner, String cause, String output) {
    supervisor.exited(runner, cause, output);
  }

  private void onEnded(AttemptEnded ended) {
    LOG.debug("Ended {}", ended.getAttempt().getPhase());
    if (jobs.containsKey(ended.getAttempt().getJob())) {
      FailureLine.of(ended).ifPresent(LOG::info);
    }
    reporter.ended(jobs.get(ended.getAttempt().getJob()), ended);
  }

  /** The blocks that hold results which may not have been committed yet. */
  public synchronized Set<Long> blocksToKeep() {
    Set<Long> blocks = new LinkedHashSet<>();
    jobs.values().forEach(job -> blocks.addAll(job.outcomes.blocksToKeep()));
    return blocks;
  }

  /** Call once a second. */
  public synchronized void tick() {
    if (closed) {
      return;
    }
    supervisor.tick();
    reporter.tick(jobs.values());
  }

  /** Call once a second, so that jobs' reports can say where their time went. */
  public void sample(Bottleneck.Load load) {
    List<AttemptId> attempts;
    synchronized (this) {
      attempts = supervisor.attempts();
    }
    Bottleneck bottleneck = Bottleneck.of(load, attempts.size());
    for (HostedJob job : jobs.values()) {
      int own = (int) attempts.stream().filter(attempt -> attempt.getJob() == job.id).count();
      if (own > 0) {
        JobUsage.Builder usage =
            JobUsage.newBuilder().setJob(job.id).setUsage(bottleneck.forAttempts(own));
        reporter.send(WorkerEvent.newBuilder().setUsage(usage).build());
      }
    }
  }

  /** Call once a second. It asks the disks. */
  public void reportSpace() {
    bookkeeper.tick();
  }

  /** This worker's own tasks need no metadata node, so they work on through a failover. */
  public boolean runs(TaskIdentity task, Role role) throws IOException {
    return (role == Role.RUNNER && jobs.containsKey(task.job())) || access.runs(task);
  }

  public boolean hasJobs() {
    return !jobs.isEmpty();
  }

  /** Removes the folders of ended jobs that nothing uses any more. */
  public void removeFolders() throws IOException {
    IOConsumer.forAll(
        Trees::delete, takeRemovable().stream().flatMap(job -> job.folders(cache).stream()));
  }

  private synchronized List<HostedJob> takeRemovable() {
    List<HostedJob> removable = new ArrayList<>(toRemove);
    removable.removeIf(
        job -> job.staging || supervisor.attempts().stream().anyMatch(a -> a.getJob() == job.id));
    toRemove.removeAll(removable);
    return removable;
  }

  /** An order for an unknown job breaks the session, and the next one starts from known state. */
  private HostedJob job(long id) {
    HostedJob job = jobs.get(id);
    if (job == null) {
      throw new IllegalStateException("The scheduler has not set up job " + id);
    }
    return job;
  }

  /** Returns once no staging writes to the disks any more. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      reporter.detach();
      List.copyOf(jobs.keySet()).forEach(this::forget);
    }
    stagings.forEach(Thread::interrupt);
    try {
      for (Thread staging : stagings) {
        staging.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
