package roost.throttle;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class CacheAllowanceTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void onlyTheStartOfALongScanStaysAndTheNextJobStartsAfresh() {
    CacheAllowance allowance = new CacheAllowance(ByteBuffer.allocateDirect(CacheAllowance.BYTES));
    allowance.reset(300);
    for (int second = 0; second < 3600; second++) {
      assertThat(allowance.admits(100, (100 + second) * SECOND)).isEqualTo(second < 3);
    }
    assertThat(allowance.admits(100, 3800 * SECOND)).isTrue();
  }
}
