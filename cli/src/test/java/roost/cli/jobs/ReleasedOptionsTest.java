package roost.cli.jobs;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.wire.Versions;
import roost.wire.proto.Software;
import roost.wire.proto.UpgradeState;

class ReleasedOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "scan, --min-cases, 6",
    "scan, --hard-calls, 6",
    "scan, --student-p, 6",
    "fit, --no-loco, 6",
    "fit, --hwe, 7",
    "scan, --of-this-build, 7"
  })
  void anOptionWaitsForTheLastWorkerThatLacksIt(String command, String option, int old)
      throws IOException {
    List<String> options = List.of("--input", option);

    assertThatThrownBy(
            () ->
                ReleasedOptions.require(command, options, () -> state(old, Versions.format(), old)))
        .hasMessageContaining("lacks " + option + ".");
    ReleasedOptions.require(command, options, () -> state(old, Versions.format(), 0));
  }

  @Test
  void oneThatItsReleaseHadDoesNot() throws IOException {
    ReleasedOptions.require("scan", List.of("--min-cases"), () -> state(6, 7, 7));
    ReleasedOptions.require("scan", List.of("--min-mac"), () -> state(6, 6, 6));
  }

  private static UpgradeState state(int active, int oneWorker, int another) {
    return UpgradeState.newBuilder()
        .setActiveFormat(active)
        .putWorkers("a", Software.newBuilder().setFormat(oneWorker).build())
        .putWorkers("b", Software.newBuilder().setFormat(another).build())
        .build();
  }
}
