package roost.wire;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.MovedMembers;
import roost.wire.rpc.Rpc;

/**
 * The metadata nodes' addresses, kept up to date as nodes are replaced. It asks even while its
 * owner is idle, since afterwards there may be nobody left to ask.
 */
final class MemberList {
  private static final Duration REFRESH = Duration.ofSeconds(5);

  private final Rpc rpc;
  private final List<String> configured;
  private volatile List<String> addresses;

  MemberList(Rpc rpc, List<String> configured) {
    this.rpc = rpc;
    this.configured = List.copyOf(configured);
    addresses = this.configured;
  }

  List<String> addresses() {
    return addresses;
  }

  /** Until the Rpc is closed. */
  void keepFresh(LeaderSearch leader) {
    Threads.start(
        () -> {
          try {
            Thread.sleep(REFRESH.toMillis());
            while (!rpc.isClosed()) {
              Thread.sleep(Math.max(REFRESH.toMillis(), refresh(leader)));
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }

  /** Returns how many milliseconds the member wants until the next time. */
  private long refresh(LeaderSearch leader) {
    for (String address : inOrderOfAsking(leader.current())) {
      try {
        MovedMembers moved =
            rpc.call(address, MemberMethods.MOVED, Empty.getDefaultInstance(), Rpc.SILENCE);
        learn(moved);
        return moved.getAskAgainMillis();
      } catch (RoostException away) {
        // The owner's next call need not wait out the same silence.
        if (isUnanswered(away)) {
          leader.moveOn(address, "", 0);
        }
      }
    }
    return 0;
  }

  private static boolean isUnanswered(RoostException failure) {
    return failure.code() == ErrorCode.CONNECTION_LOST
        || (failure.code() == ErrorCode.UNREACHABLE && !failure.failure().getHeldBack());
  }

  /** One that costs no handshake, or else any, so that idle clients don't all go to the leader. */
  private List<String> inOrderOfAsking(String inUse) {
    List<String> shuffled = new ArrayList<>(addresses);
    Collections.shuffle(shuffled);
    Stream<String> connected =
        Stream.concat(Stream.of(inUse), shuffled.stream()).filter(rpc::hasIdleConnection);
    return Stream.of(connected, shuffled.stream(), Stream.of(inUse))
        .flatMap(some -> some)
        .distinct()
        .toList();
  }

  private void learn(MovedMembers moved) {
    Stream<String> unmoved =
        configured.stream().filter(address -> !moved.getRetiredList().contains(address));
    addresses = Stream.concat(unmoved, moved.getPresentList().stream()).distinct().toList();
  }
}
