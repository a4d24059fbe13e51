package roost.meta.rules;

import java.util.ArrayList;
import java.util.List;
import roost.consensus.Transaction;
import roost.meta.access.Withdrawals;
import roost.meta.audit.AuditTrail;
import roost.meta.audit.Deeds;
import roost.meta.blocks.Blocks;
import roost.meta.blocks.Groups;
import roost.meta.blocks.Topology;
import roost.meta.cluster.Formats;
import roost.meta.cluster.Trust;
import roost.meta.jobs.JobRights;
import roost.meta.jobs.Jobs;
import roost.meta.namespace.Actor;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.GuestShares;
import roost.meta.namespace.RevocationLog;
import roost.meta.namespace.Rights;
import roost.meta.stored.ClusterRecord;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.EndJob;
import roost.wire.proto.EndedRight;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobRecord;
import roost.wire.proto.Reply;

/** One command's application: what it may change, and the steps that every kind shares. */
public final class LogEntry {
  private final Command command;
  private final Transaction store;
  private final long epoch;
  private final Topology topology;
  private final Actor actor;
  private final Groups groups;
  private final Blocks blocks;
  private final Jobs jobs;
  private final QuotaCheck quotas;
  private final Reply.Builder reply = Reply.newBuilder();
  private final List<JobRecord> changedJobs = new ArrayList<>();
  private ClusterRecord cluster;
  private boolean concernsReaders;

  /** The cluster's record has this entry's index already. */
  public LogEntry(
      Command command, Transaction store, long epoch, ClusterRecord cluster, Topology topology) {
    this.command = command;
    this.store = store;
    this.epoch = epoch;
    this.cluster = cluster;
    this.topology = topology;
    long index = cluster.getLastIndex();
    actor = Actor.of(command, Formats.of(command, cluster.getFormat()));
    groups = new Groups(topology, index);
    blocks = new Blocks(store, groups, command.getUnsafeBlocksList());
    jobs = new Jobs(store, epoch, index, blocks, actor);
    quotas = new QuotaCheck(store, actor);
  }

  /** Applies the command. After a refusal, the caller rolls the store back. */
  public Reply run(CommandRules rules, Touched touched) throws RoostException {
    if (cluster.getFrozen() && rules.terms().frozen() == Terms.Frozen.REFUSED) {
      throw new RoostException(ErrorCode.DENIED, Trust.WHY_FROZEN);
    }
    boolean hasRights = actor.format() >= Rights.SINCE_FORMAT;
    if (hasRights) {
      rules.watchQuotas(quotas, actor);
      quotas.begin();
    }
    if (command.getFormat() >= Deeds.EXACT_SINCE_FORMAT && !touched.vacated().isEmpty()) {
      AuditTrail.endTenure(store, index(), FilePath.parse(touched.vacated()));
    }
    RightsChange rights = rules.apply(this);
    List<EndJob> forced = new ArrayList<>(quotas.enforce(epoch).stream().toList());
    concernsReaders = !(rights instanceof RightsChange.None);
    if (hasRights) {
      forced.addAll(follow(rights));
    }
    end(forced);
    blocks.save();
    groups.save(store);
    changedJobs.addAll(jobs.released());
    return reply.build();
  }

  /** Returns the ends of the jobs that have lost a right. */
  private List<EndJob> follow(RightsChange change) throws RoostException {
    return switch (change) {
      case RightsChange.None _ -> List.of();
      case RightsChange.Moved(String to, boolean endedAShare) ->
          GuestShares.endLapsedAt(store, FilePath.parse(to), actor.format()) || endedAShare
              ? announce(RightsChange.Notice.NEW_INDEX, List.of())
              : List.of();
      case RightsChange.Ended(RightsChange.Notice notice, List<EndedRight> remembered) -> {
        GuestShares.endLapsed(store, actor.format());
        yield announce(notice, remembered);
      }
    };
  }

  private List<EndJob> announce(RightsChange.Notice notice, List<EndedRight> remembered)
      throws RoostException {
    List<EndJob> forfeited = JobRights.forfeited(store, epoch, actor.format());
    switch (notice) {
      case NEW_INDEX -> Withdrawals.note(store, index(), actor.format());
      case AS_A_MOVE -> Withdrawals.noteMove(store, index());
      case NONE -> {}
    }
    if (command.getFormat() >= Withdrawals.REMEMBERED_SINCE_FORMAT) {
      RevocationLog.add(store, remembered);
    }
    return forfeited;
  }

  private void end(List<EndJob> forced) throws RoostException {
    if (!forced.isEmpty()) {
      Actor leader = new Actor("", true, actor.millis(), actor.format());
      Jobs asLeader = new Jobs(store, epoch, index(), blocks, leader);
      for (EndJob end : forced) {
        changedJobs.add(asLeader.end(end, actor.millis()));
      }
      changedJobs.addAll(asLeader.released());
    }
  }

  public Transaction store() {
    return store;
  }

  public long index() {
    return cluster.getLastIndex();
  }

  public Actor actor() {
    return actor;
  }

  public Topology topology() {
    return topology;
  }

  public Groups groups() {
    return groups;
  }

  public Blocks blocks() {
    return blocks;
  }

  public Jobs jobs() {
    return jobs;
  }

  public QuotaCheck quotas() {
    return quotas;
  }

  public Reply.Builder reply() {
    return reply;
  }

  public ClusterRecord cluster() {
    return cluster;
  }

  public void setCluster(ClusterRecord.Builder changed) {
    cluster = changed.build();
  }

  /** Answers with a job whose start or end the scheduler must hear of. */
  public void replyWithChanged(JobRecord job) {
    reply.setJob(job);
    changedJobs.add(job);
  }

  public List<JobRecord> changedJobs() {
    return changedJobs;
  }

  /** Whether the workers' list of revocations may have changed. */
  public boolean concernsReaders() {
    return concernsReaders;
  }
}
