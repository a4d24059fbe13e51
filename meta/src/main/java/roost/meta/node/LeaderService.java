package roost.meta.node;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Optional;
import roost.consensus.ReplicatedLog;
import roost.consensus.View;
import roost.meta.blocks.Registrations;
import roost.meta.commands.Commands;
import roost.meta.leader.Controller;
import roost.meta.leader.JobCodes;
import roost.meta.leader.Manifests;
import roost.meta.rules.CommandRules;
import roost.meta.rules.Terms;
import roost.meta.state.MetaState;
import roost.wire.RoostException;
import roost.wire.access.AnalystIdentity;
import roost.wire.access.Caller;
import roost.wire.access.Credential;
import roost.wire.access.Role;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;
import roost.wire.proto.Heartbeat;
import roost.wire.proto.HeartbeatReply;
import roost.wire.proto.KeepBlocks;
import roost.wire.proto.KeptBlocks;
import roost.wire.proto.Manifest;
import roost.wire.proto.ManifestRequest;
import roost.wire.proto.OpenBlock;
import roost.wire.proto.PeersRequest;
import roost.wire.proto.Reply;
import roost.wire.proto.Revocations;
import roost.wire.proto.Sender;
import roost.wire.proto.WorkerList;
import roost.wire.rpc.RpcServer;

/** What the leader serves to writers and workers. */
final class LeaderService {
  private static final int COMMAND_ID_BYTES = 16;

  /** 8 GiB by default, which a core decodes in about two minutes. */
  private static final int MOST_BLOCKS_IN_A_MAP = 32;

  private static final int MAP_CAP_SINCE_FORMAT = 7;

  private final Leadership leadership;
  private final Proposer proposer;
  private final ReplicatedLog log;
  private final MetaState state;
  private final StopService stops;
  private final Duration deleteDelay;
  private final BulkLane bulk;
  private final LostRevocations lostRevocations;

  LeaderService(Leadership leadership, Proposer proposer, MetaState state, Duration deleteDelay) {
    this.leadership = leadership;
    this.proposer = proposer;
    this.log = proposer.log();
    this.bulk = new BulkLane(proposer);
    this.lostRevocations = new LostRevocations(proposer);
    this.state = state;
    this.deleteDelay = deleteDelay;
    stops = new StopService(leadership, log, state);
  }

  void serveOn(RpcServer server) {
    stops.serveOn(server);
    server.handleWithCaller(
        MetaMethods.MUTATE.needing(command -> Commands.rulesOf(command).terms().senders().role()),
        this::mutate);
    server.handle(MetaMethods.LOG_CLOCK, _ -> logClock());
    server.handle(MetaMethods.MAKE_ROOM, request -> leadership.term().makeRoom(request));
    server.handle(MetaMethods.SECURE, ids -> leadership.term().publications().requireCopies(ids));
    server.handle(MetaMethods.PEERS, this::peers);
    server.handle(MetaMethods.KEEP_BLOCKS, this::keep);
    server.handle(MetaMethods.HEARTBEAT, this::heartbeat);
    server.reserveFor(MetaMethods.HEARTBEAT);
    server.handle(MetaMethods.MANIFEST, this::manifest);
  }

  private WorkerList peers(PeersRequest request) throws RoostException {
    return leadership.term().call(leader -> leader.peers(request.getKnownVersion()));
  }

  private Reply logClock() throws RoostException {
    leadership.term();
    return proposer.dated(Reply.newBuilder());
  }

  private Reply mutate(Command command, Caller caller) throws IOException, InterruptedException {
    Term current = leadership.term();
    // A new leader may have heard of a rotation only since it let the caller in.
    AnalystIdentity.refuseIfReplaced(
        caller.identity(), owner -> state.revocations().getSerialsOrDefault(owner, 0));
    CommandRules rules = Commands.rulesOf(command);
    if (command.getId().size() != COMMAND_ID_BYTES
        || rules.terms().senders() == Terms.Senders.LEADER
        || command.getKindCase() == Command.KindCase.KIND_NOT_SET) {
      return refusal(
          new RoostException(
              ErrorCode.INVALID,
              "The command lacks an id, or is of a kind that this cluster takes from no client"));
    }
    if (command.getLogMillis() > 0 && command.getWantedAt() == 0) {
      return refusalOfUndated();
    }
    Command.Builder complete = command.toBuilder().setSender(sender(caller));
    try {
      if (command.hasOpenBlock()) {
        current.noteWrite();
        complete.setOpenBlock(place(current, command.getOpenBlock()));
      } else if (command.hasSetDraining()) {
        var _ = current.call(leader -> leader.checked(command.getSetDraining()));
      }
    } catch (RoostException e) {
      if (e.code() == ErrorCode.NOT_LEADER) {
        throw e;
      }
      // A leader that is cut off hears no workers, and must not speak for the cluster.
      leadership.confirm();
      return refusal(withHold(e, current));
    }
    if (command.hasSubmitJob()) {
      // Its id must pass those that the workers remember.
      current.await(Controller::isReadyToPlace);
      JobCodes codes = new JobCodes(state.topology(), current.call(leader -> leader.peers(0)));
      long blockSize = current.call(Controller::settings).blockSize();
      complete
          .getSubmitJobBuilder()
          .getSpecBuilder()
          .setJobCode(codes.forNewJobs())
          .setMostMapBytes(
              state.activeFormat() >= MAP_CAP_SINCE_FORMAT ? MOST_BLOCKS_IN_A_MAP * blockSize : 0)
          .clearMends();
    }
    Optional<Failure> obstacle = current.publications().obstacleTo(rules.published());
    if (obstacle.isPresent()) {
      return Reply.newBuilder().setFailure(obstacle.get()).build();
    }
    if (!current.losses().setFloor(complete)) {
      throw Term.stillListening();
    }
    if (!BulkLane.takes(command) && Saves.mayJoin(command)) {
      return current.saves().save(complete);
    }
    return command.hasSetMaintenance()
        ? stops.maintain(
            command.getSetMaintenance(),
            order -> witnessed(current, complete.setSetMaintenance(order), rules))
        : witnessed(current, complete, rules);
  }

  private Reply witnessed(Term current, Command.Builder command, CommandRules rules)
      throws RoostException, InterruptedException {
    Reply reply = BulkLane.takes(command.build()) ? bulk.commit(command) : proposer.await(command);
    if (rules.terms().witness().isNeededFor(reply)) {
      current.awaitWitness();
      current.entrustRevocations();
    }
    return reply;
  }

  /**
   * Only a client of format 5 reads the log's clock without its index, or a later one that read it
   * before the upgrade. The later one heeds {@code overtaken} first, and sends the command again.
   */
  private Reply refusalOfUndated() {
    RoostException tooOld =
        new RoostException(
            ErrorCode.DENIED,
            "This roost command, library or Hadoop jar is too old for the cluster. Nothing was"
                + " changed. Use the one that came with the cluster's Roost");
    return proposer.dated(refusal(tooOld).toBuilder().setOvertaken(true));
  }

  /** Tells a writer that lacks space why none returns. */
  private RoostException withHold(RoostException refused, Term current) throws RoostException {
    try (View.Snapshot snapshot = log.readLocal()) {
      String hold = current.losses().trustIn(snapshot).deletionObstacle();
      return refused.code() == ErrorCode.NO_SPACE && !hold.isEmpty()
          ? new RoostException(refused.code(), refused.getMessage() + ". " + hold)
          : refused;
    }
  }

  private static Sender.Builder sender(Caller caller) {
    return Sender.newBuilder()
        .setOwner(caller.role().covers(Role.ANALYST) ? Credential.ownerName(caller.identity()) : "")
        .setAdmin(caller.role().covers(Role.ADMIN));
  }

  private OpenBlock place(Term current, OpenBlock request)
      throws RoostException, InterruptedException {
    confirmIfUnknown(request.getHead(), request.getIncarnation());
    current.await(Controller::isReadyToPlace);
    Term.Call<OpenBlock, RoostException> choice =
        leader -> leader.place(request).orElseThrow(Term::stillListening);
    OpenBlock placed = current.call(choice);
    if (Collections.disjoint(placed.getMembersList(), request.getAvoidList())) {
      return placed;
    }
    // It can't do without a worker that just failed this writer. Find out whether that one lives.
    current.awaitReportsNewerThan(request.getAvoidAgeMillis());
    return current.call(choice);
  }

  private KeptBlocks keep(KeepBlocks request) throws RoostException {
    return leadership.term().call(leader -> leader.keep(request));
  }

  private HeartbeatReply heartbeat(Heartbeat beat) throws RoostException {
    Term current = leadership.term();
    confirmIfUnknown(beat.getWorker(), beat.getIncarnation());
    Registrations.requireReads(beat, state.topology(), state.activeFormat());
    // First, so that no worker counts as having reported before its ids are known.
    HeartbeatReply ids = current.losses().hear(beat);
    HeartbeatReply.Builder reply =
        current.call(leader -> leader.heartbeat(beat)).toBuilder().mergeFrom(ids);
    reply.setWantsWitness(current.hearWitness(beat, ids));
    Revocations revocations = state.revocations();
    lostRevocations.repeat(beat, current.losses());
    return (revocations.getIndex() == beat.getRevokedIndex()
                && revocations.getMoved() == beat.getMovedIndex()
            ? reply
            : reply.setRevocations(revocations))
        .build();
  }

  private Manifest manifest(ManifestRequest request) throws RoostException {
    Term current = leadership.term();
    int group = request.getGroup();
    try (View.Snapshot snapshot = log.readLatest()) {
      Manifest.Builder manifest =
          Manifests.of(
              request,
              snapshot,
              current.call(leader -> leader.copiesOf(group)),
              current.call(leader -> leader.dealFor(request)),
              current.losses().trustIn(snapshot));
      return manifest
          .setLocation(leadership.withHints(manifest.getLocation()))
          .setDeleteDelayMillis(deleteDelay.toMillis())
          .build();
    }
  }

  /** A deposed leader may have missed a registration, and must not fence its worker. */
  private void confirmIfUnknown(String worker, long incarnation) throws RoostException {
    if (!state.topology().isCurrent(worker, incarnation)) {
      leadership.confirm();
    }
  }

  private static Reply refusal(RoostException reason) {
    return Reply.newBuilder().setFailure(reason.failure()).build();
  }
}
