package roost.wire;

import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import roost.wire.methods.MemberMethods;
import roost.wire.proto.Empty;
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

  /** Until the Rpc is closed. The member in use is asked first, since it has a connection. */
  void keepFresh(Supplier<String> inUse) {
    Threads.start(
        () -> {
          try {
            for (Thread.sleep(REFRESH.toMillis());
                !rpc.isClosed();
                Thread.sleep(REFRESH.toMillis())) {
              refresh(inUse.get());
            }
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
          }
        });
  }

  private void refresh(String first) {
    for (String address : Stream.concat(Stream.of(first), addresses.stream()).distinct().toList()) {
      try {
        learn(rpc.call(address, MemberMethods.MOVED, Empty.getDefaultInstance(), Rpc.SILENCE));
        return;
      } catch (RoostException away) {
        // The next one may know.
      }
    }
  }

  private void learn(MovedMembers moved) {
    Stream<String> unmoved =
        configured.stream().filter(address -> !moved.getRetiredList().contains(address));
    addresses = Stream.concat(unmoved, moved.getPresentList().stream()).distinct().toList();
  }
}
