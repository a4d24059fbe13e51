package roost.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import roost.consensus.raft.Limits;
import roost.consensus.raft.Member;
import roost.wire.RoostException;
import roost.wire.access.Security;
import roost.wire.access.Tls;
import roost.wire.proto.MemberStatus;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

/** A real member whose state is the list of its commands. A command "fail" throws. */
final class TestNode implements StateMachine, ReplicatedLog.Leadership, AutoCloseable {
  /** Members talk through relays, which would call for TLS. */
  static final Security SECURITY = new Security("test", Tls.OFF, List.of());

  /** How long a command "toil" works on the state. A stuck leader steps down sooner. */
  private static final Duration TOIL = Duration.ofSeconds(13);

  private static final byte[] FIRST_KEY = {1};
  private static final byte[] PAST_KEYS = {2};

  final String name;
  final Member member;
  final RpcServer server;
  final List<String> roles = new CopyOnWriteArrayList<>();
  final AtomicInteger reloads = new AtomicInteger();
  final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  final AtomicInteger failures = new AtomicInteger();

  /** Whether it takes every snapshot for one of a newer format. */
  volatile boolean outdated;

  /** How long it takes to take up a snapshot, as on a busy disk. */
  volatile Duration reloading = Duration.ZERO;

  /** While it is taken, no command is applied, as on a machine that is short of cores. */
  final Semaphore applying = new Semaphore(1);

  private final Rpc rpc = new Rpc(SECURITY);

  TestNode(MemberConfig config, Limits limits) throws IOException {
    name = config.name();
    member = new Member(config, rpc, this, this, limits, this::fail);
    server = new RpcServer("127.0.0.1:0", SECURITY);
    member.start(server);
    server.start();
  }

  @Override
  public byte[] apply(long term, long index, byte[] command, Transaction transaction) {
    applying.acquireUninterruptibly();
    applying.release();
    if (Arrays.equals(command, "fail".getBytes(UTF_8))) {
      throw new IllegalStateException("told to fail");
    }
    if (Arrays.equals(command, "toil".getBytes(UTF_8))) {
      toil(transaction);
    }
    transaction.put(ByteBuffer.allocate(9).put(FIRST_KEY).putLong(index).array(), command);
    return ("took " + command.length).getBytes(UTF_8);
  }

  private void fail(Throwable cause) {
    failures.incrementAndGet();
    failure.complete(cause);
  }

  private static void toil(Transaction transaction) {
    long end = System.nanoTime() + TOIL.toNanos();
    while (System.nanoTime() < end) {
      var _ = transaction.get(FIRST_KEY);
      LockSupport.parkNanos(1_000_000);
    }
  }

  @Override
  public void applied() {}

  @Override
  public void reload(View state) {
    reloads.incrementAndGet();
    try {
      Thread.sleep(reloading);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void checkReadable(View state) {
    if (outdated) {
      throw new UnknownFormatException("The state is too new");
    }
  }

  @Override
  public void lead(long term) {
    roles.add("lead");
  }

  @Override
  public void follow() {
    roles.add("follow");
  }

  CompletableFuture<byte[]> propose(String command) {
    return member.propose(command.getBytes(UTF_8));
  }

  List<String> readLatest() throws RoostException {
    try (View.Snapshot state = member.readLatest()) {
      return commands(state);
    }
  }

  static List<String> commands(View state) {
    List<String> commands = new ArrayList<>();
    try (View.Cursor cursor = state.scan(FIRST_KEY, PAST_KEYS)) {
      while (cursor.next()) {
        commands.add(new String(cursor.value(), UTF_8));
      }
    }
    return commands;
  }

  MemberStatus status() {
    try {
      return member.status();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try (rpc;
        member) {
      server.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
