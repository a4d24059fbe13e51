package roost.scheduler;

import java.nio.file.Path;
import roost.wire.proto.JobRecord;
import roost.wire.rpc.RpcServer;

/** Hosts the scheduler in a metadata member. So far only its shape: it runs no jobs yet. */
public final class SchedulerHost implements AutoCloseable {
  public SchedulerHost(JobLedger ledger, RpcServer server, Path scratch) {}

  /** This member leads from now on, in the given term. Does not block. */
  public void lead(long epoch) {}

  /** This member no longer leads. Does not block. */
  public void follow() {}

  /** A job's submission or end is applied and visible. Does not block. */
  public void jobChanged(JobRecord job) {}

  @Override
  public void close() {}
}
