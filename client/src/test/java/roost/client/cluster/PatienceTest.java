package roost.client.cluster;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PatienceTest {
  private final Patience patience = new Patience(ofMillis(40));

  @Test
  void aFewSlowTransfersDoNotLengthenIt() {
    assertThat(after(20, 20, 20, 20, 2000)).isBetween(ofMillis(40), ofMillis(100));
  }

  @Test
  void itOutlastsTransfersThatAreAllSlow() {
    after(1);
    assertThat(after(2000, 2500)).isGreaterThan(Duration.ofSeconds(5));
  }

  private Duration after(long... millis) {
    for (int i = 0; i < 100; i++) {
      patience.took(ofMillis(millis[i % millis.length]).toNanos());
    }
    return patience.current();
  }
}
