package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import roost.meta.audit.Deeds;
import roost.meta.reads.ReadRecorder;
import roost.testing.KnownBug;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.access.Caller;
import roost.wire.access.Role;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Reply;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

class ReadRecorderTest {
  @TempDir Path folder;

  @Test
  @Timeout(60)
  void theNextProcessLogsWhatOneHasLeft() throws Exception {
    BlockingQueue<String> logged = new LinkedBlockingQueue<>();
    try (RpcServer leader = new RpcServer("127.0.0.1:0", "secret");
        Rpc rpc = new Rpc("secret")) {
      leader.handle(MetaMethods.LOG_CLOCK, _ -> Reply.getDefaultInstance());
      leader.handle(
          MetaMethods.MUTATE,
          command -> {
            command.getRecordAudit().getEntriesList().forEach(each -> logged.add(each.getPaths(0)));
            return Reply.getDefaultInstance();
          });
      leader.start();
      MetaClient meta = new MetaClient(rpc, List.of(leader.address()));
      Caller ann = new Caller(Role.ANALYST, "analyst:ann");
      try (ReadRecorder dying = new ReadRecorder(meta, () -> 1, folder)) {
        dying.note(ann, Deeds.deed("read", "/before"));
      }
      Path torn = Files.write(folder.resolve("0-torn"), new byte[] {9, 8});

      try (ReadRecorder next = new ReadRecorder(meta, () -> 2, folder)) {
        next.note(ann, Deeds.deed("read", "/after"));
        next.start();
        assertThat(logged.take()).isEqualTo("/before");
        next.note(ann, Deeds.deed("read", "/last"));
        assertThat(List.of(logged.take(), logged.take())).containsExactly("/after", "/last");
        assertThat(torn).doesNotExist();
      }
    }
  }

  @Test
  void aTrailThatIsBehindMakesReadersWaitAndDeniesNoChange() throws IOException {
    try (Rpc rpc = new Rpc("secret");
        ReadRecorder stuck =
            new ReadRecorder(new MetaClient(rpc, List.of("127.0.0.1:1")), () -> 1, folder)) {
      Caller ann = new Caller(Role.ANALYST, "analyst:ann");

      assertThatThrownBy(
              () -> {
                for (int i = 0; i < 100_000; i++) {
                  stuck.note(ann, Deeds.deed("read", "/" + i));
                }
              })
          .isInstanceOfSatisfying(
              RoostException.class, e -> assertThat(e.failure().getHeldBack()).isTrue());
      assertThatThrownBy(() -> stuck.noteApplied(ann, Deeds.deed("write", "/saved")))
          .isInstanceOfSatisfying(RoostException.class, e -> assertThat(e.isLostReply()).isTrue());
    }
  }

  @Test
  @KnownBug("Reads are logged behind their answers, so a machine's loss takes its last ones")
  void noReadIsAnsweredUnlessTheLogHasIt() throws IOException {
    try (RpcServer silent = new RpcServer("127.0.0.1:0", "secret");
        Rpc rpc = new Rpc("secret");
        ReadRecorder recorder =
            new ReadRecorder(new MetaClient(rpc, List.of(silent.address())), () -> 1, folder)) {
      recorder.start();
      Caller ann = new Caller(Role.ANALYST, "analyst:ann");

      assertThatThrownBy(() -> recorder.note(ann, Deeds.deed("read", "/a")))
          .isInstanceOf(RoostException.class);
    }
  }
}
