package roost.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostDiskTest {
  @TempDir Path scratch;

  @Test
  void aWorkerThatLosesItsFirstDiskRefillsTheOthersAndRunsTasks() throws Exception {
    List<String> lines = IntStream.range(0, 1_000_000).mapToObj(Integer::toString).toList();
    Path input = Files.write(scratch.resolve("input"), lines);
    try (TestCluster cluster =
        TestCluster.start(
            scratch, "--racks=1", "--workers-per-rack=3", "--disks=3", "--block-size=512k")) {
      cluster.ok("put", input, "/input");
      Path first = cluster.dir().resolve("r1w1");
      List<Path> others = Stream.of(2, 3).map(n -> Path.of(first + ".disk" + n)).toList();
      long onFirst = blocks(List.of(first));
      long onOthers = blocks(others);
      assertThat(onFirst).isPositive().isLessThan(onOthers);
      List<String> pids = pids(cluster);

      // As after an unmount, an empty folder is left.
      Files.move(first, scratch.resolve("gone"));
      Files.createDirectory(first);
      JsonObject health;
      Instant deadline = Instant.now().plus(Duration.ofMinutes(1));
      do {
        assertThat(Instant.now()).isBefore(deadline);
        health = cluster.roost("fsck", "--json").json();
      } while (health.getAsJsonArray("lost_disks").isEmpty()
          || !health.get("healthy").getAsBoolean());

      assertThat(cluster.ok("fsck").out())
          .contains("r1w1", first + ": it was emptied or unmounted");
      TestCluster.Outcome status = cluster.roost("status");
      assertThat(status.out()).contains(first + ": it was emptied");
      assertThat(status.exitCode()).isEqualTo(1);
      assertThat(blocks(others)).isEqualTo(onFirst + onOthers);
      JsonObject report =
          cluster
              .ok(
                  "stream",
                  "--input=/input",
                  "--output=/out",
                  "--mapper=cat",
                  "--reducer=wc -l",
                  "--maps=12",
                  "--reduces=1",
                  "--json")
              .json();
      assertThat(cluster.ok("cat", "/out/part-00000").out().strip()).isEqualTo("1000000");
      assertThat(report.getAsJsonObject("input_bytes").get("rack").getAsLong()).isZero();
      assertThat(pids(cluster)).isEqualTo(pids);
      assertThat(first).isEmptyDirectory();
    }
  }

  private static List<String> pids(TestCluster cluster) {
    return cluster.nodes().stream().map(node -> node.get("pid").toString()).toList();
  }

  private static long blocks(List<Path> disks) throws IOException {
    long count = 0;
    for (Path disk : disks) {
      try (Stream<Path> files = Files.walk(disk.resolve("blocks"))) {
        count += files.filter(file -> file.toString().matches(".*/\\d+\\.\\d+")).count();
      }
    }
    return count;
  }
}
