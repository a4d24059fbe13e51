package roost.meta.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReapBudgetTest {
  private final ReapBudget budget = new ReapBudget();

  @Test
  void costlyWorkGetsShortEntriesUntilItIsOver() {
    int usual = budget.next();
    Duration costOfOne = Duration.ofNanos(200_000);
    budget.took(costOfOne.multipliedBy(usual));
    assertThat(costOfOne.multipliedBy(budget.next())).isLessThan(Duration.ofMillis(100));

    budget.took(Duration.ofMillis(1));
    assertThat(budget.next()).isEqualTo(usual);
  }

  @Test
  void aSlowLogDoesNotStopReaping() {
    budget.took(Duration.ofHours(1));
    assertThat(budget.next()).isGreaterThan(100);
  }
}
