package roost.meta.node;

import java.io.IOException;
import java.time.InstantSource;
import roost.consensus.ReplicatedLog;
import roost.meta.MetaConfig;
import roost.meta.MetaState;
import roost.meta.leader.Controller;
import roost.scheduler.SchedulerHost;
import roost.wire.proto.JobRecord;
import roost.wire.rpc.RpcServer;

/** All that a metadata node serves on top of its log, the scheduler included. */
public final class Services implements ReplicatedLog.Leadership, AutoCloseable {
  private final LeaderService leader;
  private final SchedulerHost scheduler;

  public Services(MetaConfig config, ReplicatedLog log, MetaState state, RpcServer server)
      throws IOException {
    Proposer proposer = new Proposer(log, InstantSource.system());
    leader =
        new LeaderService(
            proposer,
            state,
            new Controller.Settings(
                config.blockSize(), config.repairDelay(), config.deleteDelay()));
    leader.serveOn(server);
    new ReadService(log, leader::withHints).serveOn(server);
    scheduler =
        new SchedulerHost(
            new Ledger(proposer, state, leader::withHints),
            server,
            config.folder().resolve("scratch"));
  }

  @Override
  public void lead(long term) {
    leader.lead();
    scheduler.lead(term);
  }

  @Override
  public void follow() {
    scheduler.follow();
    leader.follow();
  }

  public void jobChanged(JobRecord job) {
    scheduler.jobChanged(job);
  }

  @Override
  public void close() {
    scheduler.close();
    leader.follow();
  }
}
