package roost.wire.rpc;

import java.time.Duration;
import roost.wire.RoostException;
import roost.wire.Threads;
import roost.wire.access.Caller;
import roost.wire.access.Role;
import roost.wire.proto.Detour;
import roost.wire.proto.Joined;
import roost.wire.proto.OnBehalf;

/**
 * Joins a caller to a node that it can't reach, through a third. The third passes bytes on, and the
 * node checks each request against the caller's own role.
 */
final class Detours {
  static final Method<Detour, Joined> JOIN =
      new Method<>(-2, Role.TASK, Detour::parser, Joined::parser);
  static final Method<OnBehalf, Joined> ON_BEHALF =
      new Method<>(-3, Role.NODE, OnBehalf::parser, Joined::parser);

  /** The two ends time their own calls, and close the connection when it has been idle. */
  private static final Duration NO_LIMIT = Duration.ofDays(365);

  private Detours() {}

  /** The third node's part. Returns when either end has hung up or gone silent. */
  static void relay(Exchange caller, Caller who, Rpc rpc, String to) throws RoostException {
    OnBehalf request =
        OnBehalf.newBuilder()
            .setRole(who.role().name())
            .setIdentity(who.identity())
            .setProtocol(caller.protocol())
            .build();
    try (Exchange target = rpc.open(to, ON_BEHALF, request, Rpc.SILENCE)) {
      caller.send(target.receive(Joined.parser()));
      target.timeout(Rpc.SILENCE, NO_LIMIT);
      caller.timeout(IdleLinks.lifetimeFor(who.role()).multipliedBy(2));
      Threads.start(() -> passOn(target.link(), caller.link()));
      passOn(caller.link(), target.link());
    }
  }

  private static void passOn(Link from, Link to) {
    try (from;
        to) {
      while (true) {
        to.write(from.readAny());
      }
    } catch (RoostException ignored) {
      // Closing both links tells the two ends.
    }
  }
}
