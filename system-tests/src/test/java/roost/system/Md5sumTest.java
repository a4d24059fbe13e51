package roost.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class Md5sumTest {
  private static final int FILES = 6000;

  @TempDir Path scratch;

  @Test
  void itsLinesCheckACopyWithOddNamesAndOutlastTheirListing() throws Exception {
    Path odd = Files.createDirectory(scratch.resolve("odd"));
    List<String> names = List.of("a\tb", "c\\\td", "e\033\177", "f\ng");
    for (String name : names) {
      Files.writeString(odd.resolve(name), name);
    }
    // Long paths make a listing that no socket's buffers hold.
    Path deep =
        Files.createDirectories(scratch.resolve("large/" + ("n".repeat(250) + "/").repeat(14)));
    for (int i = 0; i < FILES; i++) {
      Files.writeString(deep.resolve("" + i), "" + i);
    }
    try (TestCluster cluster = TestCluster.start(scratch, "--racks=1", "--workers-per-rack=3")) {
      cluster.ok("put", odd, "/odd");
      cluster.ok("put", scratch.resolve("large"), "/large");

      Process check = shell(cluster, "roost md5sum /odd | (cd odd && md5sum -c --strict)");
      String said = new String(check.getInputStream().readAllBytes(), UTF_8);
      assertThat(check.waitFor()).as(said).isZero();
      assertThat(said.lines().filter(line -> line.endsWith(": OK"))).hasSameSizeAs(names);

      Process sums = shell(cluster, "roost md5sum /large");
      try (InputStream out = sums.getInputStream()) {
        assertThat(out.read()).isNotNegative();
        cluster.stopNodes();
        assertThat(new String(out.readAllBytes(), UTF_8).lines().count()).isEqualTo(FILES);
      }
      assertThat(sums.waitFor()).isZero();
    }
  }

  private Process shell(TestCluster cluster, String script) throws IOException {
    ProcessBuilder builder = new ProcessBuilder("bash", "-c", script).directory(scratch.toFile());
    builder.environment().put("ROOST_CONF", cluster.dir().resolve("client.conf").toString());
    builder.environment().merge("PATH", TestCluster.CHECKOUT + "/bin:", (old, bin) -> bin + old);
    return builder.redirectErrorStream(true).start();
  }
}
