package roost.wire.rpc;

import com.google.protobuf.Message;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;
import roost.wire.RoostException;
import roost.wire.access.Credential;
import roost.wire.access.Security;
import roost.wire.access.Tls;
import roost.wire.proto.ErrorCode;

/**
 * The calling side of RPC, with a bounded pool of idle connections. Thread-safe.
 *
 * <p>A timeout bounds each stall, not a whole exchange. A failure is UNREACHABLE if the request was
 * never sent, and CONNECTION_LOST after that.
 */
public final class Rpc implements AutoCloseable {
  static final Duration IDLE_LIFETIME = Duration.ofSeconds(60);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final int MOST_IDLE = 192;

  private final Credential credential;
  private final Tls tls;
  private final Deque<Link> idle = new ArrayDeque<>();
  private boolean closed;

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
  }

  /** Whom its calls are made as. */
  public String identity() {
    return credential.identity();
  }

  public <Q extends Message, R extends Message> R call(
      String address, Method<Q, R> method, Q request, Duration timeout) throws RoostException {
    try (Exchange exchange = open(address, method, request, timeout)) {
      try {
        R reply = exchange.receive(method.reply().get());
        exchange.finish();
        return reply;
      } catch (RoostException e) {
        if (exchange.peerFailed()) {
          exchange.finish();
        }
        throw e;
      }
    }
  }

  /** Starts a stream. Call {@link Exchange#finish} after its last message, and always close it. */
  public <Q extends Message> Exchange open(
      String address, Method<Q, ?> method, Q request, Duration timeout) throws RoostException {
    Duration greeting = timeout.compareTo(CONNECT_TIMEOUT) < 0 ? timeout : CONNECT_TIMEOUT;
    return start(link(address, greeting), method, request, timeout);
  }

  /** Like {@link #open}, but the handshake gets the whole timeout, however long that is. */
  public <Q extends Message> Exchange openPatiently(
      String address, Method<Q, ?> method, Q request, Duration timeout) throws RoostException {
    return start(link(address, timeout), method, request, timeout);
  }

  private <Q extends Message> Exchange start(
      Link link, Method<Q, ?> method, Q request, Duration timeout) throws RoostException {
    Exchange exchange = new Exchange(link, this::release, Allowance.UNLIMITED);
    exchange.timeout(timeout);
    try {
      exchange.sendRequest(method.id(), request);
    } catch (RoostException e) {
      exchange.close();
      throw e;
    }
    return exchange;
  }

  /**
   * Returns once the server has greeted, or at once if a connection to it is idle. It costs neither
   * end a handshake.
   */
  public void knock(String address, Duration timeout) throws IOException {
    Link known = wakeIdle(address);
    if (known != null) {
      release(known);
      return;
    }
    try (Link link = Link.connect(address, timeout)) {
      var _ = Greeting.read(link);
    }
  }

  private Link link(String address, Duration timeout) throws RoostException {
    Link link = wakeIdle(address);
    if (link != null) {
      return link;
    }
    try {
      link = Link.connect(address, timeout);
      Handshake.asClient(link, credential, tls);
      return link;
    } catch (IOException e) {
      if (link != null) {
        link.close();
      }
      throw e instanceof RoostException refusal && refusal.code() == ErrorCode.DENIED
          ? refusal
          : new RoostException(ErrorCode.UNREACHABLE, "Cannot reach " + e.getMessage(), e);
    }
  }

  private @Nullable Link wakeIdle(String address) {
    for (Link link = takeIdle(address); link != null; link = takeIdle(address)) {
      if (link.wake()) {
        return link;
      }
      link.close();
    }
    return null;
  }

  private synchronized @Nullable Link takeIdle(String address) {
    for (Iterator<Link> links = idle.iterator(); links.hasNext(); ) {
      Link link = links.next();
      if (link.peer().equals(address)) {
        links.remove();
        return link;
      }
    }
    return null;
  }

  private synchronized void release(Link link) {
    link.rest(IDLE_LIFETIME);
    idle.addFirst(link);
    if (closed || idle.size() > MOST_IDLE) {
      idle.removeLast().close();
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    idle.forEach(Link::close);
    idle.clear();
  }
}
