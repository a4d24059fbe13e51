package roost.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterLifeTest {
  @TempDir Path scratch;

  @Test
  void filesAndJobsOutliveAStopAndTheScanRepeatsByteForByte() throws IOException {
    Path cohort = scratch.resolve("cohort");
    try (TestCluster cluster = TestCluster.start(scratch, "--racks=3", "--block-size=1m")) {
      String options = cluster.ok("generate", cohort, "--bytes=30m", "--files=200").out();
      cluster.ok("put", cohort, "/cohort");
      JsonObject first = scan(cluster, options, "/first");
      JsonObject input = first.getAsJsonObject("input_bytes");
      assertThat(first.get("state").getAsString()).isEqualTo("succeeded");
      assertThat(input.get("local").getAsLong()).isPositive();

      cluster.stopNodes();
      assertThat(cluster.nodes()).hasSize(11).allMatch(node -> has(node, "state", "down"));
      for (String log : List.of("meta1.0.log", "meta1.out", "r1w1.0.log")) {
        assertThat(cluster.dir().resolve("logs/" + log)).content().contains("it got SIGTERM");
      }
      TestCluster.Outcome stopped = cluster.roost("status");
      assertThat(stopped.exitCode()).isEqualTo(1);
      assertThat(stopped.out().lines().filter(line -> line.contains("silent"))).hasSize(5);
      cluster.startNodes("--disk-mib-s=200", "--disk-seek-ms=1", "--uplink-mib-s=100");
      List<JsonObject> nodes = cluster.nodes();
      assertThat(nodes).allMatch(node -> has(node, "state", "up"));
      assertThat(nodes).filteredOn(node -> has(node, "leader", "true")).hasSize(1);
      assertThat(cluster.roost("status", "--json").out().lines())
          .hasSize(11)
          .anyMatch(line -> line.contains("\"state\":\"leader\""))
          .anyMatch(line -> line.contains("\"name\":\"r3w2\",\"rack\":\"r3\""));

      assertThat(cluster.ok("job", "list").out()).contains("succeeded", "/first");
      scan(cluster, options, "/second");
      cluster.ok("get", "/first", scratch.resolve("first"));
      cluster.ok("get", "/second", scratch.resolve("second"));
      cluster.ok("verify", cohort, scratch.resolve("first"));
      for (String part : List.of("part-00000", "part-00001", "part-00002")) {
        assertThat(scratch.resolve("second/" + part))
            .hasSameBinaryContentAs(scratch.resolve("first/" + part));
      }
    }
  }

  @Test
  void writesAreRefusedWithFewerThanThreeMachines() throws IOException {
    Path file = Files.writeString(scratch.resolve("file"), "precious");
    try (TestCluster cluster = TestCluster.start(scratch, "--racks=1", "--workers-per-rack=2")) {
      TestCluster.Outcome put = cluster.roost("put", file, "/file");

      assertThat(put.exitCode()).isEqualTo(5);
      assertThat(put.err()).contains("machines");
      assertThat(cluster.roost("ls", "/file").exitCode()).isEqualTo(3);
      assertThat(cluster.roost("cluster", "start", "--dir", cluster.dir(), "--racks=2").exitCode())
          .isEqualTo(2);
    }
  }

  private static JsonObject scan(TestCluster cluster, String options, String output) {
    String command =
        "scan --input /cohort/vcf --pheno /cohort/pheno.tsv --reduces 3 --json --output ";
    return cluster.ok((Object[]) (command + output + " " + options.strip()).split(" ", -1)).json();
  }

  private static boolean has(JsonObject node, String field, String value) {
    return node.get(field).getAsString().equals(value);
  }
}
