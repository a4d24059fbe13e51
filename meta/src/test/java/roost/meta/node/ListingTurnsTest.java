package roost.meta.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.wire.RoostException;
import roost.wire.access.Caller;
import roost.wire.access.Credential;
import roost.wire.access.Role;

@Timeout(120)
class ListingTurnsTest {
  private static final int LISTINGS = 100;
  private static final int ENTRIES_A_PAGE = 3000;

  private final LongWork work = new LongWork();
  private volatile boolean over;

  @ParameterizedTest
  @ValueSource(ints = {1, LISTINGS})
  void endlessListingsOfSoManyOwnersLetAnothersEnd(int owners) throws Exception {
    CountDownLatch begun = new CountDownLatch(LISTINGS);
    List<Future<Long>> endless = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        for (int i = 0; i < LISTINGS; i++) {
          String owner = "ann" + i % owners;
          endless.add(
              threads.submit(
                  () -> {
                    begun.countDown();
                    return list(owner, Long.MAX_VALUE);
                  }));
        }

        assertThat(begun.await(30, TimeUnit.SECONDS)).isTrue();
        assertThat(threads.submit(() -> list("bob", 10)).get(30, TimeUnit.SECONDS)).isEqualTo(10);
        assertThat(endless).noneMatch(Future::isDone);
      } finally {
        over = true;
      }
    }
  }

  @Test
  void slowReadersHoldFewLargePagesAndHoldUpNobody() {
    List<ListingTurns> slow =
        Stream.generate(() -> new ListingTurns(work, caller("ann"), () -> {}))
            .limit(LongWork.LARGE_PAGES)
            .toList();
    assertThat(slow).noneMatch(turns -> turns.isFull(ListingTurns.LARGE_PAGE_BYTES - 1));
    ListingTurns another = new ListingTurns(work, caller("bob"), () -> {});

    assertThat(another.isFull(ListingTurns.SMALL_PAGE_BYTES)).isTrue();
    slow.getFirst().pageIsSent();
    assertThat(another.isFull(ListingTurns.SMALL_PAGE_BYTES)).isFalse();
  }

  private static Caller caller(String owner) {
    return new Caller(Role.ANALYST, Credential.analyst(owner));
  }

  /** Its reader is so quick that sending a page never waits. */
  private long list(String owner, long pages) throws RoostException {
    long sent = 0;
    try (ListingTurns turns = new ListingTurns(work, caller(owner), () -> {})) {
      for (; sent < pages && !over; sent++) {
        for (int i = 0; i < ENTRIES_A_PAGE; i++) {
          turns.beforeEntry();
        }
        turns.endTurn();
      }
    }
    return sent;
  }
}
