package roost.consensus.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.wire.proto.LogPosition;

class HistoryTest {
  /**
   * Both sides share a start, and part after entry 10. Each letter is a later start, ten entries
   * after the last: f for a full one, r for a recovery. Both use the same terms.
   */
  @ParameterizedTest(name = "''{0}'' up to {1} under ''{2}'': {3}")
  @CsvSource({
    "'', 15, '', CONTINUED",
    "'', 10, ff, CONTINUED",
    "r, 10, f, CONTINUED",
    "'', 11, f, RIVAL",
    "f, 11, f, RIVAL",
    "fff, 35, f, RIVAL",
    "'', 11, r, GIVEN_UP",
    "'', 11, rf, GIVEN_UP",
    "f, 12, r, OUTLIVED",
    "'', 11, fr, OUTLIVED",
    "f, 11, '', OUTLIVED",
    "f, 12, rf, RIVAL",
    "r, 12, r, RIVAL",
    "r, 11, f, RIVAL",
    "f, 11, r, GIVEN_UP",
    "f, 11, rf, GIVEN_UP",
    "r, 11, r, OUTLIVED",
    "r, 11, rf, OUTLIVED",
    "r, 11, fr, RIVAL",
    "fr, 21, r, RIVAL"
  })
  void aLogIsGivenUpOnlyForAHistoryThatCameLater(
      String own, long lastIndex, String leaders, History.Fate fate) {
    assertThat(history(own, 100).fateUnder(history(leaders, 200), at(lastIndex))).isEqualTo(fate);
  }

  private static History history(String starts, long firstMark) {
    History history = History.UNMARKED.then(1, at(0), History.Kind.FULL);
    for (int i = 0; i < starts.length(); i++) {
      history =
          history.then(
              firstMark + i,
              at(10L * (i + 1)),
              starts.charAt(i) == 'r' ? History.Kind.FORCED : History.Kind.FULL);
    }
    return history;
  }

  private static LogPosition at(long index) {
    return LogPosition.newBuilder().setTerm(1 + (index - 1) / 10).setIndex(index).build();
  }
}
