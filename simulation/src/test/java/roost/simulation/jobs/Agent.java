package roost.simulation.jobs;

import static roost.simulation.world.Violation.require;
import static roost.simulation.world.World.SECOND;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import roost.simulation.meta.MetaCaller;
import roost.simulation.meta.SchedulerLink;
import roost.simulation.store.Machines;
import roost.simulation.world.Node;
import roost.simulation.world.RarePath;
import roost.wire.Amendments;
import roost.wire.KeptAnswers;
import roost.wire.proto.Attach;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptId;
import roost.wire.proto.Empty;
import roost.wire.proto.JobSetup;
import roost.wire.proto.KeptAnswer;
import roost.wire.proto.Launch;
import roost.wire.proto.Phase;
import roost.wire.proto.RunnerJob;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.WorkerEvent;
import roost.worker.runners.RunnableJob;
import roost.worker.runners.Supervisor;

/** Passes the scheduler's orders to the production supervisor, and its outcomes back. */
final class Agent implements SchedulerLink.Party {
  final Agents agents;
  final Machines machines;
  final MetaCaller meta;
  final Node node;
  final SchedulerLink link;
  final Supervisor supervisor;
  final Map<Long, HostedJob> jobs = new TreeMap<>();
  final Map<Long, Kept> kept = new TreeMap<>();
  private final Attach identity;
  private Amendments amendments = new Amendments();
  private long runners;

  Agent(Agents agents, Machines machines, MetaCaller meta, Attach identity) {
    this.agents = agents;
    this.machines = machines;
    this.meta = meta;
    this.identity = identity;
    node = meta.node;
    link = new SchedulerLink(meta.service, node, this);
    supervisor = new Supervisor(agents.slots, _ -> new FakeRunner(this, ++runners), this::ended);
    node.every(SECOND, this::tick);
    node.every(Home.STEP, () -> jobs.values().forEach(job -> job.home.step()));
  }

  boolean isIdle() {
    return jobs.isEmpty() && supervisor.attempts().isEmpty();
  }

  @Override
  public Attach.Builder state() {
    Attach.Builder state = identity.toBuilder().addAllRunning(supervisor.attempts());
    jobs.values().forEach(job -> job.describe(state));
    return state;
  }

  @Override
  public void attached() {
    amendments = new Amendments();
    for (HostedJob job : jobs.values()) {
      job.outcomes.beginSession();
      sendAll(job.outcomes.takeEvents());
      job.home.reportAgain();
    }
  }

  @Override
  public void obey(SchedulerOrder sent) {
    SchedulerOrder order = amendments.expand(sent);
    if (order.getKindCase() != SchedulerOrder.KindCase.KIND_NOT_SET) {
      node.world.note(() -> node.name + " gets " + brief(order));
    }
    switch (order.getKindCase()) {
      case SETUP -> setUp(order.getSetup());
      case LAUNCH -> launch(order.getLaunch());
      case KILL -> {
        supervisor.kill(order.getKill());
        settle(order.getKill());
      }
      case LOGGED -> settle(order.getLogged());
      case ADMIT_ENDS ->
          sendAll(known(order.getAdmitEnds()).outcomes.takeAdmitted(order.getAdmitEnds()));
      case MAP_OUTPUTS -> known(order.getMapOutputs().getJob()).home.name(order.getMapOutputs());
      case KEPT -> {
        KeptAnswer.Builder answer = KeptAnswer.newBuilder().setJob(order.getKept().getJob());
        kept.values().stream()
            .filter(shuffle -> shuffle.form.equals(order.getKept().getForm()))
            .forEach(
                shuffle -> answer.addShuffles(shuffle.holding(order.getKept().getProbesList())));
        boolean bare = order.getKept().getWithoutKeys();
        link.send(
            WorkerEvent.newBuilder()
                .setKept(bare ? KeptAnswers.withoutKeys(answer.build()) : answer.build()));
      }
      case KEEP -> known(order.getKeep().getJob()).keep(order.getKeep().getOutputsList());
      case FORGET_JOB -> {
        jobs.remove(order.getForgetJob());
        supervisor.forget(order.getForgetJob());
      }
      default -> {}
    }
  }

  private static Object brief(SchedulerOrder order) {
    return switch (order.getKindCase()) {
      case SETUP -> "the setup of job " + order.getSetup().getJob().getId();
      case LAUNCH -> "a launch of " + order.getLaunch().getAttempt();
      default -> order;
    };
  }

  private void setUp(JobSetup setup) {
    HostedJob hosted = jobs.computeIfAbsent(setup.getJob().getId(), _ -> new HostedJob(this));
    hosted.setup = setup;
    hosted.home.assign();
    RunnerJob job = RunnerJob.newBuilder().setJob(setup.getJob()).build();
    supervisor.admit(new RunnableJob(job, RunnableJob.BUILT_IN));
  }

  private void launch(Launch launch) {
    AttemptId id = launch.getAttempt();
    known(id.getJob());
    long reducers =
        supervisor.attempts().stream().filter(other -> other.getPhase() == Phase.REDUCE).count();
    if (id.getPhase() == Phase.MAP && launch.getAtOnce() && reducers >= agents.slots) {
      node.world.reach(RarePath.MAP_RAN_PAST_FULL_SLOTS);
    }
    supervisor.launch(launch);
  }

  private HostedJob known(long job) {
    require(jobs.containsKey(job), "A job's setup precedes its orders", node.name, job);
    return jobs.get(job);
  }

  private void ended(AttemptEnded ended) {
    HostedJob job = jobs.get(ended.getAttempt().getJob());
    node.world.note(() -> node.name + " ends " + ended);
    if (job == null) {
      report(ended);
      return;
    }
    job.outcomes.add(
        ended, ended.getAttempt().getPhase() == Phase.MAP && job.setup.getReduces() > 0);
    if (link.isAttached()) {
      sendAll(job.outcomes.takeEvents());
    }
  }

  private void settle(AttemptId attempt) {
    if (jobs.containsKey(attempt.getJob())) {
      jobs.get(attempt.getJob()).outcomes.settle(attempt);
    }
  }

  private void sendAll(List<WorkerEvent> events) {
    events.forEach(event -> link.send(event.toBuilder()));
  }

  private void report(AttemptEnded ended) {
    link.send(WorkerEvent.newBuilder().setEnded(ended));
  }

  private void tick() {
    supervisor.tick();
    List<Long> kept =
        jobs.values().stream().flatMap(job -> job.outcomes.blocksToKeep().stream()).toList();
    if (!kept.isEmpty()) {
      meta.<Empty>call((leader, reply) -> leader.keep(kept, reply), _ -> {});
    }
    if (link.isAttached()) {
      jobs.values().forEach(job -> job.outcomes.age());
    }
  }
}
