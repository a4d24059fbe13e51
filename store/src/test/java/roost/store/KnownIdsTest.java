package roost.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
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

  private static Revocations.Builder list(long index) {
    return Revocations.newBuilder().setIndex(index).setReadmittedSince(0).setFormat(8);
  }
}
