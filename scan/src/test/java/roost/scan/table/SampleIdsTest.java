package roost.scan.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SampleIdsTest extends TableFixture {
  @ParameterizedTest
  @CsvSource({
    "007, 0",
    "7, -1",
    "f_007, 0",
    "g_007, -1",
    "0_007, -1",
    "f_1_a_b, 1",
    "A_B, 3",
    "a_B, -1"
  })
  void matchesTheExactIidAndElseFidIid(String vcfId, int row) throws IOException {
    text("FID IID Y\nf 007 1\nf_1 a_b 5\nA B 3\n0 A_B 4\n");
    assertThat(read().rowOf(vcfId)).isEqualTo(row);
  }

  @ParameterizedTest
  @CsvSource({"0_B, 1", "B_B, 1", "A_B, -1"})
  void withoutFidMatchesWhatPlinkWouldHaveTaken(String vcfId, int row) throws IOException {
    columns("Y 1 5");
    assertThat(read().rowOf(vcfId)).isEqualTo(row);
  }

  @Test
  void refusesAnIdThatFitsTwoRows() throws IOException {
    text("FID IID Y\na b_c 1\na_b c 5\n");
    Table table = read();
    assertThatThrownBy(() -> table.rowOf("a_b_c")).hasMessageContainingAll("IID b_c", "IID c");
  }

  @Test
  void aSampleMayBeNamedLikeAStatistic() throws IOException {
    text("IID,Y\nS1,1.5\nSEM,4\nSUM 149,3\nS4,2\nS5,7\n");
    assertThat(ids(read())).contains("SEM", "SUM 149");
  }
}
