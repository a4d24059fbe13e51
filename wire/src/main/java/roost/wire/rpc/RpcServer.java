package roost.wire.rpc;

import com.google.protobuf.Message;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;

/** Serves RPC methods to peers that know the secret, on a virtual thread for each connection. */
public final class RpcServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RpcServer.class);
  private static final int MOST_CONNECTIONS = 12_000;
  private static final int BACKLOG = 4096;
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  /** Answers one request. What it throws reaches the caller. */
  public interface Handler<Q, R> {
    R handle(Q request) throws IOException, InterruptedException;
  }

  /** Holds a conversation, and returns only after the last message either way. */
  public interface StreamHandler<Q> {
    void handle(Q request, Exchange exchange) throws IOException, InterruptedException;
  }

  private interface Service {
    void serve(Exchange exchange) throws IOException, InterruptedException;
  }

  private record Route(Service service, boolean stream) {}

  private final Handshake handshake;
  private final ServerSocketChannel listener;
  private final String address;
  private final Map<Integer, Route> routes = new ConcurrentHashMap<>();
  private final Set<Link> links = ConcurrentHashMap.newKeySet();
  private final Semaphore room = new Semaphore(MOST_CONNECTIONS);

  /** Binds {@code host:port}, where port 0 is any free one. Callers wait until {@link #start}. */
  public RpcServer(String bindAddress, String secret) throws IOException {
    InetSocketAddress local = Addresses.resolve(bindAddress);
    handshake = new Handshake(secret);
    listener = ServerSocketChannel.open();
    try {
      listener.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(local, BACKLOG);
    } catch (IOException e) {
      listener.close();
      throw new IOException("Cannot listen on " + bindAddress + ": " + e.getMessage(), e);
    }
    address = local.getHostString() + ":" + listener.socket().getLocalPort();
  }

  public String address() {
    return address;
  }

  public <Q extends Message, R extends Message> void handle(
      Method<Q, R> method, Handler<Q, R> handler) {
    Service service = call -> call.send(handler.handle(call.parse(method.request().get())));
    add(method, new Route(service, false));
  }

  public <Q extends Message> void stream(Method<Q, ?> method, StreamHandler<Q> handler) {
    Service service = call -> handler.handle(call.parse(method.request().get()), call);
    add(method, new Route(service, true));
  }

  private void add(Method<?, ?> method, Route route) {
    if (routes.putIfAbsent(method.id(), route) != null) {
      throw new IllegalStateException("Method " + method.id() + " has two handlers");
    }
  }

  public void start() {
    Thread.ofPlatform().daemon().name("rpc-accept").start(this::accept);
  }

  private void accept() {
    while (listener.isOpen()) {
      room.acquireUninterruptibly();
      try {
        SocketChannel socket = listener.accept();
        Thread.startVirtualThread(() -> converse(socket));
      } catch (IOException e) {
        room.release();
        if (listener.isOpen()) {
          LOG.warn("Cannot accept a connection on {}: {}", address, e.toString());
          LockSupport.parkNanos(100_000_000);
        }
      }
    }
  }

  private void converse(SocketChannel socket) {
    Link link = new Link(socket, "" + socket.socket().getRemoteSocketAddress(), STALL_TIMEOUT);
    links.add(link);
    try (link) {
      socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
      handshake.asServer(link);
      boolean usable = listener.isOpen();
      while (usable) {
        usable = serveOne(link);
      }
    } catch (IOException e) {
      LOG.debug("Connection ended: {}", e.getMessage());
    } finally {
      links.remove(link);
      room.release();
    }
  }

  /** Returns whether the connection can take another request. */
  private boolean serveOne(Link link) throws RoostException {
    Exchange exchange = new Exchange(link, _ -> {});
    // Longer than the client's, so that a request never meets a closing connection.
    link.timeout(Rpc.IDLE_LIFETIME.multipliedBy(2));
    int method = exchange.readMessage();
    link.timeout(STALL_TIMEOUT);
    Route route = routes.get(method);
    try {
      if (route == null) {
        throw new RoostException(ErrorCode.INVALID, address + " does not serve method " + method);
      }
      route.service().serve(exchange);
      return true;
    } catch (RoostException e) {
      exchange.sendFailure(e.failure());
    } catch (IOException | InterruptedException | RuntimeException e) {
      LOG.warn("Method {} failed", method, e);
      exchange.sendFailure(Failure.newBuilder().setMessage(address + ": " + e).build());
    }
    return route != null && !route.stream();
  }

  @Override
  public void close() throws IOException {
    listener.close();
    links.forEach(Link::close);
  }
}
