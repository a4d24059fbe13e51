package roost.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The file commands in a shell, with awkward pipes, descriptors and names. */
class FileCommandsTest {
  @TempDir static Path scratch;
  private static TestCluster cluster;

  @TempDir Path work;

  @BeforeAll
  static void start() {
    cluster = TestCluster.start(scratch, "--racks=1", "--workers-per-rack=3");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void catGivesOneResultWhileAnotherIsMovedIntoPlace() throws Exception {
    for (String night : new String[] {"a", "b"}) {
      Path result = Files.createDirectory(work.resolve(night));
      for (int part = 10; part < 50; part++) {
        Files.writeString(result.resolve("part-000" + part), night.repeat(100_000));
      }
      cluster.ok("put", result, "/" + night);
    }
    Process cat = shell("roost cat /a");
    try (InputStream out = cat.getInputStream()) {
      assertThat(out.read()).isEqualTo('a');
      cluster.ok("mv", "/a", "/old");
      cluster.ok("mv", "/b", "/a");
      String rest = new String(out.readAllBytes(), UTF_8);
      assertThat(rest.chars().filter(letter -> letter == 'a').count()).isEqualTo(3_999_999);
    }
    assertThat(cat.waitFor()).isZero();
  }

  private Process shell(String script) throws IOException {
    ProcessBuilder builder = new ProcessBuilder("bash", "-c", script).directory(work.toFile());
    builder.environment().put("ROOST_CONF", cluster.dir().resolve("client.conf").toString());
    builder.environment().merge("PATH", TestCluster.CHECKOUT + "/bin:", (old, bin) -> bin + old);
    return builder.redirectErrorStream(true).start();
  }
}
