package roost.simulation.meta;

import static roost.simulation.world.World.MILLI;
import static roost.simulation.world.World.SECOND;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import roost.meta.jobs.JobRecords;
import roost.scheduler.core.SchedulerCore;
import roost.scheduler.core.events.Action;
import roost.scheduler.core.events.Event;
import roost.scheduler.core.figures.Condensed;
import roost.scheduler.plan.Base;
import roost.scheduler.plan.ChangePlanner;
import roost.scheduler.plan.Planner;
import roost.simulation.world.World;
import roost.wire.FileRuns;
import roost.wire.RoostException;
import roost.wire.health.HealthView;
import roost.wire.proto.Attach;
import roost.wire.proto.InputSplit;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReport;
import roost.wire.proto.Launch;
import roost.wire.proto.SchedulerOrder;

/** Feeds the production scheduler and planner, and carries out their actions. */
final class SchedulerShell {
  private static final long SIGN_OF_LIFE_INTERVAL = 250 * MILLI;

  final long epoch;
  private final Leader leader;
  private final World world;
  private final MetaService.Parts parts;

  private final HealthView health;
  private final SchedulerCore core;
  private final Map<Long, SchedulerLink.Session> sessions = new TreeMap<>();
  private Set<String> draining = Set.of();
  private long lastSession;
  private boolean over;

  SchedulerShell(Leader leader, HealthView health) {
    this.leader = leader;
    this.health = health;
    epoch = leader.epoch();
    world = leader.node.world;
    parts = leader.service.parts;
    core = new SchedulerCore(epoch, 1, leader.nanoTime(), leader::locate, health);
    try {
      records().runs().forEach(job -> post(new Event.JobChanged(job)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    tick();
    showLife();
  }

  JobReport report(long job) {
    return core.report(job);
  }

  void post(Event event) {
    after(0, () -> handle(event));
  }

  long open(SchedulerLink.Session session, Attach attach) {
    sessions.put(++lastSession, session);
    session.order(inEpoch()::build);
    post(new Event.Attached(lastSession, attach));
    return lastSession;
  }

  void close(long id) {
    SchedulerLink.Session session = sessions.remove(id);
    if (session != null) {
      session.closedByScheduler();
      post(new Event.Detached(id));
    }
  }

  private void after(long nanos, Runnable step) {
    leader.after(
        nanos,
        () -> {
          if (!over) {
            step.run();
          }
        });
  }

  void end() {
    over = true;
    List.copyOf(sessions.keySet()).forEach(this::close);
  }

  private void tick() {
    post(new Event.CutOff(health.unfitForJobs()));
    post(new Event.Tick());
    after(Event.Tick.INTERVAL.toNanos(), this::tick);
  }

  private void showLife() {
    SchedulerOrder signOfLife = inEpoch().build();
    sessions.values().forEach(session -> session.order(() -> signOfLife));
    after(SIGN_OF_LIFE_INTERVAL, this::showLife);
  }

  private void handle(Event event) {
    Set<String> latest = leader.replica.state().topology().draining();
    if (!latest.equals(draining)) {
      draining = latest;
      handle(new Event.Draining(latest));
    }
    parts
        .meter()
        .time(Meter.Work.SCHEDULER, () -> core.on(event, leader.nanoTime()))
        .forEach(this::carryOut);
  }

  private void carryOut(Action action) {
    switch (action) {
      case Action.Send send -> send(send.session(), send::order);
      case Action.Start start ->
          send(
              start.session(),
              () -> parts.meter().time(Meter.Work.BUILDING_LAUNCHES, () -> launch(start)));
      case Action.Drop drop -> close(drop.session());
      case Action.PlanJob(JobRecord job) ->
          after(world.between(MILLI, 2 * SECOND), () -> plan(job));
      case Action.Release release -> release(release);
      case Action.Chronicled _, Action.WantRoom _ -> {}
      case Action.Note(String text) -> world.note(() -> text);
      case Action.Propose propose ->
          leader.propose(
              propose.command().build(), reply -> post(new Event.Replied(propose.job(), reply)));
    }
  }

  private void send(long id, Supplier<SchedulerOrder> order) {
    if (sessions.containsKey(id)) {
      sessions.get(id).order(order);
    }
  }

  private SchedulerOrder launch(Action.Start start) {
    try {
      Launch launch = start.whole(leader::locate);
      List<InputSplit> splits = FileRuns.expand(launch.getSplitsList());
      return inEpoch().setLaunch(launch.toBuilder().clearSplits().addAllSplits(splits)).build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void plan(JobRecord job) {
    Planner.Input input = files -> records().walkInput(job, parts.readers(), files);
    try {
      Optional<Base> base =
          records()
              .baseOf(
                  job,
                  came -> files -> records().walkNew(job.getId(), came, parts.readers(), files));
      var plan =
          parts
              .meter()
              .time(
                  Meter.Work.PLANNING,
                  () ->
                      base.isEmpty()
                          ? parts.planner().plan(job, input)
                          : ChangePlanner.plan(parts.planner(), job, base.get(), input));
      Condensed recorded = new Condensed();
      records().readResults(job.getId(), recorded);
      post(new Event.Planned(job.getId(), plan, recorded.toList()));
    } catch (RoostException refusal) {
      post(new Event.PlanFailed(job.getId(), refusal.failure()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void release(Action.Release release) {
    try {
      release.plan().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private JobRecords records() {
    return new JobRecords(leader.replica.view());
  }

  private SchedulerOrder.Builder inEpoch() {
    return SchedulerOrder.newBuilder().setEpoch(epoch);
  }
}
