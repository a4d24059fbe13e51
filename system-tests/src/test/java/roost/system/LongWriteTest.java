package roost.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.client.RoostClient;

/** One write stays open while every worker that took its first bytes goes for good. */
class LongWriteTest {
  @TempDir Path scratch;

  @Test
  void aWriteOutlivesADeathAndADrainAndClosesOnThreeLiveMachines() throws Exception {
    byte[] content = new byte[30 << 20];
    new Random(1).nextBytes(content);
    try (TestCluster cluster =
            TestCluster.start(scratch, "--racks=1", "--workers-per-rack=3", "--block-size=4m");
        RoostClient client = cluster.client()) {
      try (OutputStream out = client.create("/long")) {
        out.write(content, 0, 25 << 20);
        cluster.startNodes("--add-workers=r1,r1,r1");
        destroy(cluster, "r1w1");
        cluster.ok("drain", "r1w2", "r1w3");
        destroy(cluster, "r1w2", "r1w3");
        out.write(content, 25 << 20, 5 << 20);
      }

      destroy(cluster, "r1w4", "r1w5");
      try (InputStream in = client.open("/long")) {
        assertThat(Arrays.mismatch(in.readAllBytes(), content)).isEqualTo(-1);
      }
    }
  }

  @Test
  void aCloseJustAfterADeathDoesNotCountOnTheDeadWorker() throws Exception {
    byte[] content = new byte[25 << 20];
    new Random(2).nextBytes(content);
    try (TestCluster cluster =
            TestCluster.start(scratch, "--racks=1", "--workers-per-rack=3", "--block-size=4m");
        RoostClient client = cluster.client()) {
      try (OutputStream out = client.create("/long")) {
        out.write(content);
        cluster.startNodes("--add-workers=r1");
        destroy(cluster, "r1w1");
      }

      destroy(cluster, "r1w2", "r1w3");
      try (InputStream in = client.open("/long")) {
        assertThat(Arrays.mismatch(in.readAllBytes(), content)).isEqualTo(-1);
      }
    }
  }

  private static void destroy(TestCluster cluster, String... workers) {
    for (JsonObject node : cluster.nodes()) {
      if (List.of(workers).contains(node.get("name").getAsString())) {
        ProcessHandle process = ProcessHandle.of(node.get("pid").getAsLong()).orElseThrow();
        process.destroyForcibly();
        process.onExit().join();
      }
    }
  }
}
