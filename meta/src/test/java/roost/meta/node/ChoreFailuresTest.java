package roost.meta.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

class ChoreFailuresTest {
  @Test
  void aRefusalIsToldOnceAMinuteUnlessItIsTheEndOfTheTerm() {
    ChoreFailures failures = new ChoreFailures();
    RoostException refusal = new RoostException(ErrorCode.INTERNAL, "broken");

    assertThat(failures.deservesWarning(new RoostException(ErrorCode.NOT_LEADER, ""), 0)).isFalse();
    assertThat(failures.deservesWarning(refusal, 0)).isTrue();
    assertThat(failures.deservesWarning(refusal, Duration.ofSeconds(59).toNanos())).isFalse();
    assertThat(failures.deservesWarning(refusal, Duration.ofSeconds(60).toNanos())).isTrue();
  }
}
