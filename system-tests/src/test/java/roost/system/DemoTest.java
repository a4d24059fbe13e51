package roost.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoTest {
  @Test
  void theDemoChecksItsAnswerAndShowsHitsAndLocality(@TempDir Path scratch) {
    TestCluster.Outcome demo = TestCluster.unstarted(scratch).ok("demo");

    assertThat(demo.out()).contains("rows are right", "Top hits");
    assertThat(demo.err()).contains("succeeded after", "% local", "% same rack", "% remote");
  }
}
