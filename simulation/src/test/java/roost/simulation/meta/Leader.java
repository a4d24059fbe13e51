package roost.simulation.meta;

import static roost.simulation.world.World.MILLI;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import roost.meta.blocks.Catalog;
import roost.meta.cluster.Trust;
import roost.meta.commands.Commands;
import roost.meta.leader.Controller;
import roost.meta.leader.Manifests;
import roost.meta.liveness.CopyCounts;
import roost.meta.liveness.LogFacts;
import roost.meta.loss.LossWatch;
import roost.meta.namespace.FolderTotals;
import roost.meta.rules.Published;
import roost.meta.state.MetaState;
import roost.simulation.world.Node;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.Empty;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.Health;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.HeartbeatReply;
import roost.wire.proto.JobReport;
import roost.wire.proto.KeepBlocks;
import roost.wire.proto.KeptBlocks;
import roost.wire.proto.Manifest;
import roost.wire.proto.ManifestRequest;
import roost.wire.proto.Objections;
import roost.wire.proto.OpenBlock;
import roost.wire.proto.Reply;
import roost.wire.proto.SetMaintenance;
import roost.wire.proto.Upkeep;
import roost.wire.proto.WorkerList;

/** One term's shell around the production controller. A null reply sends the caller elsewhere. */
public final class Leader {
  final MetaService service;
  final Node node;
  final Replica replica;
  private final long term;
  SchedulerShell scheduler;
  private final Controller controller;
  private final LossWatch losses;
  private final Meter meter;
  private boolean over;
  private long clockJumpMillis;

  Leader(MetaService service, Node node, Replica replica, long term) {
    this.service = service;
    this.node = node;
    this.replica = replica;
    this.term = term;
    meter = service.parts.meter();
    controller =
        new Controller(
            replica.state().topology(),
            service.parts.settings(),
            () -> nanoTime() / MILLI,
            node.world.random.split());
    losses =
        new LossWatch(
            replica.state(), term, service::recovery, new SplittableRandom(node.world.now()));
    scheduler = new SchedulerShell(this, controller.healthView());
    repeat(() -> meter.time(Meter.Work.CONTROLLER, this::upkeep));
    repeat(() -> reaping().map(Command.newBuilder()::setUpkeep));
  }

  long epoch() {
    return replica.state().epoch(term);
  }

  private Optional<Command.Builder> upkeep() {
    if (scheduler.epoch != epoch()) {
      scheduler.end();
      scheduler = new SchedulerShell(this, controller.healthView());
    }
    return losses
        .due(replica.view(), controller)
        .or(() -> controller.upkeep(logFacts()).map(Command.newBuilder()::setUpkeep));
  }

  long nanoTime() {
    return node.world.now() + clockJumpMillis * MILLI;
  }

  /** As after the machine was suspended. */
  public void jumpMonotonicClock(long millis) {
    clockJumpMillis += millis;
  }

  void after(long nanos, Runnable step) {
    node.after(
        nanos,
        () -> {
          if (!over) {
            step.run();
          }
        });
  }

  void end() {
    over = true;
    scheduler.end();
  }

  void propose(Command.Builder command, Consumer<Reply> done) {
    Optional<List<Long>> unsafe =
        controller.unsafeAmong(Published.newFilesOf(Commands.rulesOf(command.build())).blocks());
    if (unsafe.isEmpty() || losses.holdsBack(command, controller::isReadyToPlace)) {
      after(0, () -> done.accept(MetaService.unknownOutcome()));
      return;
    }
    log(command.addAllUnsafeBlocks(unsafe.get()), done);
  }

  private void log(Command.Builder command, Consumer<Reply> done) {
    service.propose(this, command, reply -> after(0, () -> done.accept(reply)));
  }

  private void repeat(Supplier<Optional<Command.Builder>> chore) {
    after(
        Controller.TICK.toNanos(),
        () ->
            chore
                .get()
                .ifPresentOrElse(
                    work -> proposeOwn(work, () -> repeat(chore)), () -> repeat(chore)));
  }

  private void proposeOwn(Command.Builder work, Runnable then) {
    log(
        work,
        reply -> {
          if (!reply.hasFailure()) {
            losses.logged(work);
          }
          then.run();
        });
  }

  /** Small budgets stop the reaper in the middle of its work. */
  private Optional<Upkeep> reaping() {
    return MetaState.hasGarbage(replica.view()) || !FolderTotals.areComplete(replica.view())
        ? Optional.of(
            Upkeep.newBuilder()
                .setReap((int) node.world.between(1, 2000))
                .setRecordFreed(true)
                .setCount(2000)
                .build())
        : Optional.empty();
  }

  /** Stands in for a read index. */
  private boolean isConfirmed() {
    return equals(service.leader());
  }

  void mutate(Command command, Consumer<Reply> done) {
    Command.Builder complete = command.toBuilder();
    if (!losses.setFloor(complete)) {
      done.accept(null);
      return;
    }
    if (!command.hasOpenBlock()) {
      propose(complete, command.hasCreateFiles() ? reply -> witness(reply, done) : done);
      return;
    }
    try {
      meter
          .time(Meter.Work.CONTROLLER, () -> place(command.getOpenBlock()))
          .ifPresentOrElse(
              placed -> propose(complete.setOpenBlock(placed), done), () -> done.accept(null));
    } catch (RoostException refusal) {
      done.accept(isConfirmed() ? Reply.newBuilder().setFailure(refusal.failure()).build() : null);
    }
  }

  private void witness(Reply save, Consumer<Reply> done) {
    if (!save.hasFailure()) {
      service.tellWitnesses(() -> controller.witnesses(Set.of()), losses.applied());
    }
    done.accept(save);
  }

  public Optional<OpenBlock> place(OpenBlock request) throws RoostException {
    return controller.isReadyToPlace() ? controller.place(request) : Optional.empty();
  }

  /** Empty if the worker is fenced. */
  public void heartbeat(Heartbeat beat, Consumer<Optional<HeartbeatReply>> done) {
    HeartbeatReply.Builder reply = losses.hear(beat).toBuilder();
    try {
      HeartbeatReply orders = meter.time(Meter.Work.CONTROLLER, () -> controller.heartbeat(beat));
      done.accept(Optional.of(reply.mergeFrom(orders).build()));
    } catch (RoostException fenced) {
      done.accept(isConfirmed() ? Optional.empty() : null);
    }
  }

  public void keep(List<Long> blocks, Consumer<Empty> done) {
    controller.keep(KeepBlocks.newBuilder().addAllBlocks(blocks).build());
    done.accept(Empty.getDefaultInstance());
  }

  public void keep(KeepBlocks kept, Consumer<KeptBlocks> done) {
    done.accept(controller.keep(kept));
  }

  public void manifest(ManifestRequest request, Consumer<Manifest> done) {
    int group = request.getGroup();
    try {
      done.accept(
          isConfirmed()
              ? Manifests.of(
                      request,
                      service.view(),
                      meter.time(Meter.Work.CONTROLLER, () -> controller.copiesOf(group)),
                      meter.time(Meter.Work.CONTROLLER, () -> controller.dealFor(request)),
                      losses.trustIn(service.view()))
                  .setDeleteDelayMillis(service.parts.settings().deleteDelay().toMillis())
                  .build()
              : null);
    } catch (RoostException unknownGroup) {
      done.accept(null);
    }
  }

  public boolean secure(long block) {
    return controller.secure(Set.of(block));
  }

  public CopyCounts copiesOf(int group) {
    return controller.copiesOf(group);
  }

  public String clusterId() {
    return MetaState.clusterId(service.view());
  }

  public Optional<Health> health() {
    return controller.health(new Catalog(replica.view())::hasLiveBytes);
  }

  public WorkerList workers() {
    return controller.workers(logFacts());
  }

  private LogFacts logFacts() {
    return LogFacts.of(replica.view(), trust());
  }

  public Trust trust() {
    return losses.trustIn(replica.view());
  }

  /** Says, once every worker has reported or is silent, whether these may stop. */
  public void canStop(List<String> workers, Consumer<Boolean> done) {
    askAfresh(() -> controller.objectionsToStopping(workers), controller.nowMillis() + 1, done);
  }

  /** Likewise, and logs the order if so. */
  public void maintain(SetMaintenance order, Consumer<Boolean> done) {
    askAfresh(
        () -> order.getMillis() == 0 ? Objections.getDefaultInstance() : controller.reserve(order),
        controller.nowMillis() + 1,
        granted -> {
          if (!granted) {
            done.accept(false);
            return;
          }
          log(
              Command.newBuilder().setSetMaintenance(order),
              reply -> {
                controller.release(order.getWorkersList());
                done.accept(!reply.hasFailure());
              });
        });
  }

  public List<String> firstWave(List<String> workers) {
    try {
      return controller.waves(workers).getWaves(0).getNamesList();
    } catch (RoostException unknown) {
      return List.of();
    }
  }

  private interface Question {
    Objections ask() throws RoostException;
  }

  private void askAfresh(Question question, long asked, Consumer<Boolean> done) {
    after(
        50 * MILLI,
        () -> {
          try {
            if (controller.hasHeardSince(asked)) {
              done.accept(isConfirmed() && question.ask().getReasonsCount() == 0);
            } else {
              askAfresh(question, asked, done);
            }
          } catch (RoostException unknown) {
            done.accept(false);
          }
        });
  }

  /** Null unless the job is running here. */
  public JobReport report(long job) {
    return scheduler.report(job);
  }

  GroupLocation locate(int group) {
    return controller.withHints(Catalog.location(group, replica.state().topology()));
  }
}
