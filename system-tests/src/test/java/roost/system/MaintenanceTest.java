package roost.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code roost maintain}, on real processes whose repair delay is a second. */
class MaintenanceTest {
  @TempDir Path scratch;

  @Test
  void machinesStopAndRollWithoutRepair() throws Exception {
    try (TestCluster cluster = TestCluster.start(scratch, "--block-size=1m", "--repair-delay=1")) {
      Path cohort = scratch.resolve("cohort");
      cluster.ok("generate", cohort, "--bytes=10m", "--files=100");
      cluster.ok("put", cohort, "/cohort");
      assertThat(cluster.ok("maintain", "--plan").out().lines()).hasSize(9);
      assertThat(cluster.roost("maintain", "r9w9").err()).contains("no worker named");
      assertThat(cluster.roost("maintain", "r1w1", "--minutes=2000").exitCode()).isEqualTo(2);

      cluster.ok("maintain", "--wait", "r1w1");
      TestCluster.Outcome partner = cluster.roost("maintain", "r1w2");
      assertThat(partner.exitCode()).isEqualTo(5);
      assertThat(partner.err()).contains("r1w1 and r1w2 hold copies of the same data");
      TestCluster.kill(cluster.processes(List.of("r1w1")));
      cluster.awaitInOutput("maintenance  silent; 15 min left", "status");
      cluster.ok("put", cohort, "/meanwhile");
      cluster.startNodes();
      cluster.ok("maintain", "--end", "r1w1");

      List<ProcessHandle> before = cluster.processes(List.of("meta2", "r2w1"));
      TestCluster.Outcome roll =
          cluster.ok("maintain", "--roll", restart(cluster), "r2w1", "meta2");
      assertThat(roll.out()).containsSubsequence("Wave 1: meta2", "Wave 2: r2w1", "All have");
      assertThat(before).noneMatch(ProcessHandle::isAlive);
      cluster.ok("status");
      assertNoRepair(cluster);

      TestCluster.Outcome failed = cluster.roost("maintain", "--roll", "false", "r1w1", "r2w2");
      assertThat(failed.exitCode()).isEqualTo(1);
      assertThat(failed.out()).contains("Wave 1").doesNotContain("Wave 2");
      assertThat(failed.err()).contains("The command failed", "Left to restart: r1w1 r2w2");
    }
  }

  @Test
  void oneMetadataNodeMayStopAndARollLeavesOthersMaintenanceAlone() throws Exception {
    try (TestCluster cluster = TestCluster.start(scratch)) {
      String leader = cluster.leader();
      List<String> others =
          Stream.of("meta1", "meta2", "meta3").filter(name -> !name.equals(leader)).toList();
      cluster.ok("maintain", "--wait", others.get(0));
      TestCluster.kill(cluster.processes(List.of(leader)));
      cluster.startNodes();
      for (String command : List.of("maintain", "can-stop")) {
        TestCluster.Outcome second = cluster.roost(command, others.get(1));
        assertThat(second.exitCode()).isEqualTo(5);
        assertThat(second.err()).contains(others.get(0) + " is in maintenance");
      }
      assertThat(cluster.roost("maintain", "--roll", "false", others.get(0)).out())
          .contains("Passed over");
      cluster.ok("maintain", "--end", others.get(0));
      cluster.ok("maintain", "--wait", others.get(1));

      String meanwhile =
          "'%s' maintain --wait --minutes 600 r1w1 --conf '%s'; "
              .formatted(
                  TestCluster.CHECKOUT.resolve("bin/roost"), cluster.dir().resolve("client.conf"));
      cluster.ok("maintain", "--roll", meanwhile + restart(cluster), "r1w1");
      assertThat(cluster.roost("status").out()).containsPattern("r1w1.*maintenance");
    }
  }

  private static String restart(TestCluster cluster) {
    StringBuilder script = new StringBuilder("case $ROOST_NODES in ");
    cluster
        .nodes()
        .forEach(
            node ->
                script.append(
                    "%s) pid=%s;; ".formatted(node.get("name").getAsString(), node.get("pid"))));
    return script
        + "esac; kill -9 $pid; sleep 1; '%s' cluster start --dir '%s'"
            .formatted(TestCluster.CHECKOUT.resolve("bin/roost"), cluster.dir());
  }

  private static void assertNoRepair(TestCluster cluster) throws IOException {
    try (Stream<Path> logs = Files.list(cluster.dir().resolve("logs"))) {
      assertThat(logs.filter(log -> log.getFileName().toString().startsWith("meta")))
          .isNotEmpty()
          .allSatisfy(log -> assertThat(log).content().doesNotContain("to repair"));
    }
  }
}
