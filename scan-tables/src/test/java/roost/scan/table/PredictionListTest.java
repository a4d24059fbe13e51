package roost.scan.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PredictionListTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivesAJobsArguments(boolean isModel) {
    PredictionList list =
        new PredictionList("/pred.list", List.of("Y"), List.of("/Y.loco"), isModel);
    assertThat(PredictionList.fromArgs(list.toArgs())).isEqualTo(list);
  }
}
