package roost.simulation.admission;

import static roost.simulation.world.World.MILLI;
import static roost.simulation.world.World.SECOND;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import roost.simulation.world.RarePath;
import roost.simulation.world.World;
import roost.wire.proto.LogPosition;

/** One term as leader. An acknowledgement that has counted is never taken back. */
final class Reign {
  private static final long HEARTBEAT = 150 * MILLI;
  private static final long LONGEST_SILENCE = 4 * SECOND;

  private static final class Follower {
    int next;
    int matched;
    long heardAt;
  }

  private final Peer leader;
  private final World world;
  private final Folder folder;
  private final long term;
  private final Map<String, Follower> followers = new TreeMap<>();
  private final NavigableMap<Integer, Runnable> waiting = new TreeMap<>();

  Reign(Peer leader) {
    this.leader = leader;
    world = leader.node.world;
    folder = leader.folder;
    term = folder.term;
    for (String member : leader.others()) {
      Follower follower = new Follower();
      follower.next = folder.log.size();
      follower.heardAt = world.now();
      followers.put(member, follower);
    }
    log(_ -> {});
    leader.node.after(world.between(MILLI, SECOND), this::beat);
  }

  /** Tells the entry's place once it has committed. */
  void log(Consumer<LogPosition> done) {
    folder.log.add(new Folder.Logged(term, world.random.nextLong()));
    LogPosition position = folder.last();
    waiting.put(folder.log.size(), () -> done.accept(position));
  }

  private void beat() {
    if (!equals(leader.reign)) {
      return;
    }
    if (ofQuorum(follower -> follower.heardAt) < world.now() - LONGEST_SILENCE) {
      leader.reign = null;
      return;
    }
    if (leader.standing.voter() && world.chance(0.3)) {
      log(_ -> {});
    }
    followers.forEach(this::replicate);
    leader.node.after(HEARTBEAT, this::beat);
  }

  private void replicate(String member, Follower follower) {
    int after = follower.next;
    int until = Math.min(folder.log.size(), after + (int) world.between(1, 200));
    List<Folder.Logged> entries = List.copyOf(folder.log.subList(after, until));
    var append =
        new Peer.Append(
            leader.node.name, term, after, folder.termAt(after), entries, leader.committed);
    leader.<Peer.Answer>call(
        member,
        Peer.TIMEOUT,
        (other, reply) -> reply.accept(other.append(append)),
        answer -> {
          leader.observe(answer == null ? 0 : answer.term());
          if (answer != null && equals(leader.reign)) {
            follower.next = answer.accepted() ? until : after / 2;
            count(member, follower, answer, until);
          }
        });
  }

  private void count(String member, Follower follower, Peer.Answer answer, int length) {
    if (!leader.standing.counts(term, member, answer.standing())) {
      world.reach(RarePath.ACKNOWLEDGEMENT_IGNORED);
      return;
    }
    follower.heardAt = world.now();
    if (answer.accepted() && length > follower.matched) {
      follower.matched = length;
      if (leader.group.hasDied(member, answer)) {
        world.reach(RarePath.ACKNOWLEDGEMENT_OF_DEAD_INCARNATION_COUNTED);
      }
    }
    int replicated = (int) ofQuorum(each -> each.matched);
    if (folder.termAt(replicated) == term) {
      leader.commit(replicated);
      while (!waiting.isEmpty() && waiting.firstKey() <= replicated) {
        waiting.pollFirstEntry().getValue().run();
      }
    }
  }

  /** The highest value that a quorum has reached, with the leader as one of it. */
  private long ofQuorum(ToLongFunction<Follower> value) {
    long[] rising = followers.values().stream().mapToLong(value).sorted().toArray();
    return rising[rising.length - (Peer.QUORUM - 1)];
  }
}
