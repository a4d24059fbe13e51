package roost.meta.node;

import java.time.Duration;
import java.util.Collections;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import roost.consensus.ReplicatedLog;
import roost.consensus.View;
import roost.meta.MetaState;
import roost.meta.Restoration;
import roost.meta.blocks.Catalog;
import roost.meta.blocks.Drains;
import roost.meta.blocks.Groups;
import roost.meta.jobs.JobRecords;
import roost.meta.leader.Controller;
import roost.wire.RoostException;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Command;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.Health;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.HeartbeatReply;
import roost.wire.proto.KeepBlocks;
import roost.wire.proto.Manifest;
import roost.wire.proto.ManifestRequest;
import roost.wire.proto.Objections;
import roost.wire.proto.OpenBlock;
import roost.wire.proto.Reply;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerNames;
import roost.wire.rpc.RpcServer;

/** The methods that only the leader serves. */
final class LeaderService {
  private static final int COMMAND_ID_BYTES = 16;

  /** Less than a caller waits for one member, so that it hears why. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private static final Duration NEVER = Duration.ofDays(36_500);

  private final Proposer proposer;
  private final ReplicatedLog log;
  private final MetaState state;
  private final Controller.Settings settings;
  private volatile @Nullable Term term;

  LeaderService(Proposer proposer, MetaState state, Controller.Settings settings) {
    this.proposer = proposer;
    this.log = proposer.log();
    this.state = state;
    this.settings = settings;
  }

  void serveOn(RpcServer server) {
    server.handle(MetaMethods.MUTATE, this::mutate);
    server.handle(MetaMethods.WORKERS, _ -> workers());
    server.handle(MetaMethods.PEERS, _ -> term().call(Controller::peers));
    server.handle(MetaMethods.CAN_STOP, this::objectionsToStopping);
    server.handle(MetaMethods.KEEP_BLOCKS, this::keep);
    server.handle(MetaMethods.HEARTBEAT, this::heartbeat);
    server.handle(MetaMethods.MANIFEST, this::manifest);
    server.handle(MetaMethods.HEALTH, _ -> health());
  }

  void lead() {
    follow();
    Controller controller =
        new Controller(
            state.topology(),
            settings,
            () -> System.nanoTime() / 1_000_000,
            new SplittableRandom());
    Term next = new Term(controller, proposer);
    next.start();
    term = next;
  }

  void follow() {
    Term last = term;
    term = null;
    if (last != null) {
      last.close();
    }
  }

  /** A follower has no hints to add. */
  GroupLocation withHints(GroupLocation location) {
    Term current = term;
    return current == null ? location : current.call(leader -> leader.withHints(location));
  }

  private Term term() throws RoostException {
    Term current = term;
    if (current == null) {
      throw log.notLeader();
    }
    return current;
  }

  private Reply mutate(Command command) throws RoostException, InterruptedException {
    Term current = term();
    if (command.getId().size() != COMMAND_ID_BYTES
        || command.hasUpkeep()
        || command.getKindCase() == Command.KindCase.KIND_NOT_SET) {
      return refusal(
          new RoostException(
              ErrorCode.INVALID,
              "The command lacks an id, or is of a kind that this cluster takes from no client"));
    }
    Command.Builder complete = command.toBuilder();
    if (command.hasOpenBlock()) {
      try {
        complete.setOpenBlock(place(current, command.getOpenBlock()));
      } catch (RoostException e) {
        if (e.code() == ErrorCode.NOT_LEADER) {
          throw e;
        }
        // A leader that is cut off hears no workers, and must not speak for the cluster.
        confirmLeadership();
        return refusal(e);
      }
    }
    return proposer.await(complete);
  }

  private OpenBlock place(Term current, OpenBlock request)
      throws RoostException, InterruptedException {
    confirmIfUnknown(request.getHead(), request.getIncarnation());
    current.await(PATIENCE, Controller::isReadyToPlace);
    Term.Call<OpenBlock, RoostException> choice =
        leader -> leader.place(request).orElseThrow(LeaderService::stillListening);
    OpenBlock placed = current.call(choice);
    if (Collections.disjoint(placed.getMembersList(), request.getAvoidList())) {
      return placed;
    }
    // It can't do without a worker that just failed this writer. Find out whether that one lives.
    awaitFreshReports(current);
    return current.call(choice);
  }

  private static void awaitFreshReports(Term current) throws RoostException, InterruptedException {
    long asked = current.call(Controller::nowMillis);
    if (!current.await(PATIENCE, leader -> leader.hasHeardSince(asked))) {
      throw stillListening();
    }
  }

  private Empty keep(KeepBlocks request) throws RoostException {
    return term()
        .call(
            leader -> {
              leader.keep(request.getBlocksList());
              return Empty.getDefaultInstance();
            });
  }

  private HeartbeatReply heartbeat(Heartbeat beat) throws RoostException {
    Term current = term();
    confirmIfUnknown(beat.getWorker(), beat.getIncarnation());
    return current.call(leader -> leader.heartbeat(beat));
  }

  private Manifest manifest(ManifestRequest request) throws RoostException {
    term();
    try (View.Snapshot snapshot = log.readLatest()) {
      Manifest.Builder manifest = new Catalog(snapshot).manifest(request.getGroup());
      return manifest
          .setClusterId(MetaState.clusterId(snapshot))
          .setLocation(withHints(manifest.getLocation()))
          .setDeleteDelayMillis(
              (Restoration.isFrozen(snapshot) ? NEVER : settings.deleteDelay()).toMillis())
          .build();
    }
  }

  WorkerList workers() throws RoostException {
    WorkerList list = term().call(Controller::workers);
    if (state.topology().draining().isEmpty()) {
      return list;
    }
    try (View.Snapshot snapshot = log.readLocal()) {
      return Drains.heldUpBy(new JobRecords(snapshot).oldestRunning(), list);
    }
  }

  private Objections objectionsToStopping(WorkerNames workers)
      throws RoostException, InterruptedException {
    Term current = term();
    awaitFreshReports(current);
    confirmLeadership();
    return current.call(leader -> leader.objectionsToStopping(workers.getNamesList()));
  }

  private Health health() throws RoostException, InterruptedException {
    Term current = term();
    awaitFreshReports(current);
    try (View.Snapshot snapshot = log.readLatest()) {
      return current
          .call(leader -> leader.health(new Catalog(snapshot)::hasLiveBytes))
          .orElseThrow(LeaderService::stillListening);
    }
  }

  /** A deposed leader may have missed a registration, and must not fence its worker. */
  private void confirmIfUnknown(String worker, long incarnation) throws RoostException {
    if (!Groups.isCurrent(state.topology(), worker, incarnation)) {
      confirmLeadership();
    }
  }

  private void confirmLeadership() throws RoostException {
    log.readLatest().close();
    term();
  }

  private static Reply refusal(RoostException reason) {
    return Reply.newBuilder().setFailure(reason.failure()).build();
  }

  /** Its code makes the caller ask again. */
  private static RoostException stillListening() {
    return new RoostException(
        ErrorCode.NOT_LEADER, "The metadata leader is still waiting to hear from the workers");
  }
}
