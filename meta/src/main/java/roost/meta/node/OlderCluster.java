package roost.meta.node;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import roost.consensus.UnknownFormatException;
import roost.wire.RoostException;
import roost.wire.Versions;
import roost.wire.members.Census;
import roost.wire.methods.UpgradeMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.MemberStatus;
import roost.wire.rpc.Rpc;

/**
 * Finds out whether older nodes still run this cluster in a format that this build only replays.
 * This node must then stay out: as leader it would raise the format, and end the way back unasked.
 *
 * @param others the other members' addresses, by name
 */
record OlderCluster(Map<String, String> others, Rpc rpc) {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration ELECTION_PATIENCE = Duration.ofSeconds(20);
  private static final Duration LOOK_AGAIN = Duration.ofMillis(200);

  /** The node's own folder may be behind, so the leader is asked. One that is due is waited for. */
  Optional<UnknownFormatException> objectionToJoining() {
    long start = System.nanoTime();
    while (true) {
      Census census = Census.take(others, rpc);
      if (olderIn(census).isEmpty()) {
        return Optional.empty();
      }
      Optional<Integer> active = activeFormat(census);
      if (active.isPresent()) {
        return active
            .filter(format -> format < Versions.OLDEST_ACTIVE_FORMAT)
            .map(format -> refusal(format, olderIn(census)));
      }
      if (!canElect(census) || System.nanoTime() - start > ELECTION_PATIENCE.toNanos()) {
        return Optional.empty();
      }
      LockSupport.parkNanos(LOOK_AGAIN.toNanos());
    }
  }

  /** For a node that is about to lead, and so knows the cluster's format. */
  Optional<UnknownFormatException> objectionToRaising(int format) {
    List<String> older = olderIn(Census.take(others, rpc));
    return older.isEmpty() ? Optional.empty() : Optional.of(refusal(format, older));
  }

  /** The members whose builds can run an older format than this one can. */
  private static List<String> olderIn(Census census) {
    return census.members().values().stream()
        .filter(member -> member.getSoftware().getFormat() <= Versions.OLDEST_ACTIVE_FORMAT)
        .map(MemberStatus::getName)
        .toList();
  }

  private boolean canElect(Census census) {
    long voters = census.members().values().stream().filter(MemberStatus::getVoter).count();
    return 2 * voters > others.size() + 1;
  }

  private Optional<Integer> activeFormat(Census census) {
    return census.members().values().stream()
        .filter(MemberStatus::getLeader)
        .flatMap(leader -> Optional.ofNullable(census.addresses().get(leader.getName())).stream())
        .flatMap(address -> activeFormatAt(address).stream())
        .findAny();
  }

  private Optional<Integer> activeFormatAt(String leader) {
    try {
      return Optional.of(
          rpc.call(leader, UpgradeMethods.STATE, Empty.getDefaultInstance(), TIMEOUT)
              .getActiveFormat());
    } catch (RoostException deposed) {
      return Optional.empty();
    }
  }

  private static UnknownFormatException refusal(int format, List<String> older) {
    return new UnknownFormatException(
        "The cluster still uses format %d, with an older Roost on %s, and this Roost joins only a cluster of format %d or later"
            .formatted(format, String.join(", ", older), Versions.OLDEST_ACTIVE_FORMAT),
        "Start this node with the Roost that it had, run `roost upgrade finish` once every node reads format %d, and upgrade then. Or stop all nodes, and start them all with this Roost"
            .formatted(Versions.OLDEST_ACTIVE_FORMAT));
  }
}
