package roost.hadoop;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileUtil;

/** One cluster of real processes for all the tests. It ends with their JVM. */
final class Cluster {
  static final List<String> MACHINES = List.of("m1", "m2", "m3");

  /** Several JVMs of these tests may run at once. */
  private static final Path FOLDER =
      Path.of("target/cluster-" + ProcessHandle.current().pid()).toAbsolutePath();

  private static final Path LOG = Path.of(FOLDER + ".log");
  private static final String HOST =
      "127.%d.77.3:".formatted(ThreadLocalRandom.current().nextInt(1, 255));
  private static final String S3_ADDRESS = HOST + 7300;

  static {
    try {
      start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Cluster() {}

  /** An analyst's, with TLS although the cluster is on this machine. */
  static Configuration conf() {
    Configuration conf = new Configuration();
    conf.set("fs.roost.conf", clientFile("analyst").toString());
    conf.setBoolean("fs.roost.tls.always", true);
    return conf;
  }

  static Path clientFile(String role) {
    return FOLDER.resolve("keys/" + role + ".conf");
  }

  /** Whether this command of the analyst's succeeds. */
  static boolean succeeds(String... words) throws IOException {
    return roost(words).onExit().join().exitValue() == 0;
  }

  /** The audit trail of a path, as the analyst sees it. */
  static String audit(String path) throws IOException {
    return new String(
        command("audit", "--path=" + path).start().getInputStream().readAllBytes(), UTF_8);
  }

  /** Makes one of boto3's calls for a path, as the analyst. */
  static void s3(String call, String path) throws IOException {
    String script =
        """
        keys=$("$0" s3 env --write "$1") && eval "$keys" && /usr/bin/python3 -c "import boto3
        boto3.client('s3', endpoint_url='$1').$2(Bucket='roost', Key='$3')"
        """;
    ProcessBuilder shell = command("http://" + S3_ADDRESS, call, path.substring(1));
    shell.command().addAll(0, List.of("bash", "-c", script));
    // The endpoint may still be starting.
    shell
        .environment()
        .putAll(
            Map.of("AWS_MAX_ATTEMPTS", "10", "no_proxy", "*", "AWS_EC2_METADATA_DISABLED", "true"));
    Process ended = shell.redirectOutput(Redirect.appendTo(LOG.toFile())).start().onExit().join();
    assertThat(ended.exitValue()).as("see %s", LOG).isZero();
  }

  private static void start() throws IOException {
    FileUtil.fullyDelete(FOLDER.toFile());
    Files.createDirectories(FOLDER);
    Runtime.getRuntime().addShutdownHook(new Thread(Cluster::stop));
    List<String> metas = IntStream.rangeClosed(7001, 7005).mapToObj(port -> HOST + port).toList();
    assertThat(succeeds("init", "keys", "--meta=" + String.join(",", metas)))
        .as("see %s", LOG)
        .isTrue();
    String conf = "--conf=keys/node/node.conf";
    List<Process> nodes = new ArrayList<>();
    for (int i = 1; i <= metas.size(); i++) {
      nodes.add(roost("meta", conf, "--name=meta" + i, "--dir=meta" + i));
    }
    for (String name : MACHINES) {
      nodes.add(
          roost(
              "worker",
              conf,
              "--name=w" + name,
              "--machine=" + name,
              "--rack=r1",
              "--slots=1",
              "--dir=" + name,
              "--address=" + HOST + (7100 + nodes.size())));
    }
    Files.writeString(FOLDER.resolve("ready"), "Saving this takes all three workers.");
    Instant deadline = Instant.now().plusSeconds(300);
    while (!succeeds("put", "ready", "/ready")) {
      assertThat(nodes).as("see %s", LOG).allMatch(Process::isAlive);
      assertThat(Instant.now()).as("see %s", LOG).isBefore(deadline);
    }
    assertThat(
            succeeds(
                "share", "/", "--read=@everyone", "--write=@everyone", "--conf=keys/admin.conf"))
        .as("see %s", LOG)
        .isTrue();
    roost("s3", "--address=" + S3_ADDRESS);
  }

  private static Process roost(String... words) throws IOException {
    return command(words).redirectOutput(Redirect.appendTo(LOG.toFile())).start();
  }

  private static ProcessBuilder command(String... words) {
    List<String> line = new ArrayList<>(List.of(words));
    line.add(0, Path.of("../bin/roost").toAbsolutePath().toString());
    ProcessBuilder command = new ProcessBuilder(line).directory(FOLDER.toFile());
    command.environment().put("ROOST_CONF", clientFile("analyst").toString());
    return command.redirectErrorStream(true);
  }

  private static void stop() {
    ProcessHandle.current().descendants().toList().forEach(ProcessHandle::destroyForcibly);
    FileUtil.fullyDelete(FOLDER.toFile());
  }
}
