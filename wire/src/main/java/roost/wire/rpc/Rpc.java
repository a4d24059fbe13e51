package roost.wire.rpc;

import com.google.protobuf.Message;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import roost.wire.RoostException;
import roost.wire.access.Credential;
import roost.wire.access.Security;
import roost.wire.access.Tls;
import roost.wire.proto.Detour;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Joined;

/**
 * The calling side of RPC, which keeps a connection to each peer. Any number of threads may call at
 * once, and wait in {@link Lane}s.
 *
 * <p>Slow is not dead: a timeout is how long a peer may show no sign of life, on any connection or
 * to pings. See {@link Exchange#timeout(Duration)}. A failure is UNREACHABLE if the request was
 * never sent, and CONNECTION_LOST after that.
 */
public final class Rpc implements AutoCloseable {
  /** A node that shows no life for this long is dead, frozen or cut off. */
  public static final Duration SILENCE = Duration.ofSeconds(3);

  /** A node that is out of reach must show life on a new connection, and soon. */
  private static final Duration SECOND_CHANCE = Duration.ofSeconds(1);

  private static final Duration LONG_SILENCE = Duration.ofSeconds(30);
  private static final Duration PARENTS_GREETING = Duration.ofMinutes(2);
  private static final Duration ENDLESS = Duration.ofDays(365);

  /** Enough to tell who is cut off, and few enough that reports don't grow with workers squared. */
  private static final int MOST_LISTED = 64;

  private final Credential credential;
  private final Tls tls;
  private final IdleLinks idle;
  private final Map<String, Peer> peers = new ConcurrentHashMap<>();

  /** Calls with a credential in its text form, by TLS wherever traffic leaves this machine. */
  public Rpc(String secret) {
    this(Credential.parse(secret), Tls.ON);
  }

  public Rpc(Security node) {
    this(node.credential(), node.tls());
  }

  public Rpc(Credential credential, Tls tls) {
    this.credential = credential;
    this.tls = tls;
    idle = new IdleLinks(credential.role());
  }

  /** Another caller of the same credential, whose stalls and losses don't touch this one. */
  public Rpc withOwnConnections() {
    return new Rpc(credential, tls);
  }

  public Credential credential() {
    return credential;
  }

  public <Q extends Message, R extends Message> R call(
      String address, Method<Q, R> method, Q request, Duration timeout) throws RoostException {
    try (Exchange exchange = open(address, method, request, timeout)) {
      return reply(exchange, method);
    }
  }

  /** For work whose time has no bound. Waits for as long as the peer shows life. */
  public <Q extends Message, R extends Message> R callWhileAlive(
      String address, Method<Q, R> method, Q request) throws RoostException {
    try (Exchange exchange = open(address, method, request, SILENCE)) {
      exchange.timeout(LONG_SILENCE, ENDLESS);
      return reply(exchange, method);
    }
  }

  private static <R extends Message> R reply(Exchange exchange, Method<?, R> method)
      throws RoostException {
    try {
      R reply = exchange.receive(method.reply().get());
      exchange.finish();
      return reply;
    } catch (RoostException e) {
      // A node that has no place for the connection hangs up after saying so.
      if (exchange.peerFailed() && e.code() != ErrorCode.UNREACHABLE) {
        exchange.finish();
      }
      throw e;
    }
  }

  /** Starts a stream. Call {@link Exchange#finish} after its last message, and always close it. */
  public <Q extends Message> Exchange open(
      String address, Method<Q, ?> method, Q request, Duration timeout) throws RoostException {
    Duration greeting = Collections.min(List.of(timeout, SILENCE));
    Peer peer = peer(address);
    Lane lane = peer.lane(method);
    Turns.Turn turn;
    Link link;
    try {
      turn = lane.awaitTurn(greeting);
    } catch (IOException e) {
      throw notConnected(e);
    }
    try {
      link = link(peer, lane, greeting);
    } catch (RoostException e) {
      turn.close();
      throw e;
    }
    Exchange.Ending ending =
        finished -> {
          if (finished) {
            turn.succeeded();
            if (!lane.handOver(link)) {
              idle.add(link);
            }
          }
          turn.close();
        };
    return start(link, ending, method, request, timeout);
  }

  /**
   * Starts a stream to a process that this one can't outlive. No path lies between them, so none is
   * judged: a server that is too busy for a {@link Trial} is waited for.
   */
  public <Q extends Message> Exchange openToParent(String address, Method<Q, ?> method, Q request)
      throws RoostException {
    String name = address + ", this process's parent";
    Link link = idle.wake(name);
    if (link == null) {
      try {
        link = greeted(Link.connect(address, PARENTS_GREETING));
      } catch (IOException e) {
        throw notConnected(e);
      }
      link.rename(name);
    }
    return start(link, keptIfFinished(link), method, request, ENDLESS);
  }

  /**
   * Returns once the server has greeted, or at once if a connection to it is idle. It costs neither
   * end a handshake.
   */
  public void knock(String address, Duration timeout) throws IOException {
    Peer peer = peer(address);
    Link known = peer.isOutOfReach() ? null : idle.wake(address);
    if (known != null) {
      idle.add(known);
    } else {
      try (Link link = Link.connect(peer, timeout)) {
        var unused = Greeting.read(link);
      }
    }
  }

  /**
   * For a caller that has heard nothing from a node for {@code quiet}: how long it has shown no
   * life at all. Ask several times a second, since asking is what pings it. Never blocks.
   */
  public Duration silence(String address, Duration quiet) {
    return Duration.ofNanos(peer(address).silenceNanos(quiet.toNanos(), Peer.PING_AFTER_NANOS));
  }

  /**
   * Addresses to which work does not get through: all, or a sample that differs from caller to
   * caller. Asking tries them all again in the background. Never blocks.
   */
  public List<String> outOfReach() {
    return peers.values().stream()
        .filter(Peer::isOutOfReach)
        .sorted(Comparator.comparingInt(System::identityHashCode))
        .limit(MOST_LISTED)
        .map(Peer::address)
        .toList();
  }

  /** Whether a call would probably need no handshake. Never blocks. */
  public boolean hasIdleConnection(String address) {
    return idle.has(address);
  }

  /** Whether that is why an address is {@link #outOfReach}. */
  public boolean hasSmallPacketsOnly(String address) {
    return peer(address).hasSmallPacketsOnly();
  }

  /** Why an address is {@link #outOfReach}, in words. */
  public String obstacle(String address) {
    return peer(address).obstacle();
  }

  /** Finds out in the background whether an address belongs in {@link #outOfReach}. */
  public void check(String address) {
    peer(address).trySoon();
  }

  /** If a node is out of reach, calls go through {@code via} until it is back or that fails. */
  public void offerDetour(String address, String via) {
    Peer peer = peer(address);
    if (peer.isOutOfReach()) {
      peer.detour(peer(via));
    }
  }

  private Peer peer(String address) {
    return peers.computeIfAbsent(address, unused -> new Peer(address, credential));
  }

  private Exchange.Ending keptIfFinished(Link link) {
    return finished -> {
      if (finished) {
        idle.add(link);
      }
    };
  }

  private static <Q extends Message> Exchange start(
      Link link, Exchange.Ending ending, Method<Q, ?> method, Q request, Duration timeout)
      throws RoostException {
    Exchange exchange = new Exchange(link, ending, Allowance.UNLIMITED);
    exchange.timeout(timeout);
    try {
      exchange.sendRequest(method.id(), request);
    } catch (RoostException e) {
      exchange.close();
      throw e;
    }
    return exchange;
  }

  private Link link(Peer peer, Lane lane, Duration timeout) throws RoostException {
    Peer via = peer.detour();
    try {
      return via == null ? direct(peer, lane, timeout) : joined(peer, via, timeout);
    } catch (IOException e) {
      if (via != null) {
        peer.detour(null);
      }
      throw notConnected(e);
    }
  }

  private static RoostException notConnected(IOException cause) {
    return cause instanceof RoostException refusal && refusal.code() == ErrorCode.DENIED
        ? refusal.asRefusedConnection()
        : new RoostException(ErrorCode.UNREACHABLE, "Cannot reach " + cause.getMessage(), cause);
  }

  private Link direct(Peer peer, Lane lane, Duration timeout) throws IOException {
    boolean lost = peer.isOutOfReach() && peer.isLost();
    Link link = lost ? null : idle.wake(peer.address());
    if (link != null) {
      return link;
    }
    Duration silence = lost ? Collections.min(List.of(timeout, SECOND_CHANCE)) : timeout;
    return lane.awaitLink(silence, () -> greeted(Link.connect(peer, silence)));
  }

  private Link greeted(Link link) throws IOException {
    try {
      Handshake.asClient(link, credential, tls);
      return link;
    } catch (IOException e) {
      link.close();
      throw e;
    }
  }

  private Link joined(Peer peer, Peer via, Duration timeout) throws IOException {
    String name = peer.address() + " by way of " + via.address();
    Link link = idle.wake(name);
    if (link != null) {
      return link;
    }
    link = direct(via, via.lane(Detours.JOIN), timeout);
    link.rename(name);
    try {
      Detour request = Detour.newBuilder().setTo(peer.address()).build();
      Joined joined =
          start(link, unused -> {}, Detours.JOIN, request, timeout).receive(Joined.parser());
      link.agreeOnProtocol(0, joined.getProtocol());
      return link;
    } catch (IOException e) {
      link.close();
      throw e;
    }
  }

  public boolean isClosed() {
    return idle.isClosed();
  }

  @Override
  public void close() {
    idle.close();
  }
}
