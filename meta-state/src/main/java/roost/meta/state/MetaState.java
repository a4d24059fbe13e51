package roost.meta.state;

import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import roost.consensus.StateMachine;
import roost.consensus.Transaction;
import roost.consensus.View;
import roost.meta.audit.AuditTrail;
import roost.meta.blocks.Groups;
import roost.meta.blocks.Topology;
import roost.meta.cluster.Clusters;
import roost.meta.cluster.Formats;
import roost.meta.cluster.Reigns;
import roost.meta.cluster.Witnessed;
import roost.meta.commands.Commands;
import roost.meta.jobs.JobRecords;
import roost.meta.jobs.SnapshotUpkeep;
import roost.meta.namespace.QuotaRecounts;
import roost.meta.namespace.Reaper;
import roost.meta.namespace.RevocationLog;
import roost.meta.namespace.Rights;
import roost.meta.rules.CommandRules;
import roost.meta.rules.LogEntry;
import roost.meta.rules.Outcome;
import roost.meta.rules.Overtaking;
import roost.meta.rules.Replies;
import roost.meta.stored.ClusterRecord;
import roost.meta.tables.Table;
import roost.wire.RoostException;
import roost.wire.proto.AuditEntry;
import roost.wire.proto.Command;
import roost.wire.proto.Horizon;
import roost.wire.proto.JobRecord;
import roost.wire.proto.Reply;
import roost.wire.proto.Revocations;
import roost.wire.proto.Upkeep;

/**
 * Applies the log's commands, the same way on every member, with no clock, randomness or I/O of its
 * own. A command applies whole or not at all: a refusal rolls the store back, and memory changes
 * only in {@link #applied}.
 */
public final class MetaState implements StateMachine {
  /** The most that one entry ages the remembered replies, however far a clock has jumped. */
  private static final long LONGEST_STEP_MILLIS = 1000;

  private final Consumer<JobRecord> jobChanged;
  private volatile Topology topology = new Topology();
  private volatile Reigns reigns = new Reigns();
  private volatile ClusterRecord cluster = ClusterRecord.getDefaultInstance();

  /** Raft's term of the last command, or 0 after a reload. It changes before {@link #cluster}. */
  private volatile long lastTerm;

  private @Nullable Groups changedGroups;
  private List<JobRecord> changedJobs = List.of();
  private @Nullable Revocations changedRevocations;
  private volatile Revocations revocations = Revocations.getDefaultInstance();

  /** Tells {@code jobChanged} of each submission and end, once it is visible. */
  public MetaState(Consumer<JobRecord> jobChanged) {
    this.jobChanged = jobChanged;
  }

  public Topology topology() {
    return topology;
  }

  /** The index of the last command. Like every index in the state, it may be above Raft's. */
  public long lastIndex() {
    return cluster.getLastIndex();
  }

  /** Whether the last command was logged in this term of Raft's. */
  public boolean endsIn(long term) {
    return lastTerm == term;
  }

  /** Whether it is known to have been logged in a later one. */
  public boolean endsAfter(long term) {
    return lastTerm > term;
  }

  /** The stored format in use. Nothing of a newer one may be written anywhere in the cluster. */
  public int activeFormat() {
    return Formats.active(cluster.getFormat());
  }

  public static int activeFormat(View view) {
    return Formats.active(Clusters.read(view).getFormat());
  }

  public boolean isFrozen() {
    return cluster.getFrozen();
  }

  public Reigns reigns() {
    return reigns;
  }

  public Revocations revocations() {
    return revocations;
  }

  /** Time as the log has seen it pass. */
  public long logMillis() {
    return cluster.getLogMillis();
  }

  /** The epoch of the scheduler that leads in this term of Raft's. It can rise within the term. */
  public long epoch(long term) {
    return term + cluster.getTermOffset();
  }

  /** As of the last command. */
  public ClusterRecord cluster() {
    return cluster;
  }

  /** Empty until the first client's command. */
  public static String clusterId(View view) {
    return Clusters.read(view).getId();
  }

  /** Whether an {@link Upkeep} that reaps would free anything. */
  public static boolean hasGarbage(View view) {
    JobRecords jobs = new JobRecords(view);
    return jobs.hasLeftovers()
        || SnapshotUpkeep.hasWork(view)
        || QuotaRecounts.hasWork(view)
        || Reaper.hasWork(view, jobs.pinning());
  }

  @Override
  public byte[] apply(long term, long index, byte[] bytes, Transaction store) {
    Command command = Formats.read(index, bytes);
    boolean repeatable = !command.getId().isEmpty();
    byte[] reply = repeatable ? Replies.find(store, command.getId()) : null;
    if (reply != null || Replies.isOutdated(command, Clusters.read(store).getLogMillis())) {
      passOver(command, term, index, store);
      return reply != null ? reply : Reply.newBuilder().setOutdated(true).build().toByteArray();
    }
    CommandRules rules = Commands.rulesOf(command);
    Overtaking overtaking = new Overtaking(command, rules.touched());
    if (overtaking.hasHappened(store)) {
      passOver(command, term, index, store);
      return Reply.newBuilder().setOvertaken(true).build().toByteArray();
    }
    ClusterRecord before = Clusters.read(store);
    lastTerm = term;
    cluster = advance(before, command, term, index);
    Reply outcome;
    try {
      LogEntry entry = new LogEntry(command, store, epoch(term), cluster, topology);
      outcome = entry.run(rules, overtaking.touched());
      overtaking.note(lastIndex(), store);
      cluster = entry.cluster();
      changedGroups = entry.groups();
      changedJobs = entry.changedJobs();
      changedRevocations = entry.concernsReaders() ? RevocationLog.forWorkers(store) : null;
    } catch (RoostException refusal) {
      store.rollBack();
      overtaking.noteRefused(refusal, lastIndex(), store);
      outcome = Reply.newBuilder().setFailure(refusal.failure()).build();
    }
    if (command.getFormat() >= Rights.SINCE_FORMAT) {
      List<AuditEntry> entries =
          rules.audit().entries().apply(new Outcome(command, outcome, store, before, cluster));
      AuditTrail.append(store, lastIndex(), entries, AuditTrail.MOST_BYTES);
    }
    reply = outcome.toByteArray();
    saveCluster(before, store);
    if (repeatable) {
      Replies.remember(store, command.getId(), reply, cluster.getLogMillis());
    }
    return reply;
  }

  /** Applies an entry as if it came next, and changes nothing but the transaction. */
  public static byte[] rehearse(long term, byte[] entry, Transaction store, Topology topology) {
    MetaState understudy = new MetaState(_ -> {});
    understudy.topology = topology;
    ClusterRecord last = Clusters.read(store);
    return understudy.apply(term, last.getLastIndex() - last.getIndexOffset() + 1, entry, store);
  }

  /** Its index may have gone to the witnesses already: see {@code LossWatch.forecast}. */
  private void passOver(Command command, long term, long index, Transaction store) {
    if (command.getFormat() >= Witnessed.SINCE_FORMAT) {
      ClusterRecord before = Clusters.read(store);
      lastTerm = term;
      cluster =
          Witnessed.before(command, term, before)
              .setLastIndex(index + before.getIndexOffset())
              .build();
      saveCluster(before, store);
    }
  }

  private void saveCluster(ClusterRecord before, Transaction store) {
    reigns.noteEnd(before, cluster, store);
    store.put(Table.CLUSTER.key(), cluster.toByteArray());
  }

  @Override
  public void applied() {
    if (changedGroups != null) {
      changedGroups.publish();
      changedGroups = null;
    }
    if (changedRevocations != null) {
      revocations = changedRevocations;
      changedRevocations = null;
    }
    changedJobs.forEach(jobChanged);
    changedJobs = List.of();
  }

  @Override
  public void checkReadable(View state) {
    Formats.requireKnown("The metadata", Clusters.read(state).getFormat());
  }

  @Override
  public void reload(View state) {
    checkReadable(state);
    lastTerm = 0;
    cluster = Clusters.read(state);
    topology = Topology.load(state);
    reigns = Reigns.load(state);
    revocations = RevocationLog.forWorkers(state);
  }

  /** The first command's random id names the cluster. */
  private static ClusterRecord advance(
      ClusterRecord cluster, Command command, long term, long index) {
    Horizon least = command.getFloor().getLeast();
    long indexOffset = Math.max(cluster.getIndexOffset(), least.getIndex() - index);
    long step =
        Math.clamp(command.getTimeMillis() - cluster.getStampMillis(), 0, LONGEST_STEP_MILLIS);
    ClusterRecord.Builder next =
        Formats.raise(
                Witnessed.before(command, term, cluster),
                Formats.of(command, cluster.getFormat()),
                command.getTimeMillis())
            .setIndexOffset(indexOffset)
            .setLastIndex(index + indexOffset)
            .setTermOffset(Math.max(cluster.getTermOffset(), least.getEpoch() - term))
            .setLastJobBeforeLoss(
                Math.max(cluster.getLastJobBeforeLoss(), command.getFloor().getLastJobBeforeLoss()))
            .setStampMillis(command.getTimeMillis())
            .setLogMillis(cluster.getLogMillis() + step);
    if (cluster.getFormat() == 0) {
      next.setBeganPrivate(next.getFormat() >= Rights.SINCE_FORMAT);
    }
    if (command.getFloor().getWitnessesCount() > 0) {
      next.clearWitnesses().addAllWitnesses(command.getFloor().getWitnessesList());
    }
    if (cluster.getId().isEmpty()) {
      next.setId(HexFormat.of().formatHex(command.getId().toByteArray()));
    }
    return next.build();
  }
}
