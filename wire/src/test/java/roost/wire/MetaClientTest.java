package roost.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import roost.wire.methods.MemberMethods;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Failure;
import roost.wire.proto.MovedMembers;
import roost.wire.proto.Reply;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

class MetaClientTest {
  private final Rpc rpc = new Rpc("secret");
  private final List<RpcServer> servers = new ArrayList<>();
  private final List<ByteString> ids = new CopyOnWriteArrayList<>();

  @AfterEach
  void stop() throws IOException {
    rpc.close();
    for (RpcServer server : servers) {
      server.close();
    }
  }

  @Test
  void aRetryAfterALostReplyKeepsItsIdAndFollowsTheHint() throws IOException {
    String leader = member(_ -> Reply.getDefaultInstance());
    String deposed = failing(ErrorCode.OUTCOME_UNKNOWN, "");
    String follower = failing(ErrorCode.NOT_LEADER, leader);

    new MetaClient(rpc, List.of(deposed, follower)).mutate(Command.newBuilder());

    assertThat(ids).hasSize(3).containsOnly(ids.getFirst());
  }

  @Test
  void aClientThatIsToldOfANewLeaderNeverAsksTheOldOne() throws IOException {
    List<String> asked = new CopyOnWriteArrayList<>();
    List<String> members = new ArrayList<>();
    for (String name : List.of("old", "new")) {
      members.add(
          member(
              _ -> {
                asked.add(name);
                return Reply.getDefaultInstance();
              }));
    }
    MetaClient client = new MetaClient(rpc, members);

    for (String leader : members) {
      client.follow(leader);
      client.mutate(Command.newBuilder());
    }

    assertThat(asked).containsExactly("old", "new");
  }

  @Test
  void aRequestThatTheLeaderHoldsBackFailsWithItsReason() throws IOException {
    Failure.Builder waiting = Failure.newBuilder().setCode(ErrorCode.NOT_LEADER).setHeldBack(true);
    String leader =
        member(
            _ -> {
              throw new RoostException(waiting.setMessage("A part lacks a copy").build());
            });
    List<String> members = List.of(leader, failing(ErrorCode.NOT_LEADER, leader));
    MetaClient client = new MetaClient(rpc, members, Duration.ofMillis(500));

    RoostException failure =
        catchThrowableOfType(RoostException.class, () -> client.mutate(Command.newBuilder()));

    assertThat(failure).hasMessage("A part lacks a copy");
    assertThat(failure.code()).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aMemberWithOtherKeysDoesNoMoreHarmThanADeadOne() throws IOException {
    String leader = member(_ -> Reply.getDefaultInstance());
    String follower = failing(ErrorCode.NOT_LEADER, "");

    new MetaClient(rpc, List.of(withOtherKeys(), follower, leader)).mutate(Command.newBuilder());

    assertThat(outcome(withOtherKeys(), follower)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void aCredentialThatMostMembersRefuseIsDenied() throws IOException {
    String outdated = failing(ErrorCode.NOT_LEADER, "");

    assertThat(outcome(withOtherKeys(), outdated, withOtherKeys())).isEqualTo(ErrorCode.DENIED);
  }

  @Test
  void nothingChangedIsSaidOnlyWhenNoMemberTookTheCommand() throws IOException {
    String follower = failing(ErrorCode.NOT_LEADER, "");
    String deposed = failing(ErrorCode.OUTCOME_UNKNOWN, "");
    String refusing = failing(ErrorCode.UNAVAILABLE, "");

    assertThat(outcome(follower)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(outcome(deposed, follower)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(outcome(deposed, refusing)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void anInterruptDoesNotHideThatACommandMayHaveBeenApplied() throws IOException {
    Thread caller = Thread.currentThread();
    String deposed =
        member(
            _ -> {
              caller.interrupt();
              throw new RoostException(ErrorCode.OUTCOME_UNKNOWN, "lost");
            });
    MetaClient client = new MetaClient(rpc, List.of(deposed));

    Throwable thrown = catchThrowable(() -> client.mutate(Command.newBuilder()));

    assertThat(Thread.interrupted()).isTrue();
    assertThat(thrown)
        .isInstanceOfSatisfying(
            RoostException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN));
  }

  @Test
  void anOutdatedCommandIsSentAfreshOnlyIfNoTryOfItWasLost() throws IOException {
    AtomicLong clock = new AtomicLong(7);
    AtomicBoolean loseReply = new AtomicBoolean();
    AtomicInteger applied = new AtomicInteger();
    String leader =
        member(
            command -> {
              boolean outdated = command.getLogMillis() != clock.get();
              applied.addAndGet(outdated ? 0 : 1);
              if (loseReply.getAndSet(false)) {
                clock.incrementAndGet();
                throw new RoostException(ErrorCode.OUTCOME_UNKNOWN, "lost");
              }
              return Reply.newBuilder().setOutdated(outdated).setLogMillis(clock.get()).build();
            });
    MetaClient client = new MetaClient(rpc, List.of(leader));
    client.mutate(Command.newBuilder());
    clock.incrementAndGet();
    client.mutate(Command.newBuilder());
    loseReply.set(true);

    assertThat(
            catchThrowableOfType(RoostException.class, () -> client.mutate(Command.newBuilder()))
                .code())
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(applied).hasValue(3);
  }

  @Test
  void rivalsThatWereHeldBackTakeTurns() throws IOException {
    Set<ByteString> seen = ConcurrentHashMap.newKeySet();
    AtomicInteger inFlight = new AtomicInteger();
    List<Integer> crowds = new CopyOnWriteArrayList<>();
    String leader =
        member(
            command -> {
              boolean first = seen.add(command.getId());
              if (!first) {
                crowds.add(inFlight.incrementAndGet());
                Thread.sleep(50);
                inFlight.decrementAndGet();
              }
              return Reply.newBuilder().setOvertaken(first).build();
            });
    MetaClient client = new MetaClient(rpc, List.of(leader));

    try (ExecutorService rivals = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < 6; i++) {
        var _ = rivals.submit(() -> client.mutate(Command.newBuilder()));
      }
    }

    assertThat(crowds).hasSize(6).containsOnly(1);
  }

  @Test
  void conditionsAreCheckedAgainWhenATryIsHeldBackButNotWhenItsReplyIsLost() throws IOException {
    List<Integer> triesBeforeChecks = new ArrayList<>();
    String leader =
        member(
            _ -> {
              if (ids.size() == 2) {
                throw new RoostException(ErrorCode.OUTCOME_UNKNOWN, "lost");
              }
              return Reply.newBuilder().setOvertaken(ids.size() == 1).build();
            });
    Asker asker =
        new Asker() {
          @Override
          public void requireWaiting() {}

          @Override
          public void requireConditions() {
            triesBeforeChecks.add(ids.size());
          }
        };

    new MetaClient(rpc, List.of(leader)).mutate(Command.newBuilder(), asker);

    assertThat(ids).hasSize(3);
    assertThat(triesBeforeChecks).containsExactly(0, 1);
  }

  @Test
  void aCallThatWaitsWhileOthersAreServedKeepsItsPatience() throws IOException {
    String leader = member(_ -> Reply.getDefaultInstance());
    MetaClient client = new MetaClient(rpc, List.of(leader), Duration.ZERO);
    AtomicInteger tries = new AtomicInteger();
    MetaClient.Attempt<String> notFound =
        _ -> {
          throw new RoostException(ErrorCode.NOT_FOUND, "No such file");
        };

    MetaClient.Attempt<String> lastInLine =
        _ -> {
          switch (tries.incrementAndGet()) {
            case 1, 3 -> client.mutate(Command.newBuilder());
            case 2 -> assertThatThrownBy(() -> client.retry(notFound)).hasMessage("No such file");
            default -> {
              return "served";
            }
          }
          throw new RoostException(ErrorCode.UNREACHABLE, "The leader has gone");
        };

    assertThat(client.change(lastInLine)).isEqualTo("served");
  }

  @Test
  void aFailureIsDefiniteOnceALostTryHasBeenHeldBack() throws IOException {
    String leader =
        member(
            _ -> {
              if (ids.size() == 1) {
                throw new RoostException(ErrorCode.OUTCOME_UNKNOWN, "lost");
              }
              return Reply.newBuilder().setOvertaken(true).build();
            });
    MetaClient client = new MetaClient(rpc, List.of(leader));
    Asker asker =
        Asker.CALLER.onlyIf(
            () -> {
              throw new RoostException(ErrorCode.ALREADY_EXISTS, "Taken meanwhile");
            });

    assertThatThrownBy(() -> client.mutate(Command.newBuilder().setWantedAt(5), asker))
        .isInstanceOfSatisfying(
            RoostException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.ALREADY_EXISTS));
  }

  @Test
  void silentMembersDoNotUseUpACallsPatience() throws IOException {
    String leader = member(_ -> Reply.getDefaultInstance());
    try (ServerSocket frozen = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      String silent = "127.0.0.1:" + frozen.getLocalPort();
      // With no patience, only the first try counts.
      new MetaClient(rpc, List.of(silent, silent, leader), Duration.ZERO)
          .mutate(Command.newBuilder());
    }
    assertThat(ids).hasSize(1);
  }

  @Test
  void norDoesOneThatShowsLifeAndNeverReplies() throws IOException {
    CompletableFuture<Reply> late = new CompletableFuture<>();
    String stalled = member(_ -> late.join());
    String leader = member(_ -> Reply.getDefaultInstance());
    String follower = failing(ErrorCode.NOT_LEADER, leader);
    try {
      new MetaClient(rpc, List.of(stalled, follower, leader)).mutate(Command.newBuilder());
    } finally {
      late.complete(Reply.getDefaultInstance());
    }
    assertThat(ids).hasSize(3).containsOnly(ids.getFirst());
  }

  @Test
  void aMemberThatIsPassedOverIsSentNoHandshake() throws IOException {
    String leader = member(_ -> Reply.getDefaultInstance());
    try (ServerSocket member = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      String slow = "127.0.0.1:" + member.getLocalPort();
      new MetaClient(rpc, List.of(slow, leader)).mutate(Command.newBuilder());

      try (Socket caller = member.accept()) {
        caller.shutdownOutput();

        assertThat(caller.getInputStream().readAllBytes()).isEmpty();
      }
    }
  }

  @Test
  @Timeout(60)
  void anIdleClientOutlivesEveryAddressThatItWasGiven() throws Exception {
    String successor = member(_ -> Reply.getDefaultInstance());
    MetaClient client;
    try (RpcServer old = new RpcServer("127.0.0.1:0", "secret")) {
      old.handle(
          MemberMethods.MOVED,
          _ -> MovedMembers.newBuilder().addRetired(old.address()).addPresent(successor).build());
      old.start();
      client = new MetaClient(rpc, List.of(old.address()));
      while (!client.members().equals(List.of(successor))) {
        Thread.sleep(50);
      }
    }

    client.mutate(Command.newBuilder());

    assertThat(ids).isNotEmpty();
  }

  @Test
  @Timeout(60)
  void anIdleClientLeavesADeadLeaderBeforeItsNextCall() throws Exception {
    String dead = member(_ -> Reply.getDefaultInstance());
    String successor = member(_ -> Reply.getDefaultInstance());
    MetaClient client = new MetaClient(rpc, List.of(dead, successor));
    client.follow(dead);
    client.mutate(Command.newBuilder());

    servers.getFirst().close();

    while (!client.retry(address -> address).equals(successor)) {
      Thread.sleep(50);
    }
  }

  @Test
  void aCommandThatIsTurnedAwayReturnsToTheSameMemberAtTheTimeItIsTold() throws IOException {
    Failure.Builder busy = Failure.newBuilder().setCode(ErrorCode.NOT_LEADER).setHeldBack(true);
    List<Long> arrivals = new CopyOnWriteArrayList<>();
    String leader =
        member(
            _ -> {
              arrivals.add(System.nanoTime());
              if (arrivals.size() == 1) {
                throw new RoostException(busy.setRetryAfterMillis(300).build());
              }
              return Reply.getDefaultInstance();
            });

    new MetaClient(rpc, List.of(leader, failing(ErrorCode.INVALID, "")))
        .mutate(Command.newBuilder());

    assertThat(Duration.ofNanos(arrivals.get(1) - arrivals.get(0)))
        .isGreaterThanOrEqualTo(Duration.ofMillis(300));
    assertThat(ids).hasSize(2).containsOnly(ids.getFirst());
  }

  @Test
  void aChangeOutwaitsAQueueThatIsLongerThanItsPatience() throws IOException {
    Failure.Builder busy = Failure.newBuilder().setCode(ErrorCode.NOT_LEADER).setHeldBack(true);
    String leader =
        member(
            _ -> {
              if (ids.size() <= 5) {
                throw new RoostException(busy.setRetryAfterMillis(300).build());
              }
              return Reply.getDefaultInstance();
            });

    new MetaClient(rpc, List.of(leader), Duration.ofSeconds(1)).mutate(Command.newBuilder());

    assertThat(ids).hasSize(6).containsOnly(ids.getFirst());
  }

  @Test
  @Timeout(60)
  void aChangeGivesUpOnAQueueInTheEnd() throws IOException {
    Failure.Builder busy = Failure.newBuilder().setCode(ErrorCode.NOT_LEADER).setHeldBack(true);
    String leader =
        member(
            _ -> {
              throw new RoostException(busy.setRetryAfterMillis(20).setMessage("Busy").build());
            });
    MetaClient client = new MetaClient(rpc, List.of(leader), Duration.ofMillis(100));

    assertThatThrownBy(() -> client.mutate(Command.newBuilder()))
        .isInstanceOfSatisfying(
            RoostException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAVAILABLE))
        .hasMessageContaining("Busy");
  }

  @Test
  @Timeout(60)
  void aClientThatReadsMuchMovesToAFollowerAndLeavesItIfItFails() throws Exception {
    String leader = member(_ -> Reply.getDefaultInstance());
    String follower = failing(ErrorCode.NOT_LEADER, leader);
    servers.getLast().handle(MemberMethods.MOVED, _ -> MovedMembers.getDefaultInstance());
    MetaClient client = new MetaClient(rpc, List.of(leader, follower));
    client.mutate(Command.newBuilder());

    for (int read = 0; read < ReadSpread.READS_BEFORE_SPREADING - 1; read++) {
      assertThat(client.<String>read(address -> address)).isEqualTo(leader);
    }
    while (!client.read(address -> address).equals(follower)) {
      Thread.sleep(5);
    }
    client.mutate(Command.newBuilder());
    assertThat(ids).as("changes go straight to the leader").hasSize(2);

    assertThat(client.read(MetaMethods.MUTATE, Command.getDefaultInstance())).isNotNull();
    assertThat(client.<String>read(address -> address)).isEqualTo(leader);
  }

  @Test
  @Timeout(60)
  void readsReturnToAFollowerThatRefusedInAnElectionIfTheNewLeaderIsSwamped() throws Exception {
    String leader = member(_ -> Reply.getDefaultInstance());
    String follower = failing(ErrorCode.NOT_LEADER, leader);
    servers.getLast().handle(MemberMethods.MOVED, _ -> MovedMembers.getDefaultInstance());
    MetaClient client = new MetaClient(rpc, List.of(leader, follower), Duration.ofSeconds(4));
    client.mutate(Command.newBuilder());
    while (!client.read(address -> address).equals(follower)) {
      Thread.sleep(5);
    }
    client.read(MetaMethods.MUTATE, Command.getDefaultInstance());

    Failure.Builder busy = Failure.newBuilder().setCode(ErrorCode.NOT_LEADER).setHeldBack(true);
    MetaClient.Attempt<String> besideABusyLeader =
        address -> {
          if (address.equals(leader)) {
            throw new RoostException(busy.setRetryAfterMillis(20).setMessage("Busy").build());
          }
          return address;
        };

    assertThat(client.read(besideABusyLeader)).isEqualTo(follower);
    assertThat(client.<String>read(address -> address)).isEqualTo(follower);
  }

  @Test
  @Timeout(60)
  void aReadLeavesAFollowerThatFreezesSoonerThanItWouldALeader() throws Exception {
    String leader = member(_ -> Reply.getDefaultInstance());
    String follower = failing(ErrorCode.NOT_LEADER, leader);
    servers.getLast().handle(MemberMethods.MOVED, _ -> MovedMembers.getDefaultInstance());
    MetaClient client = new MetaClient(rpc, List.of(leader, follower));
    client.mutate(Command.newBuilder());
    while (!client.read(address -> address).equals(follower)) {
      Thread.sleep(5);
    }

    assertThat(client.readTimeout(follower)).isLessThan(client.readTimeout(leader).dividedBy(10));
  }

  private ErrorCode outcome(String... members) {
    MetaClient client = new MetaClient(rpc, List.of(members), Duration.ofMillis(500));
    return catchThrowableOfType(RoostException.class, () -> client.mutate(Command.newBuilder()))
        .code();
  }

  private String withOtherKeys() throws IOException {
    RpcServer server = new RpcServer("127.0.0.1:0", "other secret");
    servers.add(server);
    server.start();
    return server.address();
  }

  private String failing(ErrorCode code, String hint) throws IOException {
    return member(
        _ -> {
          throw new RoostException(Failure.newBuilder().setCode(code).setLeader(hint).build());
        });
  }

  private String member(RpcServer.Handler<Command, Reply> handler) throws IOException {
    RpcServer server = new RpcServer("127.0.0.1:0", "secret");
    servers.add(server);
    server.handle(MetaMethods.LOG_CLOCK, _ -> Reply.getDefaultInstance());
    server.handle(
        MetaMethods.MUTATE,
        command -> {
          ids.add(command.getId());
          return handler.handle(command);
        });
    server.start();
    return server.address();
  }
}
