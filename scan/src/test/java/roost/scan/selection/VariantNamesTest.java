package roost.scan.selection;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VariantNamesTest {
  @ParameterizedTest
  @CsvSource({
    "chr1:5:A:G, 1:5:A:G",
    "01:005:a:G, 1:5:A:G",
    "23:5:A:G, X:5:A:G",
    "chr1:5:CAG:CTG, 1:6:A:T",
    "1:5:A:<DEL:ME>, 1:5:A:<DEL:ME>",
    "HLA-A*01:01:7:a:g, HLA-A*01:01:7:A:G",
    "chr:5:A:G, chr:5:A:G",
    "chr1:5:A:, chr1:5:A:",
    "chr1:5, chr1:5",
    "chr1:1234567890123:A:G, chr1:1234567890123:A:G",
    "rs7, rs7"
  })
  void aPlaceHasOneSpellingAndOtherNamesStay(String name, String usual) {
    assertThat(VariantNames.usual(name)).isEqualTo(usual);
  }
}
