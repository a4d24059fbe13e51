package roost.wire.rpc;

import java.io.EOFException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import roost.wire.RoostException;

/**
 * Sees a server's new connections through their handshakes, each {@link Rank} apart. Thread-safe.
 */
final class Reception {
  /** Without a limit, a crowd of new callers makes the old ones time out, and join the crowd. */
  private static final Turnstile COMPUTING =
      new Turnstile(Math.max(1, Runtime.getRuntime().availableProcessors() / 4));

  private final Map<Rank, Lobby> lobbies =
      Map.of(Rank.NODE, new Lobby(), Rank.ADMIN, new Lobby(), Rank.CLIENT, new Lobby());

  /** All count as clients until they have greeted. */
  void enter(Link link) {
    lobbyOf(Rank.CLIENT).enter(link);
  }

  void greeted(Link link, Rank rank) {
    if (rank != Rank.CLIENT) {
      lobbyOf(Rank.CLIENT).leave(link);
      lobbyOf(rank).enter(link);
    }
  }

  /** Waits until the caller has begun its key exchange and has a desk. Returns where to compute. */
  TlsRecords.Tasks awaitKeyExchange(Link link, Rank rank) throws RoostException {
    link.awaitBytes();
    lobbyOf(rank).awaitDesk(link);
    AtomicBoolean begun = new AtomicBoolean();
    return step -> {
      boolean isFirst = !begun.getAndSet(true);
      COMPUTING.pass(rank, () -> runUnlessGone(step, link, isFirst));
      if (!link.isOpen()) {
        throw new EOFException("gone before its turn");
      }
    };
  }

  /** A caller waits for the first step's answer, unless it has given up in line. */
  private static void runUnlessGone(Runnable step, Link link, boolean isFirst) {
    if (isFirst && !link.isQuiet()) {
      link.close();
    } else {
      step.run();
    }
  }

  void leave(Link link) {
    lobbies.values().forEach(lobby -> lobby.leave(link));
  }

  private Lobby lobbyOf(Rank rank) {
    return Objects.requireNonNull(lobbies.get(rank));
  }
}
