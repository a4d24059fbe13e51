package roost.folders;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.folders.SpaceLedger.Kind;
import roost.wire.proto.SpaceStatement;

/** A disk of 1,600 bytes, whose margin is 100. */
class SpaceLedgerTest {
  private static final Path DISK = Path.of("disk");

  private long free = 1600;
  private final SpaceLedger ledger =
      new SpaceLedger(List.of(DISK), _ -> new SpaceLedger.Gauge(1600, free));
  private final List<Kind> evicted = new ArrayList<>();

  @Test
  void cachesGiveWayBeforeKeptOutputAndNothingInUseDoes() {
    List.of(Kind.KEPT_IN_USE, Kind.KEPT, Kind.CACHE).forEach(this::hold400);

    assertThat(ledger.makeRoom(DISK, 1201)).isFalse();
    assertThat(evicted).as("in vain").isEmpty();
    assertThat(ledger.makeRoom(DISK, 1200)).isTrue();
    assertThat(evicted).containsExactly(Kind.CACHE, Kind.KEPT);
  }

  @Test
  void keptOutputStaysUntilTheMarginIsTouched() {
    hold400(Kind.KEPT);
    free = 100;
    ledger.watch();
    assertThat(evicted).isEmpty();
    assertThat(ledger.statement())
        .returns(500L, SpaceStatement::getRoomBytes)
        .returns(400L, SpaceStatement::getShuffleRoomBytes);

    free = 99;
    ledger.watch();
    assertThat(evicted).hasSize(1);
  }

  @Test
  void reservedBytesAreGivenOnceAndCountOnce() {
    try (var first = ledger.reserve(DISK, 1000, 0).orElseThrow()) {
      assertThat(ledger.reserve(DISK, 601, 0)).isEmpty();
      free -= 300;
      first.written(300);
      assertThat(ledger.room(DISK)).isEqualTo(600);
    }
    assertThat(ledger.room(DISK)).isEqualTo(1300);
  }

  @Test
  void aRefusedReservationFindsItsRoomAtTheNextTry() {
    hold400(Kind.KEPT);
    assertThat(ledger.reserve(DISK, 1000, 300)).isEmpty();
    ledger.watch();
    assertThat(ledger.reserve(DISK, 1000, 300)).isPresent();
  }

  private void hold400(Kind kind) {
    free -= 400;
    ledger.open(
        kind,
        _ -> evicted.contains(kind) ? 0 : 400,
        _ -> {
          if (evicted.contains(kind)) {
            return false;
          }
          free += 400;
          return evicted.add(kind);
        });
  }
}
