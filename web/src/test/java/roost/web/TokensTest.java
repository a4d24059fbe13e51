package roost.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.web.Tokens.Scope;
import roost.wire.access.Credential;
import roost.wire.access.Security;
import roost.wire.access.Tls;

class TokensTest {
  private static final Instant NOW = Instant.ofEpochSecond(1_800_000_000);
  private static final Security NODE = Security.of("secret");
  private static final Credential ANN = NODE.expected(Credential.analyst("ann.b")).orElseThrow();

  @Test
  void aPageTokenLastsADayAndAMetricsTokenLongAfter() {
    String page = Tokens.issue(ANN, Scope.PAGE, NOW);
    String metrics = Tokens.issue(ANN, Scope.METRICS, NOW);

    assertThat(Tokens.check(page, NODE, NOW.plus(Duration.ofHours(23)))).contains(Scope.PAGE);
    assertThat(Tokens.check(page, NODE, NOW.plus(Duration.ofHours(24)))).isEmpty();
    assertThat(Tokens.check(metrics, NODE, NOW.plus(Duration.ofDays(999)))).contains(Scope.METRICS);
  }

  @Test
  void aTokenEndsWithItsCredentialAndIsGoodInOneCluster() {
    String token = Tokens.issue(ANN, Scope.METRICS, NOW);

    assertThat(Tokens.check(token, new Security("secret", Tls.ON, List.of("ann.b")), NOW))
        .isEmpty();
    assertThat(Tokens.check(token, Security.of("another"), NOW)).isEmpty();
  }

  @Test
  void aTaskCannotMakeOne() {
    assertThat(
            Tokens.check(Tokens.issue(NODE.taskCredential(1, "ann"), Scope.PAGE, NOW), NODE, NOW))
        .isEmpty();
  }

  @Test
  void noChangedTokenCounts() {
    String token = Tokens.issue(ANN, Scope.METRICS, NOW);

    assertThat(Tokens.check(token.replace("metrics", "page"), NODE, NOW)).isEmpty();
    for (int i = 0; i < token.length(); i++) {
      StringBuilder changed = new StringBuilder(token);
      changed.setCharAt(i, token.charAt(i) == '1' ? '2' : '1');
      assertThat(Tokens.check(changed.toString(), NODE, NOW)).isEmpty();
      assertThat(Tokens.check(token.substring(0, i), NODE, NOW)).isEmpty();
    }
  }
}
