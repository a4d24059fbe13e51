package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.api.BadInputException;
import roost.api.JobHeap;
import roost.scan.table.Table;
import roost.scan.table.TableRoom;

class AccountTest {
  private static final int SAMPLES = 50_000;
  private static final int SLOTS = 4;

  private final Table table;

  AccountTest(@TempDir Path folder) throws IOException {
    Cohort cohort = new Cohort(SAMPLES, 1);
    cohort.covariate("C", _ -> cohort.random.nextGaussian());
    cohort.phenotype("Y", _ -> cohort.random.nextGaussian());
    table = cohort.table(folder, cohort.phenotypes, TableRoom.AMPLE);
  }

  private Account withHeap(long bytes) {
    return new Account(table, List.of(), new Budget(bytes / SLOTS, bytes));
  }

  @Test
  void aScanWhosePartsFitOneByOneButNotTogetherIsRefused() throws BadInputException {
    withHeap(64 << 20).check();
    assertThatThrownBy(withHeap(32 << 20)::check)
        .hasMessageContaining("50000 samples don't fit")
        .hasMessageContaining("more --memory or fewer --slots");
  }

  @Test
  void anAmpleHeapGivesEveryCoreAllOfItsSlot() {
    long heap = 4L << 30;
    Account account = withHeap(heap);
    long spare = JobHeap.capacityOf(heap) - account.least() - heap / 3;
    assertThat(account.work(spare)).isEqualTo(new Work(heap / SLOTS, SLOTS));
  }

  @Test
  void aShortOneGetsSmallerBuffersAndThenFewerCores() {
    Account account = withHeap(4L << 30);
    assertThat(account.work(100 << 20).cores()).isEqualTo(SLOTS);
    assertThat(account.work(100 << 20).unit()).isBetween(25L << 20, 50L << 20);
    assertThat(account.work(15 << 20).cores()).isEqualTo(2);
    assertThat(account.work(0).cores()).isOne();
    assertThat(account.work(0).unit()).isPositive();
  }
}
