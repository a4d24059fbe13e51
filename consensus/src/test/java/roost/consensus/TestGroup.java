package roost.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import roost.consensus.raft.Limits;
import roost.folders.Trees;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.rpc.Method;
import roost.wire.rpc.Rpc;

/** Real members on loopback, named a, b, c..., with a record of every acknowledged write. */
final class TestGroup implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  /** Longer than the slowest election that Ratis's timers allow. */
  private static final Duration ELECTION_WINDOW = Duration.ofMillis(3500);

  final List<String> names;
  final List<String> acknowledged = new ArrayList<>();
  private final Path root;
  private final Limits limits;
  private final Map<String, TestNode> running = new ConcurrentHashMap<>();
  private final Map<String, Relay> relays = new HashMap<>();
  private final Set<String> isolated = ConcurrentHashMap.newKeySet();
  private final Rpc rpc = new Rpc(TestNode.SECURITY);

  private volatile List<String> island = List.of();

  TestGroup(Path root, int size, Limits limits) {
    this.root = root;
    this.limits = limits;
    names = List.of("a", "b", "c", "d", "e").subList(0, size);
  }

  TestGroup(Path root, int size) {
    this(root, size, Limits.DEFAULT);
  }

  /** Starts every member that is not running, and waits until all have caught up. */
  TestGroup startAll() throws IOException {
    start(names.stream().filter(name -> !running.containsKey(name)).toList());
    awaitCaughtUp();
    return this;
  }

  void start(List<String> members) throws IOException {
    for (String name : members) {
      SortedMap<String, String> addresses = new TreeMap<>();
      for (String other : names) {
        addresses.put(other, relay(name, other).address());
      }
      start(name, addresses);
    }
  }

  void start(String name, SortedMap<String, String> addresses) throws IOException {
    running.put(name, new TestNode(new MemberConfig(name, folder(name), addresses), limits));
  }

  /** Starts all with one list of addresses, by ways that are named "to a", "to b"... */
  SortedMap<String, String> startAtSharedAddresses() throws IOException {
    SortedMap<String, String> addresses = new TreeMap<>();
    for (String name : names) {
      addresses.put(name, relay("to " + name, name).address());
    }
    for (String name : names) {
      start(name, addresses);
    }
    awaitCaughtUp();
    return addresses;
  }

  /** The way to a member from somewhere, which is cut if either end is isolated. */
  Relay relay(String from, String to) throws IOException {
    String way = from + ">" + to;
    if (!relays.containsKey(way)) {
      relays.put(
          way,
          new Relay(
              () ->
                  Optional.ofNullable(running.get(to))
                      .filter(
                          _ ->
                              from.equals(to)
                                  || island.containsAll(List.of(from, to))
                                  || (!isolated.contains(from) && !isolated.contains(to)))
                      .map(node -> node.server.address())));
    }
    return Objects.requireNonNull(relays.get(way));
  }

  void isolate(String end) {
    isolated.add(end);
  }

  /** These still reach each other. */
  void isolateTogether(List<String> members) {
    island = members;
    isolated.addAll(members);
  }

  void heal() {
    island = List.of();
    isolated.clear();
  }

  /** Cuts them all off first, so that they seem to die at once. */
  void stop(List<String> members) {
    isolated.addAll(members);
    // Ratis takes a second to close, so close them side by side.
    members.stream()
        .map(running::remove)
        .map(node -> CompletableFuture.runAsync(node::close, Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
    members.forEach(isolated::remove);
  }

  void stopAll() {
    stop(List.copyOf(running.keySet()));
  }

  Path folder(String name) {
    return root.resolve(name);
  }

  void wipe(List<String> members) throws IOException {
    for (String name : members) {
      Trees.delete(folder(name));
    }
  }

  /** Copies the folders of stopped members, for {@link #restore}. */
  void backUp(List<String> members) throws IOException {
    for (String name : members) {
      try (Stream<Path> paths = Files.walk(folder(name))) {
        for (Path path : paths.toList()) {
          Files.copy(path, folder(name + ".old").resolve(folder(name).relativize(path)));
        }
      }
    }
  }

  void restore(List<String> members) throws IOException {
    wipe(members);
    for (String name : members) {
      Files.move(folder(name + ".old"), folder(name));
    }
  }

  TestNode node(String name) {
    return Objects.requireNonNull(running.get(name), name);
  }

  TestNode leader() {
    return await(
        "a leader",
        () ->
            running.values().stream()
                .filter(node -> !isolated.contains(node.name) && node.status().getLeader())
                .findAny());
  }

  List<String> followers() {
    return allBut(List.of(leader().name));
  }

  List<String> allBut(List<String> members) {
    return names.stream().filter(name -> !members.contains(name)).toList();
  }

  /** Proposes numbered commands all at once, and waits for them. */
  void write(int count) {
    TestNode leader = leader();
    List<String> commands =
        IntStream.range(0, count).mapToObj(i -> "write " + (acknowledged.size() + i)).toList();
    commands.stream().map(leader::propose).toList().forEach(CompletableFuture::join);
    acknowledged.addAll(commands);
  }

  <Q extends Message, R extends Message> R call(String name, Method<Q, R> method, Q request)
      throws RoostException {
    return rpc.call(node(name).server.address(), method, request, PATIENCE);
  }

  void awaitCaughtUp() {
    leader();
    awaitTrue(
        "all to catch up",
        () -> running.values().stream().allMatch(node -> node.status().getCaughtUp()));
  }

  void assertAllHoldAcknowledged() {
    awaitCaughtUp();
    for (TestNode node : running.values()) {
      assertThat(node.failure).isNotDone();
      assertThat(read(node)).as(node.name).isEqualTo(acknowledged);
    }
  }

  /** Retries a refusal, as a client would. */
  List<String> read(TestNode node) {
    return await(
        "a read on " + node.name,
        () -> {
          try {
            return Optional.of(node.readLatest());
          } catch (RoostException refused) {
            return Optional.empty();
          }
        });
  }

  void assertNobodyServes() throws InterruptedException {
    Thread.sleep(ELECTION_WINDOW);
    for (TestNode node : running.values()) {
      assertThat(node.status().getFollows()).as(node.name + "'s leader").isEmpty();
      assertThat(node.status().getCaughtUp()).isFalse();
      assertRefused(node::readLatest, ErrorCode.NOT_LEADER);
    }
  }

  static void assertRefused(ThrowingCallable call, ErrorCode code) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(RoostException.class, e -> assertThat(e.code()).isEqualTo(code));
  }

  void awaitTrue(String what, BooleanSupplier condition) {
    await(what, () -> Optional.of(condition.getAsBoolean()).filter(met -> met));
  }

  private <T> T await(String what, Supplier<Optional<T>> attempt) {
    long start = System.nanoTime();
    while (System.nanoTime() - start < PATIENCE.toNanos()) {
      Optional<T> result = attempt.get();
      if (result.isPresent()) {
        return result.get();
      }
      LockSupport.parkNanos(10_000_000);
    }
    throw new AssertionError(
        "Waited in vain for "
            + what
            + ": "
            + running.values().stream().map(TestNode::status).toList());
  }

  @Override
  public void close() throws IOException {
    stopAll();
    rpc.close();
    for (Relay relay : relays.values()) {
      relay.close();
    }
  }
}
