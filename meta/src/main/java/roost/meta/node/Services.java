package roost.meta.node;

import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import roost.consensus.ReplicatedLog;
import roost.consensus.View;
import roost.meta.access.Withdrawals;
import roost.meta.leader.Controller;
import roost.meta.proposals.Rehearsals;
import roost.meta.reads.ReadRecorder;
import roost.meta.state.MetaState;
import roost.scheduler.SchedulerHost;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.access.Receipts;
import roost.wire.proto.Command;
import roost.wire.proto.JobRecord;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

/** All that a metadata node serves on top of its log, the scheduler included. */
public final class Services implements ReplicatedLog.Leadership, AutoCloseable {
  private final Leadership leadership;
  private final SchedulerHost scheduler;
  private final MetaState state;
  private final ReadRecorder recorder;
  private OptionalLong leadingTerm = OptionalLong.empty();

  public Services(MetaConfig config, ReplicatedLog log, MetaState state, RpcServer server, Rpc rpc)
      throws IOException {
    this.state = state;
    Proposer proposer =
        new Proposer(
            log,
            InstantSource.system(),
            new Receipts(config.security().credential()),
            state,
            new Rehearsals(state, log::readLocal),
            this::unsafeAmong);
    leadership =
        new Leadership(
            proposer,
            state,
            new Controller.Settings(config.blockSize(), config.repairDelay(), config.deleteDelay()),
            rpc);
    new LeaderService(leadership, proposer, state, config.deleteDelay()).serveOn(server);
    Gates.putOn(server);
    LongWork longWork = new LongWork();
    new StatusService(leadership, log, state, longWork).serveOn(server);
    MetaClient members = new MetaClient(rpc, List.copyOf(config.addressesByName().values()));
    Hearsay hearsay = new Hearsay(members);
    recorder =
        new ReadRecorder(members, state::lastIndex, config.folder().resolve("unlogged-reads"));
    recorder.start();
    new ReadService(
            log,
            location ->
                leadership.leads() ? leadership.withHints(location) : hearsay.withHints(location),
            config.security().credential(),
            recorder,
            longWork)
        .serveOn(server);
    new UploadService(log).serveOn(server);
    config
        .security()
        .followRevocations(
            state::revocations,
            owner -> {
              try (View.Snapshot latest = log.readLatest()) {
                return Withdrawals.has(latest, owner);
              }
            });
    config.security().reportRefusals(recorder::noteEndedCredential);
    new AccessService(log, config.security().credential(), recorder, longWork).serveOn(server);
    new StandingService(log, config.security()).serveOn(server);
    new UpgradeService(leadership, proposer, config.addressesByName(), rpc).serveOn(server);
    scheduler =
        new SchedulerHost(
            new Ledger(proposer, state, leadership), server, config.folder().resolve("scratch"));
  }

  @Override
  public synchronized void lead(long term) {
    leadingTerm = OptionalLong.of(term);
    leadership.lead(term, this::runSchedulerOfEpoch);
    runSchedulerOfEpoch();
  }

  /** The epoch rises within a term if a worker has known this one from a history that was lost. */
  private synchronized void runSchedulerOfEpoch() {
    leadingTerm.ifPresent(term -> scheduler.lead(state.epoch(term)));
  }

  @Override
  public synchronized void follow() {
    leadingTerm = OptionalLong.empty();
    scheduler.follow();
    leadership.follow();
  }

  public void jobChanged(JobRecord job) {
    scheduler.jobChanged(job);
  }

  @Override
  public void close() {
    follow();
    scheduler.close();
    recorder.close();
  }

  private List<Long> unsafeAmong(Command command, Set<Long> blocks) throws RoostException {
    return leadership.term().unsafeAmong(command, blocks);
  }
}
