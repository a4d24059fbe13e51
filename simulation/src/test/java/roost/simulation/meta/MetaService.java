package roost.simulation.meta;

import static roost.simulation.world.Violation.require;
import static roost.simulation.world.World.MILLI;
import static roost.simulation.world.World.SECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import roost.consensus.View;
import roost.meta.blocks.Topology;
import roost.meta.leader.Controller;
import roost.meta.tables.Values;
import roost.scheduler.plan.Planner;
import roost.simulation.world.Network;
import roost.simulation.world.Node;
import roost.simulation.world.RarePath;
import roost.simulation.world.World;
import roost.wire.Versions;
import roost.wire.proto.AppliedIndex;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;
import roost.wire.proto.JobRecord;
import roost.wire.proto.Reply;

/**
 * Stands in for Raft: one committed log, and one leader at a time that can add to it. A deposed
 * leader goes on deciding until it finds out, and any prefix of what it had in flight may commit.
 */
public final class MetaService {
  private static final long START_MILLIS = 1_800_000_000_000L;

  /** How a leader loses its place. */
  public enum Fate {
    CRASHED,
    PAUSED,
    CUT_OFF_FROM_FOLLOWERS
  }

  /** How the end of the log comes to be lost. */
  public enum Loss {
    OLD_FOLDERS,
    RECOVERY,
    RESTORE
  }

  /** Hears of each entry as it commits. */
  public interface Witness {
    void committed(Command command, Reply reply);
  }

  /** What leaders are made with. */
  public record Parts(
      Controller.Settings settings, Planner planner, Executor readers, Meter meter) {}

  /** Without a command, it is a restore. */
  private record LogEntry(long term, Command command, Reply reply) {}

  private record Proposal(Command command, long nanos, Consumer<Reply> done) {}

  public final World world;
  public final Network network;
  final Parts parts;
  final List<Member> members = new ArrayList<>();
  private Replica committed;
  private final List<LogEntry> log = new ArrayList<>();
  private final Queue<Proposal> inFlight = new ArrayDeque<>();
  private final List<Witness> witnesses = new ArrayList<>();
  private Member leading;
  private long term;
  private long clockErrorMillis;
  private long lastIndex;
  private long recovery;
  private long proposedAt;
  private BiConsumer<String, AppliedIndex> witnessing;
  private double slowCommits;

  /** Five members, each of which must come to the same replies from the same log. */
  public MetaService(World world, Network network, Parts parts) {
    this.world = world;
    this.network = network;
    this.parts = parts;
    committed = Replica.inMemory(_ -> {});
    for (int i = 1; i <= 5; i++) {
      members.add(new Member(new Node(world, "m" + i), Replica::inMemory));
    }
    elect();
  }

  /** One member, whose state is too large to keep twice. It must never be deposed. */
  public MetaService(
      World world, Network network, Parts parts, Function<Consumer<JobRecord>, Replica> replicas) {
    this.world = world;
    this.network = network;
    this.parts = parts;
    members.add(new Member(new Node(world, "m1"), replicas));
    committed = members.getFirst().replica;
    elect();
  }

  /** All that has been committed. */
  public View view() {
    return committed.view();
  }

  public Topology topology() {
    return committed.state().topology();
  }

  public long term() {
    return term;
  }

  public List<String> memberNames() {
    return members.stream().map(member -> member.node.name).toList();
  }

  /** Null during an election. */
  public Leader leader() {
    return leading == null ? null : leading.leader;
  }

  public void addWitness(Witness witness) {
    witnesses.add(witness);
  }

  /** Whether a step that the leader has decided on may yet be logged. */
  public boolean hasStepsInFlight() {
    return inFlight.stream().anyMatch(each -> each.command.getUpkeep().getStepsCount() > 0);
  }

  /** From now on, workers at once learn the index of each save that they witness. */
  public void witnessBy(BiConsumer<String, AppliedIndex> workerAndIndex) {
    witnessing = workerAndIndex;
  }

  void tellWitnesses(Supplier<List<String>> workers, AppliedIndex index) {
    if (witnessing != null) {
      workers.get().forEach(worker -> witnessing.accept(worker, index));
    }
  }

  long recovery() {
    return recovery;
  }

  public int logLength() {
    return log.size();
  }

  /** All members stop, and start again with only the first entries. There must be a leader. */
  public void loseAllBut(int entries, Loss loss) {
    leading = null;
    inFlight.clear();
    log.subList(entries, log.size()).clear();
    Command last = log.getLast().command;
    term = log.getLast().term;
    recovery = last == null ? 0 : last.getRecovery();
    if (loss == Loss.RECOVERY) {
      recovery = world.random.nextLong() | 1;
      term += 1_000_000;
    } else if (loss == Loss.RESTORE) {
      recovery = 0;
      term = 1;
      log.add(new LogEntry(term, null, null));
    }
    lastIndex = log.size();
    for (Member member : members) {
      member.node.kill();
      member.follow();
    }
    members.replaceAll(old -> new Member(new Node(world, old.node.name), Replica::inMemory));
    Member replayed = new Member(new Node(world, "log"), Replica::inMemory);
    catchUp(replayed, log.size());
    committed = replayed.replica;
    world.after(world.between(100 * MILLI, 6 * SECOND), this::elect);
  }

  public void setSlowCommits(double chance) {
    slowCommits = chance;
  }

  public void jumpWallClock(long millis) {
    clockErrorMillis = millis;
  }

  void propose(Leader from, Command.Builder command, Consumer<Reply> done) {
    if (!from.equals(leader())) {
      world.reach(
          command.hasEndJob() || command.hasRecordResults()
              ? RarePath.DEPOSED_SCHEDULER_TRIED_TO_COMMIT
              : RarePath.DEPOSED_LEADER_PROPOSED);
      world.after(world.between(MILLI, 2 * SECOND), () -> done.accept(unknownOutcome()));
      return;
    }
    command.setTimeMillis(START_MILLIS + world.now() / MILLI + clockErrorMillis);
    command.setFormat(Versions.format()).setRecovery(recovery);
    inFlight.add(new Proposal(command.build(), world.now(), done));
    long proposedIn = term;
    world.after(
        world.chance(slowCommits) ? world.between(20 * MILLI, 4 * SECOND) : 2 * MILLI,
        () -> {
          if (term == proposedIn && !inFlight.isEmpty()) {
            commitFirst();
          }
        });
  }

  private void commitFirst() {
    Proposal proposal = inFlight.remove();
    Reply reply = commit(proposal);
    Member member = leading;
    int upTo = log.size();
    member.node.run(
        () -> {
          catchUp(member, upTo);
          proposal.done.accept(world.chance(slowCommits / 4) ? unknownOutcome() : reply);
        });
  }

  private Reply commit(Proposal proposal) {
    proposedAt = proposal.nanos;
    return commit(proposal.command);
  }

  /** When the leader decided on the entry that is being committed. */
  public long proposedAt() {
    return proposedAt;
  }

  /** Commits at once, as if the leader had logged it. */
  public Reply commit(Command command) {
    byte[] bytes = command.toByteArray();
    byte[] answer =
        parts.meter.time(Meter.Work.APPLY, () -> committed.apply(term, ++lastIndex, bytes));
    Reply reply = Values.parse(Reply.parser(), answer);
    if (members.size() > 1) {
      log.add(new LogEntry(term, command, reply));
      world.record(bytes);
    }
    world.note(() -> "entry " + lastIndex + " " + command.toBuilder().clearId() + " -> " + reply);
    witnesses.forEach(witness -> witness.committed(command, reply));
    return reply;
  }

  private void catchUp(Member member, int upTo) {
    while (member.applied < upTo) {
      LogEntry entry = log.get(member.applied++);
      if (entry.command == null) {
        ((Replica.InMemory) member.replica).freeze(member.applied);
        continue;
      }
      byte[] reply = member.replica.apply(entry.term, member.applied, entry.command.toByteArray());
      require(
          Arrays.equals(reply, entry.reply.toByteArray()), "Members apply alike", member.applied);
    }
  }

  /** The old leader learns of it after {@code ignorantNanos}, unless it has crashed. */
  public void depose(Fate fate, long ignorantNanos) {
    if (leading == null) {
      return;
    }
    Member old = leading;
    leading = null;
    settleInFlight();
    if (fate == Fate.CRASHED) {
      old.node.kill();
      old.follow();
      old.node = new Node(world, old.node.name);
      old.replica.state().reload(old.replica.view());
    } else {
      if (fate == Fate.PAUSED) {
        old.node.pause();
      }
      world.after(ignorantNanos, old.node::resume);
      world.after(ignorantNanos + world.between(MILLI, 2 * SECOND), old::follow);
    }
    world.after(world.between(100 * MILLI, 6 * SECOND), this::elect);
  }

  private void settleInFlight() {
    for (int surviving = world.random.nextInt(inFlight.size() + 1); !inFlight.isEmpty(); ) {
      Proposal proposal = inFlight.remove();
      if (surviving-- > 0) {
        commit(proposal);
        world.reach(RarePath.COMMAND_COMMITTED_WITHOUT_REPLY);
      } else {
        world.reach(RarePath.COMMAND_LOST_WITH_LEADER);
      }
      world.after(world.between(MILLI, 2 * SECOND), () -> proposal.done.accept(unknownOutcome()));
    }
  }

  private void elect() {
    List<Member> followers = members.stream().filter(member -> member.leader == null).toList();
    if (followers.isEmpty()) {
      world.after(SECOND, this::elect);
      return;
    }
    term++;
    leading = world.pick(followers);
    world.note(() -> leading.node.name + " leads in term " + term);
    catchUp(leading, log.size());
    leading.leader = new Leader(this, leading.node, leading.replica, term);
  }

  static Reply unknownOutcome() {
    return Reply.newBuilder()
        .setFailure(Failure.newBuilder().setCode(ErrorCode.OUTCOME_UNKNOWN))
        .build();
  }
}
