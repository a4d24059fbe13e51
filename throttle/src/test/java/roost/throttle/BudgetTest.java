package roost.throttle;

import static org.assertj.core.api.Assertions.assertThat;
import static roost.wire.proto.Traffic.FOREGROUND;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class BudgetTest {
  private static final long MILLI = 1_000_000;
  private static final long START = 5_000_000 * MILLI;

  private final Budget budget = new Budget(ByteBuffer.allocateDirect(Budget.BYTES));

  @Test
  void onlyAnAccessThatDoesNotContinueTheLastPaysASeek() {
    budget.configure(0, 8);
    budget.dropBookings(START);
    assertThat(end(1, 0, 100)).isEqualTo(START + 8 * MILLI);
    assertThat(end(1, 100, 50)).isEqualTo(START);
    assertThat(end(2, 150, 50)).isEqualTo(START + 16 * MILLI);
    assertThat(end(2, 0, 50)).isEqualTo(START + 24 * MILLI);
  }

  private long end(long fileId, long offset, long bytes) {
    return budget.bookAccess(FOREGROUND, fileId, offset, bytes, START).end();
  }
}
