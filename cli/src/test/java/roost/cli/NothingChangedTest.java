package roost.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import roost.cli.access.CredentialCommand;
import roost.wire.RoostException;
import roost.wire.methods.AccessMethods;
import roost.wire.methods.MemberMethods;
import roost.wire.methods.MetaMethods;
import roost.wire.methods.SchedulerMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Reply;
import roost.wire.rpc.RpcServer;

/** Exit code 5 says that nothing changed, so a refusal that follows a change must not give it. */
class NothingChangedTest {
  private final RpcServer leader = new RpcServer("127.0.0.1:0", "secret");
  private final AtomicBoolean asked = new AtomicBoolean();
  private final Path conf;

  NothingChangedTest(@TempDir Path folder) throws IOException {
    conf = folder.resolve("client.conf");
    Files.writeString(conf, "meta=" + leader.address() + "\nsecret=secret\n");
  }

  @AfterEach
  void stop() throws IOException {
    leader.close();
  }

  @Test
  void aSubmittedJobThatCannotBeFollowedHasAnUnknownOutcome() {
    leader.handle(MetaMethods.LOG_CLOCK, _ -> Reply.getDefaultInstance());
    leader.handle(MetaMethods.MUTATE, _ -> Reply.getDefaultInstance());
    leader.handle(
        SchedulerMethods.JOB_STATUS,
        _ -> {
          throw new RoostException(ErrorCode.DENIED, "withdrawn");
        });
    leader.start();

    assertThat(roost("stream", "--input", "/in", "--mapper", "true", "--output", "/out"))
        .isEqualTo(6);
    assertThat(roost("job", "wait", "1")).isEqualTo(5);
  }

  @Test
  void soHasAReplacementWhoseReplyWasLost() {
    leader.handle(
        MemberMethods.REPLACE,
        _ -> {
          throw lostReplyThenRefusals();
        });
    leader.start();

    assertThat(roost("meta", "replace", "meta1", "127.0.0.1:1")).isEqualTo(6);
    assertThat(roost("meta", "replace", "meta1", "127.0.0.1:1")).isEqualTo(5);
  }

  @Test
  void soHasARecoveryWhoseReplyWasLost() {
    leader.handle(
        MemberMethods.RECOVER,
        _ -> {
          throw lostReplyThenRefusals();
        });
    leader.start();

    assertThat(roost("meta", "recover")).isEqualTo(6);
    assertThat(roost("meta", "recover")).isEqualTo(5);
  }

  @Test
  void soHasARotationThatAnotherOvertook() {
    leader.handle(MetaMethods.LOG_CLOCK, _ -> Reply.getDefaultInstance());
    leader.handle(MetaMethods.MUTATE, _ -> Reply.newBuilder().setSerial(1).build());
    leader.handle(
        AccessMethods.PEOPLE,
        _ -> {
          throw new RoostException(ErrorCode.DENIED, "replaced");
        });
    leader.start();
    String file = conf.resolveSibling("ann.conf").toString();
    CommandLine rotation = new CommandLine(new CredentialCommand());
    rotation.parseArgs("ann", file, "--rotate", "--conf", conf.toString());

    assertThatThrownBy(rotation.<CredentialCommand>getCommand()::call)
        .hasMessageContaining("another rotation")
        .matches(refusal -> ((RoostException) refusal).code() == ErrorCode.INTERNAL);
  }

  private RoostException lostReplyThenRefusals() {
    return new RoostException(
        asked.getAndSet(true) ? ErrorCode.UNAVAILABLE : ErrorCode.CONNECTION_LOST, "no answer");
  }

  private int roost(String... words) {
    List<String> args = new ArrayList<>(List.of(words));
    args.addAll(List.of("--conf", conf.toString()));
    return Main.run(args.toArray(String[]::new));
  }
}
