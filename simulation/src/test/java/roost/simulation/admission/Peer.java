package roost.simulation.admission;

import static roost.simulation.world.World.MILLI;
import static roost.simulation.world.World.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import roost.consensus.admission.Admission;
import roost.consensus.admission.Standing;
import roost.simulation.world.Node;
import roost.simulation.world.RarePath;
import roost.simulation.world.World;
import roost.wire.proto.LogPosition;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.RaftAnswer;

/**
 * One incarnation of a member: textbook Raft, with the production {@link Standing} and {@link
 * Admission} where the product has them. It has no pre-votes or leases, and waits long for answers,
 * so it allows more orders of events than the product does.
 */
final class Peer {
  static final int QUORUM = 3;
  static final long TIMEOUT = 10 * SECOND;
  private static final long LEADER_KNOWN_NANOS = 1500 * MILLI;

  /** {@code accepted} is for a vote or for entries. */
  record Answer(RaftAnswer standing, long term, boolean accepted) {}

  record Append(
      String leader,
      long term,
      int after,
      long afterTerm,
      List<Folder.Logged> entries,
      int committed) {}

  final AdmissionRun group;
  final Node node;
  final Folder folder;
  final Standing standing;
  int committed;
  Reign reign;
  private final World world;
  private String leader = "";
  private long heardAt;
  private LogPosition admission;

  Peer(AdmissionRun group, String name, Folder folder) {
    this.group = group;
    this.folder = folder;
    world = group.world;
    node = new Node(world, name);
    standing = new Standing(name, world.random.nextLong());
    node.after(world.between(MILLI, 100 * MILLI), this::tend);
    awaitElectionTimeout();
  }

  <R> void call(
      String member, long timeout, BiConsumer<Peer, Consumer<R>> serve, Consumer<R> done) {
    Peer other = group.peer(member);
    group.network.call(node, other.node, timeout, reply -> serve.accept(other, reply), done);
  }

  List<String> others() {
    return AdmissionRun.NAMES.stream().filter(name -> !name.equals(node.name)).toList();
  }

  private String knownLeader() {
    return reign != null ? node.name : world.now() - heardAt < LEADER_KNOWN_NANOS ? leader : "";
  }

  private MemberStatus status() {
    return MemberStatus.newBuilder()
        .setName(node.name)
        .setIncarnation(standing.incarnation())
        .setVoter(standing.voter())
        .setFollows(knownLeader())
        .setLastEntry(folder.last())
        .build();
  }

  private void tend() {
    if (!knownLeader().isEmpty()) {
      take(new Admission.Follow(knownLeader()));
      return;
    }
    List<MemberStatus> answers = new ArrayList<>();
    for (String member : others()) {
      this.<MemberStatus>call(
          member,
          500 * MILLI,
          (other, reply) -> reply.accept(other.status()),
          status -> {
            answers.add(status);
            if (answers.size() == others().size()) {
              answers.removeIf(Objects::isNull);
              answers.add(status());
              take(Admission.decide(AdmissionRun.NAMES, 0, answers, Set.of()));
            }
          });
    }
  }

  private void take(Admission.Step step) {
    standing.standBefore(
        step instanceof Admission.Restart restart && restart.candidate().equals(node.name)
            ? restart.electorate()
            : Map.of());
    if (step instanceof Admission.Follow follow && !standing.voter()) {
      join(follow.leader());
    }
    node.after(world.between(20 * MILLI, 300 * MILLI), this::tend);
  }

  private void join(String leading) {
    if (admission == null) {
      this.<LogPosition>call(
          leading,
          TIMEOUT,
          (other, reply) -> Optional.ofNullable(other.reign).ifPresent(their -> their.log(reply)),
          position -> admission = admission == null ? position : admission);
    } else if (committed > admission.getIndex() && folder.term >= admission.getTerm()) {
      world.note(() -> node.name + " votes from " + admission);
      standing.admit();
    }
  }

  private void awaitElectionTimeout() {
    node.after(
        world.between(100 * MILLI, 3 * SECOND),
        () -> {
          if (knownLeader().isEmpty()
              && (standing.voter() || standing.ballot(folder.term + 1, true) != null)) {
            observe(folder.term + 1);
            folder.votedFor = node.name;
            new Election(this).start();
          }
          awaitElectionTimeout();
        });
  }

  void observe(long term) {
    if (term > folder.term) {
      folder.term = term;
      folder.votedFor = "";
      leader = "";
      reign = null;
    }
  }

  /** Null if this member may not answer. */
  Answer vote(String candidate, long term, LogPosition last, boolean unanimous) {
    if (!standing.mayVote(unanimous, term == folder.term)) {
      return null;
    }
    observe(term);
    boolean granted =
        term == folder.term
            && List.of("", candidate).contains(folder.votedFor)
            && !folder.isAheadOf(last);
    if (granted) {
      folder.votedFor = candidate;
      world.note(() -> node.name + " votes for " + candidate + " in term " + term);
      group.promised(this, unanimous ? 0.05 : 0.5);
    }
    return answer(granted);
  }

  Answer append(Append append) {
    observe(append.term);
    if (append.term < folder.term) {
      return answer(false);
    }
    leader = append.leader;
    heardAt = world.now();
    if (append.after > folder.log.size() || folder.termAt(append.after) != append.afterTerm) {
      return answer(false);
    }
    int length = append.after;
    for (Folder.Logged entry : append.entries) {
      if (length < folder.log.size() && folder.log.get(length).term() != entry.term()) {
        folder.log.subList(length, folder.log.size()).clear();
        world.reach(RarePath.ENTRIES_OVERWRITTEN);
      }
      if (length++ == folder.log.size()) {
        folder.log.add(entry);
        group.promised(this, standing.voter() ? 0.02 : 0.001);
      }
    }
    commit(Math.min(append.committed, length));
    return answer(true);
  }

  void commit(int length) {
    for (; committed < length; committed++) {
      group.committed(this, committed);
    }
  }

  private Answer answer(boolean accepted) {
    RaftAnswer.Builder marks =
        RaftAnswer.newBuilder().setIncarnation(standing.incarnation()).setVoter(standing.voter());
    return new Answer(marks.build(), folder.term, accepted);
  }
}
