package roost.store.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.access.Caller;
import roost.wire.access.Role;
import roost.wire.methods.AccessMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.HeartbeatReply;
import roost.wire.proto.ReadRight;
import roost.wire.proto.Revocations;
import roost.wire.proto.RightConfirmed;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

class ReadGuardTest {
  @Test
  @Timeout(60)
  void oneQuestionServesAllReadersWhoseTicketsHaveExpired() throws Exception {
    AtomicInteger questions = new AtomicInteger();
    List<Thread> later = new ArrayList<>();
    try (RpcServer leader = new RpcServer("127.0.0.1:0", "secret");
        Rpc rpc = new Rpc("secret")) {
      ReadGuard guard = new ReadGuard(new MetaClient(rpc, List.of(leader.address())));
      Revocations revoked = Revocations.newBuilder().setIndex(10).build();
      guard.hear(HeartbeatReply.newBuilder().setRevocations(revoked).build(), revoked);
      Callable<Boolean> read =
          () -> {
            guard.requireHeld(
                ReadRight.getDefaultInstance(), new Caller(Role.ANALYST, "analyst:bob"));
            return true;
          };
      List<FutureTask<Boolean>> reads =
          Stream.generate(() -> new FutureTask<>(read)).limit(20).toList();
      leader.handle(
          AccessMethods.CHECK_RIGHT,
          _ -> {
            if (questions.incrementAndGet() == 1) {
              reads.forEach(each -> later.add(Thread.ofVirtual().start(each)));
              while (later.stream().anyMatch(each -> each.getState() == Thread.State.RUNNABLE)) {
                Thread.sleep(5);
              }
            }
            return RightConfirmed.getDefaultInstance();
          });
      leader.start();

      assertThat(read.call()).isTrue();
      for (FutureTask<Boolean> each : reads) {
        assertThat(each.get()).isTrue();
      }
      assertThat(questions).hasValue(1);
    }
  }

  @Test
  void aTicketFromBeforeARevocationThatTheMetadataHasLostIsCheckedAgain() throws IOException {
    try (RpcServer leader = new RpcServer("127.0.0.1:0", "secret");
        Rpc rpc = new Rpc("secret")) {
      leader.handle(
          AccessMethods.CHECK_RIGHT,
          _ -> {
            throw new RoostException(ErrorCode.DENIED, "no longer");
          });
      leader.start();
      ReadGuard guard = new ReadGuard(new MetaClient(rpc, List.of(leader.address())));
      Revocations backedUp = Revocations.newBuilder().setIndex(10).build();
      HeartbeatReply restored = HeartbeatReply.newBuilder().setRevocations(backedUp).build();
      ReadRight right = ReadRight.newBuilder().setChecked(10).build();
      Caller bob = new Caller(Role.ANALYST, "analyst:bob");

      guard.hear(restored, backedUp);
      guard.requireHeld(right, bob);
      guard.hear(restored, Revocations.newBuilder().setIndex(20).build());

      assertThatThrownBy(() -> guard.requireHeld(right, bob)).hasMessageContaining("no longer");
    }
  }
}
