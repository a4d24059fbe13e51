package roost.worker.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.folders.SpaceLedger;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.WorkerEvent;

class BookkeeperTest {
  private long free;
  private final List<WorkerEvent> sent = new ArrayList<>();
  private final SpaceLedger ledger =
      new SpaceLedger(List.of(Path.of("disk")), _ -> new SpaceLedger.Gauge(1000, free));
  private int attempts = 1;
  private final Bookkeeper bookkeeper =
      new Bookkeeper(ledger, List.of(), () -> attempts, sent::add);

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "it filled the disk and tidied up, 10, 300, 900, SPACE, 290",
    "what others gave back is not its own, 10, 900, 20, SPACE, 20",
    "it was seen low but not full, 50, 900, 900, SPACE, 850",
    "the disk never ran low, 300, 900, 900, TASK, 0",
    "a well filled disk stood still, 100, 101, 900, TASK, 0"
  })
  void aTaskThatSpeaksOfAFullDiskIsHeldAgainstTheLedger(
      String what, long least, long last, long wrote, Blame blame, long own) {
    free = least;
    ledger.watch();
    free = last;

    assertThat(bookkeeper.review(AttemptFailure.newBuilder().setUnprovenBytes(wrote).build()))
        .as(what)
        .returns(blame, AttemptFailure::getBlame)
        .returns(own, AttemptFailure::getLocalBytes);
    assertThat(sent).singleElement().returns(last, event -> event.getSpace().getRoomiestBytes());
  }

  @Test
  void anotherDiskOfTheWorkerIsSeenFullThoughTheTaskTidiesItUp() {
    Path other = Path.of("other");
    SpaceLedger two =
        new SpaceLedger(
            List.of(Path.of("work"), other),
            disk -> new SpaceLedger.Gauge(1000, disk.equals(other) ? free : 1000));
    two.watch();
    free = 1000;
    assertThat(
            new Bookkeeper(two, List.of(), () -> attempts, sent::add)
                .review(AttemptFailure.newBuilder().setUnprovenBytes(5000).build()))
        .returns(Blame.SPACE, AttemptFailure::getBlame)
        .returns(1000L, AttemptFailure::getLocalBytes);
  }

  @ParameterizedTest
  @CsvSource({"1, 500", "2, 800"})
  void tasksThatWroteLessThanIsFreeCostNoKeptOutput(int atOnce, long freeAfterwards) {
    attempts = atOnce;
    free = 500;
    ledger.open(
        SpaceLedger.Kind.KEPT,
        _ -> 1000 - free,
        _ -> {
          free += 100;
          return true;
        });
    var _ = bookkeeper.review(AttemptFailure.newBuilder().setUnprovenBytes(400).build());
    assertThat(free).isEqualTo(freeAfterwards);
  }

  @Test
  void aTaskThatOutranTheEvictionOfKeptOutputGetsItsRoomAndIsTriedAgain() {
    free = 200;
    ledger.open(
        SpaceLedger.Kind.KEPT,
        _ -> 1000 - free,
        _ -> {
          free += 100;
          return true;
        });

    assertThat(
            bookkeeper.review(AttemptFailure.newBuilder().setUnprovenBytes(200).build()).getBlame())
        .isEqualTo(Blame.CLUSTER);
    assertThat(free).isEqualTo(400);
  }
}
