package roost.wire.rpc;

import com.google.protobuf.Message;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.wire.RoostException;
import roost.wire.Threads;
import roost.wire.access.Caller;
import roost.wire.access.Role;
import roost.wire.access.Security;
import roost.wire.access.TaskIdentity;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;
import roost.wire.proto.Joined;
import roost.wire.proto.OnBehalf;

/**
 * Serves RPC methods to callers whose role allows them, on a virtual thread for each connection.
 */
public final class RpcServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RpcServer.class);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  /** Answers one request. What it throws reaches the caller. */
  public interface Handler<Q, R> {
    R handle(Q request) throws IOException, InterruptedException;
  }

  /** A {@link Handler} that needs to know who asks. */
  public interface CallerHandler<Q, R> {
    R handle(Q request, Caller caller) throws IOException, InterruptedException;
  }

  /** Holds a conversation, and returns only after the last message either way. */
  public interface StreamHandler<Q> {
    void handle(Q request, Exchange exchange) throws IOException, InterruptedException;
  }

  /** Says whether a task's job runs for that owner. It throws if that can't be known now. */
  public interface JobCheck {
    boolean runs(TaskIdentity task, Role role) throws IOException;
  }

  /** Fits a reply to the rights of its caller, or refuses it. */
  public interface Screen<Q, R> {
    R pass(Q request, R reply, Caller caller) throws IOException;
  }

  /** Hears of a request that was refused for want of a role or a right. */
  public interface DenialListener<Q> {
    void denied(Q request, Caller caller) throws IOException;
  }

  private interface Service {
    void serve(Exchange exchange, Visit visit) throws IOException, InterruptedException;
  }

  private record Route(Method<?, ?> method, Service service, boolean stream) {}

  private final Security security;
  private final Reception reception = new Reception();
  private final Places places;
  private final Allowance allowance = new Allowance();
  private final TaskGate tasks;
  private final Port port;
  private final String address;
  private final Map<Integer, Route> routes = new ConcurrentHashMap<>();
  private final Map<Integer, Screen<?, ?>> screens = new ConcurrentHashMap<>();
  private final Map<Integer, DenialListener<?>> denialListeners = new ConcurrentHashMap<>();
  private final Map<Integer, Function<?, Optional<FairGate>>> gates = new ConcurrentHashMap<>();
  private final Set<Integer> foremost = ConcurrentHashMap.newKeySet();
  private final Set<Integer> vital = ConcurrentHashMap.newKeySet();
  private final Set<Link> links = ConcurrentHashMap.newKeySet();

  /** A server for this machine only. */
  public RpcServer(String bindAddress, String secret) throws IOException {
    this(bindAddress, Security.of(secret));
  }

  /** Binds {@code host:port}, where port 0 is any free one. Callers wait until {@link #start}. */
  public RpcServer(String bindAddress, Security security) throws IOException {
    this(bindAddress, security, new Places(Places.USUAL_NUMBER));
  }

  RpcServer(String bindAddress, Security security, Places places) throws IOException {
    this.places = places;
    InetSocketAddress local = Addresses.resolve(bindAddress);
    if (local.isUnresolved()) {
      throw new IOException("Cannot listen on " + bindAddress + ": the host name is unknown");
    }
    // Fails now, not at each connection, if the address needs a key and there is none.
    var unused = security.tls().serverContext(local.getAddress());
    this.security = security;
    tasks = new TaskGate(security);
    try {
      port = Port.bind(local);
    } catch (IOException e) {
      throw new IOException("Cannot listen on " + bindAddress + ": " + e.getMessage(), e);
    }
    address = local.getHostString() + ":" + port.number();
  }

  public Security security() {
    return security;
  }

  public String address() {
    return address;
  }

  /** The connections of callers other than nodes. */
  public int clientConnections() {
    return places.taken();
  }

  /** Whether any open connection has got to read within this time. */
  public boolean hasReadWithin(Duration time) {
    long since = Math.max(0, Watchdog.now() - time.toNanos());
    return links.stream().anyMatch(link -> link.readAt() > since);
  }

  /** Each request of a task is put to this check. Without one, tasks are refused. */
  public void admitTasksBy(JobCheck jobs) {
    tasks.checkBy(jobs);
  }

  public <Q extends Message, R extends Message> void handle(
      Method<Q, R> method, Handler<Q, R> handler) {
    handleWithCaller(method, (request, unused) -> handler.handle(request));
  }

  public <Q extends Message, R extends Message> void handleWithCaller(
      Method<Q, R> method, CallerHandler<Q, R> handler) {
    Service service =
        (call, visit) -> {
          Caller caller = visit.caller;
          Q request = request(method, call, visit);
          long began = System.nanoTime();
          R reply;
          try {
            reply = handler.handle(request, caller);
          } catch (RoostException e) {
            throw reported(e, method, request, caller);
          } finally {
            Latencies.add(request, began);
          }
          if (!(request instanceof Command)) {
            // A member may hear of a rotation only as it catches up for this read.
            security.refuseIfReplaced(caller.identity());
          }
          call.send(screenOf(method).pass(request, reply, caller));
        };
    add(new Route(method, service, false));
  }

  /** For a method that is no stream, and whose handler knows nothing of rights. */
  public <Q extends Message, R extends Message> void screen(
      Method<Q, R> method, Screen<Q, R> screen) {
    screens.put(method.id(), screen);
  }

  @SuppressWarnings("unchecked") // Only screen() fills the map.
  private <Q extends Message, R extends Message> Screen<Q, R> screenOf(Method<Q, R> method) {
    Screen<Q, R> none = (request, reply, caller) -> reply;
    return (Screen<Q, R>) screens.getOrDefault(method.id(), none);
  }

  /**
   * The listener gets an empty request if that was not even read. It hears nothing of a stream's
   * handler.
   */
  public <Q extends Message> void onDenial(Method<Q, ?> method, DenialListener<Q> listener) {
    denialListeners.put(method.id(), listener);
  }

  @SuppressWarnings("unchecked") // Only onDenial() fills the map.
  private <Q extends Message> RoostException reported(
      RoostException failure, Method<Q, ?> method, Q request, Caller caller) throws IOException {
    DenialListener<Q> listener = (DenialListener<Q>) denialListeners.get(method.id());
    if (listener != null && failure.code() == ErrorCode.DENIED) {
      listener.denied(request, caller);
    }
    return failure;
  }

  /** Each request of the method holds a seat at its gate, if it has one, while it is served. */
  public <Q extends Message> void admitBy(
      Method<Q, ?> method, Function<Q, Optional<FairGate>> gate) {
    gates.put(method.id(), gate);
  }

  @SuppressWarnings("unchecked") // Only admitBy() fills the map.
  private <Q extends Message> Function<Q, Optional<FairGate>> gatesOf(Method<Q, ?> method) {
    return (Function<Q, Optional<FairGate>>)
        gates.getOrDefault(method.id(), unused -> Optional.empty());
  }

  /**
   * A connection that has served this method gets a platform thread, so that it never queues with
   * the others for a carrier. It is for methods that only a few nodes call.
   */
  public void putFirst(Method<?, ?> method) {
    foremost.add(method.id());
    reserveFor(method);
  }

  /**
   * A node's connection for this method is served however many others there are, and never has to
   * make room. It is for methods of which each node has few calls at once.
   */
  public void reserveFor(Method<?, ?> method) {
    vital.add(method.id());
  }

  public <Q extends Message> void stream(Method<Q, ?> method, StreamHandler<Q> handler) {
    streamWithCaller(method, unused -> handler);
  }

  public <Q extends Message> void streamWithCaller(
      Method<Q, ?> method, Function<Caller, StreamHandler<Q>> handlers) {
    Service service =
        (call, visit) -> {
          Caller caller = visit.caller;
          Q request = request(method, call, visit);
          visit.memory.giveBack();
          // From then on it may wait for its reader, and so must take turns of its own.
          call.beforeEachSend(visit::leaveGate);
          tasks.streamBegan(call.link(), caller);
          long began = System.nanoTime();
          try {
            handlers.apply(caller).handle(request, call);
          } finally {
            tasks.streamEnded(call.link());
            Latencies.add(request, began);
          }
        };
    add(new Route(method, service, true));
  }

  /**
   * Joins callers that can't reach the leader to it, and serves those that others have joined to
   * this node. {@code leader} gives its address, if it is another node. Nowhere else is relayed to.
   */
  public void relayTo(Supplier<String> leader, Rpc rpc) {
    Service relay =
        (call, visit) -> {
          String to = request(Detours.JOIN, call, visit).getTo();
          if (to.isEmpty() || !to.equals(leader.get())) {
            throw new RoostException(ErrorCode.NOT_LEADER, address + " does not follow " + to);
          }
          Detours.relay(call, visit.caller, rpc, to);
        };
    Service relayed =
        (call, visit) -> {
          OnBehalf behalf = request(Detours.ON_BEHALF, call, visit);
          // The relay may not have restarted since a withdrawal.
          if (security.confirmsWithdrawal(behalf.getIdentity())) {
            throw new RoostException(ErrorCode.DENIED, "The caller's credential was withdrawn");
          }
          call.link().agreeOnProtocol(0, behalf.getProtocol());
          call.send(Joined.newBuilder().setProtocol(call.protocol()).build());
          // What follows must never be served under the relay's own role.
          try (Link link = call.link()) {
            serve(link, new Caller(Role.valueOf(behalf.getRole()), behalf.getIdentity()));
          }
        };
    add(new Route(Detours.JOIN, relay, true));
    add(new Route(Detours.ON_BEHALF, relayed, true));
  }

  private void add(Route route) {
    if (routes.putIfAbsent(route.method().id(), route) != null) {
      throw new IllegalStateException("Method " + route.method().id() + " has two handlers");
    }
  }

  /** The one way to a handler, so no method goes unchecked. */
  private <Q extends Message> Q request(Method<Q, ?> method, Exchange call, Visit visit)
      throws IOException, InterruptedException {
    Caller caller = visit.caller;
    if (!caller.role().covers(method.least())) {
      call.skipMessage();
      Q unread = method.request().get().parseFrom(new byte[0]);
      throw reported(denied(caller.role(), method.least()), method, unread, caller);
    }
    Q request = call.readBody(method.request().get());
    Role needed = method.roleFor().apply(request);
    if (!caller.role().covers(needed)) {
      throw reported(denied(caller.role(), needed), method, request, caller);
    }
    Optional<FairGate> gate = gatesOf(method).apply(request);
    if (gate.isPresent()) {
      visit.pass(gate.get(), Objects.requireNonNull(routes.get(method.id())).stream());
    }
    tasks.admit(caller, request);
    return request;
  }

  private static RoostException denied(Role caller, Role needed) {
    return new RoostException(
        ErrorCode.DENIED,
        "This takes a credential of role '%s', and yours is of role '%s'. Nothing was changed."
            .formatted(needed, caller));
  }

  public void start() {
    Threads.startDaemon("rpc-accept", this::accept);
    Threads.startDaemon("rpc-pings", () -> port.answerPings(security));
    Threads.start(() -> tasks.watchStreams(port.calls()::isOpen));
  }

  private void accept() {
    while (port.calls().isOpen()) {
      try {
        SocketChannel socket = port.calls().accept();
        String peer = "" + socket.socket().getRemoteSocketAddress();
        Link link = new Link(socket, peer, STALL_TIMEOUT);
        reception.enter(link);
        Starvation.startSoon(() -> converse(socket, link));
      } catch (IOException e) {
        if (port.calls().isOpen()) {
          LOG.warn("Cannot accept a connection on {}: {}", address, e.toString());
          LockSupport.parkNanos(100_000_000);
        }
      }
    }
  }

  private void converse(SocketChannel socket, Link link) {
    links.add(link);
    try (link) {
      socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
      Caller caller = Handshake.asServer(link, security, reception);
      reception.leave(link);
      serve(link, caller);
    } catch (IOException e) {
      LOG.debug("Connection ended: {}", e.getMessage());
    } finally {
      reception.leave(link);
      links.remove(link);
    }
  }

  private void serve(Link link, Caller caller) throws RoostException {
    Places.Place place;
    try {
      place = places.take(caller, link);
    } catch (RoostException refusal) {
      turnAwayUnlessVital(link, caller, refusal.failure());
      return;
    }
    try (Visit visit = new Visit(link, caller, place, allowance.shareFor(caller.role()))) {
      if (port.calls().isOpen()) {
        serveAll(visit);
      }
    }
  }

  /** Answers the first request. The lobby bounds those who have none to send. */
  private void turnAwayUnlessVital(Link link, Caller caller, Failure why) throws RoostException {
    Exchange first = new Exchange(link, unused -> {}, Allowance.UNLIMITED);
    int method;
    reception.enter(link);
    try {
      reception.greeted(link, Rank.of(caller.role()));
      method = first.readHeader();
      if (!isVital(method, caller)) {
        first.skipMessage();
        first.sendFailure(why);
        return;
      }
    } finally {
      reception.leave(link);
    }
    try (Visit visit =
        new Visit(link, caller, places.reserved(caller, link), Allowance.UNLIMITED)) {
      if (serveOne(visit, first, method)) {
        serveAll(visit);
      }
    }
  }

  private boolean isVital(int method, Caller caller) {
    return caller.role() == Role.NODE && vital.contains(method);
  }

  private void serveAll(Visit visit) throws RoostException {
    do {
      if (visit.isForemost && Threads.currentIsVirtual()) {
        serveOnOwnThread(visit);
        return;
      }
    } while (serveOne(visit));
  }

  private void serveOnOwnThread(Visit visit) {
    Runnable rest =
        () -> {
          try {
            serveAll(visit);
          } catch (RoostException e) {
            LOG.debug("Connection ended: {}", e.getMessage());
          }
        };
    CompletableFuture.runAsync(rest, work -> Threads.startDaemon("rpc-foremost", work)).join();
  }

  /** Returns whether the connection can take another request. */
  private boolean serveOne(Visit visit) throws RoostException {
    Link link = visit.link;
    Exchange exchange = new Exchange(link, unused -> {}, visit.memory);
    // Longer than the client's, so that a request never meets a closing connection.
    exchange.timeout(IdleLinks.lifetimeFor(visit.caller.role()).multipliedBy(2));
    link.shrink();
    return serveOne(visit, exchange, exchange.readHeader());
  }

  private boolean serveOne(Visit visit, Exchange exchange, int method) throws RoostException {
    visit.place.busy();
    if (isVital(method, visit.caller)) {
      visit.place.reserve();
    }
    exchange.timeout(STALL_TIMEOUT);
    Route route = null;
    try {
      route = routes.get(method);
      if (route == null) {
        exchange.skipMessage();
        throw new RoostException(
            ErrorCode.INVALID,
            address + " does not serve method " + method + ". It may run an older Roost");
      }
      route.service().serve(exchange, visit);
      visit.isForemost |= foremost.contains(method);
      return exchange.payloadBytes() == 0;
    } catch (RoostException e) {
      exchange.sendFailure(e.failure());
    } catch (IOException | InterruptedException | RuntimeException e) {
      LOG.warn("Method {} failed", method, e);
      exchange.sendFailure(Failure.newBuilder().setMessage(address + ": " + e).build());
    } finally {
      visit.endRequest();
    }
    return route != null && !route.stream() && exchange.payloadBytes() == 0;
  }

  @Override
  public void close() throws IOException {
    port.close();
    links.forEach(Link::close);
  }
}
