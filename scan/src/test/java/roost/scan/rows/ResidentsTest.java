package roost.scan.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.api.JobHeap;
import roost.api.TaskContext;

class ResidentsTest {
  private static final int BAD_LINE = 13;

  private record Fit(int line, long heapBytes) implements Residents.Sized {
    @Override
    public long bytes() {
      return 100;
    }
  }

  private final List<Fit> fitted = new CopyOnWriteArrayList<>();
  private final List<Fit> forgotten = new CopyOnWriteArrayList<>();
  private final CountDownLatch waited = new CountDownLatch(1);
  private final TaskContext context;
  private JobHeap heap = JobHeap.AMPLE;
  private Duration idleTime = Duration.ZERO;

  ResidentsTest(@TempDir Path folder) {
    context = new MemoryTask(folder, waited::countDown).context(0);
  }

  private Residents<Fit> withHeap(long bytes) {
    return new Residents<>(
        bytes,
        100,
        heap,
        (line, heapBytes, _) -> {
          if (line == BAD_LINE) {
            throw new IOException("No such line");
          }
          fitted.add(new Fit(line, heapBytes));
          return fitted.getLast();
        },
        new Residents.Users<>() {
          @Override
          public Duration idleTime() {
            return idleTime;
          }

          @Override
          public void forget(Fit models) {
            forgotten.add(models);
          }
        });
  }

  @Test
  void aNewContigTakesThePlaceOfTheOneThatWasUsedLongestAgo() throws IOException {
    Residents<Fit> residents = withHeap(250);
    for (int line : new int[] {1, 2, 1, 3, 1}) {
      residents.lease(line, context).close();
    }
    assertThat(fitted).containsExactly(new Fit(1, 250), new Fit(2, 150), new Fit(3, 150));
    assertThat(forgotten).containsExactly(new Fit(2, 150));
  }

  @Test
  void aContigThatNearlyFitsComesInBesideAnother() throws IOException {
    Residents<Fit> residents = withHeap(190);
    try (var _ = residents.lease(1, context);
        var second = residents.lease(2, context)) {
      assertThat(second.models()).isEqualTo(new Fit(2, 90));
    }
  }

  @Test
  void aContigWithoutRoomWaitsForTheLastReducerOfAnotherAndGetsTheWholeHeap() throws Exception {
    Residents<Fit> residents = withHeap(60);
    FutureTask<Fit> second = new FutureTask<>(() -> residents.lease(2, context).models());
    try (var _ = residents.lease(1, context)) {
      residents.lease(1, context).close();
      Thread.ofPlatform().start(second);
      waited.await();
      assertThat(fitted).hasSize(1);
    }
    assertThat(second.get()).isEqualTo(new Fit(2, 60));
  }

  @Test
  void aContigDoesNotWaitForReducersThatAreStalled() throws IOException {
    Residents<Fit> residents = withHeap(60);
    idleTime = Residents.STALLED;
    try (var _ = residents.lease(1, context)) {
      assertThat(residents.lease(2, context).models()).isEqualTo(new Fit(2, 0));
    }
  }

  @Test
  void modelsTakeOnlyPartOfWhatOtherJobsLeaveAndHoldItOnlyWhileTheyAreUsed() throws IOException {
    Crowded crowded = new Crowded();
    heap = crowded;
    Residents<Fit> residents = withHeap(1000);
    try (var _ = residents.lease(1, context)) {
      assertThat(crowded.free).isEqualTo(40);
    }
    assertThat(crowded.free).isEqualTo(100);

    crowded.free = 50;
    residents.lease(1, context).close();

    assertThat(fitted).containsExactly(new Fit(1, 60), new Fit(1, 30));
  }

  private static final class Crowded implements JobHeap {
    long free = 100;

    @Override
    public long free() {
      return free;
    }

    @Override
    public long spare() {
      return free;
    }

    @Override
    public void hold(long bytes) {
      free -= bytes;
    }
  }

  @Test
  void aFitThatFailsHoldsUpNoOther() throws IOException {
    Residents<Fit> residents = withHeap(100);
    assertThatThrownBy(() -> residents.lease(BAD_LINE, context)).hasMessage("No such line");
    assertThat(residents.lease(1, context).models()).isEqualTo(new Fit(1, 100));
  }
}
