package roost.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.wire.proto.EndedRight;
import roost.wire.proto.Revocations;

/** What a worker remembers of the rights that were ended. */
class KnownIdsTest {
  private static final Revocations LOST =
      list(20)
          .addWithdrawn("bob")
          .putSerials("ann", 5)
          .addEnded(EndedRight.newBuilder().setIndex(15).setFolder(3).setWho("dan"))
          .build();

  private final KnownIds known = new KnownIds("here");

  @Test
  void aLaterListOfAnotherHistoryErasesNothing() {
    Revocations told = list(1000).addWithdrawn("carl").build();
    known.learnRevocations(LOST);
    known.learnRevocations(told);

    Revocations remembered = known.toStored().getRevocations();
    assertThat(remembered.getWithdrawnList()).containsExactlyInAnyOrder("bob", "carl");
    assertThat(remembered.getSerialsMap()).isEqualTo(LOST.getSerialsMap());
    assertThat(remembered.getEndedList()).isEqualTo(LOST.getEndedList());
    assertThat(known.beyond(told)).contains(remembered);
    assertThat(known.beyond(remembered)).isEmpty();
  }

  @Test
  void aDeposedLeadersListUndoesNoReadmission() {
    Revocations told =
        LOST.toBuilder().setIndex(40).clearWithdrawn().putReadmitted("bob", 30).build();
    known.learnRevocations(LOST);
    known.learnRevocations(told);
    known.learnRevocations(LOST);

    assertThat(known.beyond(told)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {10, 20, 1000})
  void whatARecoveryLostBeforeTheUpgradeIsNotRepeatedAtItsFinish(long index) {
    EndedRight repeated = EndedRight.newBuilder().setIndex(9).setFolder(3).setWho("dan").build();
    Revocations told = list(index).addEnded(repeated).build();
    known.learnRevocations(list(20).clearFormat().addAllEnded(LOST.getEndedList()).build());
    known.learnRevocations(told.toBuilder().clearFormat().build());
    assertThat(known.beyond(told)).isEmpty();

    known.learnRevocations(told);

    assertThat(known.beyond(told)).isEmpty();
    assertThat(known.revocations().getEndedList()).containsExactly(repeated);
  }

  @Test
  void butABackupFromBeforeTheFinishStillLacksALaterRevocation() {
    Revocations restored = list(1000).clearFormat().build();
    known.learnRevocations(LOST);
    known.learnRevocations(restored);

    assertThat(known.beyond(restored).orElseThrow().getEndedList()).isEqualTo(LOST.getEndedList());
  }

  private static Revocations.Builder list(long index) {
    return Revocations.newBuilder().setIndex(index).setReadmittedSince(0).setFormat(8);
  }
}
