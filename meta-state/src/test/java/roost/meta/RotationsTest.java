package roost.meta;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.meta.Refusals.assertRefused;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.IssueCredential;
import roost.wire.proto.Withdraw;

class RotationsTest {
  private final TestLog log = TestLog.withBlock();

  RotationsTest() throws IOException {}

  @Test
  void aSerialRisesThoughTheClockGoesBackAndOutlastsARestart() throws IOException {
    assertThat(log.run(issue(false)).getSerial()).isZero();
    long first = log.run(issue(true)).getSerial();
    log.timeMillis -= 1000;
    long second = log.run(issue(true)).getSerial();
    log.failOver();

    assertThat(second).isGreaterThan(first);
    assertThat(log.run(issue(false)).getSerial()).isEqualTo(second);
    assertThat(log.state.revocations().getSerialsMap()).isEqualTo(Map.of("ann", second));
  }

  @Test
  void aLogThatHasLostARotationGivesOutNoSerialAgain() throws IOException {
    TestLog restored = TestLog.withBlock();
    restored.timeMillis += 1000;
    assertThat(restored.run(issue(true)).getSerial())
        .isGreaterThan(log.run(issue(true)).getSerial());
  }

  @ParameterizedTest
  @CsvSource({"7, 1", "8, 3"})
  void whatAWorkerRemembersOnlyRaisesIt(int format, int rise) throws IOException {
    TestLog log = TestLog.withBlock(format);
    log.run(withdraw());
    long before = log.state.revocations().getIndex();
    for (long serial : new long[] {9, 5, 9}) {
      log.run(
          Command.newBuilder()
              .setIssueCredential(
                  IssueCredential.newBuilder().setAnalyst("ann").setRemembered(serial)));
    }

    assertThat(log.state.revocations().getSerialsMap()).isEqualTo(Map.of("ann", 9L));
    assertThat(log.state.revocations().getIndex()).isEqualTo(before + rise);
    assertThat(log.state.revocations().getWithdrawnList()).containsExactly("ann");
  }

  @Test
  void onlyARotationThatIsNotLateEndsAWithdrawal() throws IOException {
    Command late = log.stamp(issue(true).setWantedAt(log.state.lastIndex()));
    log.run(withdraw());
    assertThat(log.apply(late).getOvertaken()).isTrue();
    assertRefused(ErrorCode.DENIED, "--rotate", () -> log.run(issue(false)));

    log.run(issue(true));
    assertThat(log.state.revocations().getWithdrawnList()).isEmpty();
  }

  private static Command.Builder withdraw() {
    return Command.newBuilder().setWithdraw(Withdraw.newBuilder().setAnalyst("ann"));
  }

  private static Command.Builder issue(boolean rotate) {
    return Command.newBuilder()
        .setIssueCredential(IssueCredential.newBuilder().setAnalyst("ann").setRotate(rotate));
  }
}
