package roost.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import roost.cli.nodes.Foreground;

/** Runs bash scripts and S3 endpoints beside a cluster, in its scratch folder. */
final class Shell implements AutoCloseable {
  private final Path scratch;
  private final TestCluster cluster;
  private final List<Process> endpoints = new ArrayList<>();

  Shell(Path scratch, TestCluster cluster) {
    this.scratch = scratch;
    this.cluster = cluster;
  }

  /** The line that runs one of the checks of a script in resources/s3. */
  static String python(String script, String check) {
    Path file = TestCluster.CHECKOUT.resolve("system-tests/src/test/resources/s3/" + script);
    return "/usr/bin/python3 -B '%s' %s\n".formatted(file, check);
  }

  /** Starts an endpoint on a free port of the loopback, and returns its URL. */
  String serve(String arguments) throws Exception {
    Path log = Files.createTempFile(scratch, "endpoint", "");
    Process endpoint =
        bash("exec roost " + arguments + " --address 127.0.0.1:0")
            .redirectError(log.toFile())
            .start();
    endpoints.add(endpoint);
    while (!Files.readString(log).contains(Foreground.READY)) {
      assertThat(endpoint.waitFor(50, TimeUnit.MILLISECONDS)).as(Files.readString(log)).isFalse();
    }
    return Files.readString(log).replaceFirst("(?s).*(https?://\\S+).*", "$1");
  }

  String run(String script) throws Exception {
    Path out = Files.createTempFile(scratch, "out", "");
    Path err = Files.createTempFile(scratch, "err", "");
    Process shell = bash(script).redirectOutput(out.toFile()).redirectError(err.toFile()).start();
    if (!shell.waitFor(10, TimeUnit.MINUTES)) {
      shell.descendants().forEach(ProcessHandle::destroyForcibly);
    }
    assertThat(shell.waitFor())
        .as("%s%n%s%s", script, Files.readString(out), Files.readString(err))
        .isZero();
    return Files.readString(out);
  }

  /** No proxy, profile or credential of the machine reaches a client, and none looks for any. */
  private ProcessBuilder bash(String script) throws IOException {
    Path file = Files.writeString(Files.createTempFile(scratch, "script", ""), script);
    ProcessBuilder builder = new ProcessBuilder("bash", "-euo", "pipefail", file.toString());
    Map<String, String> environment = builder.directory(scratch.toFile()).environment();
    environment.keySet().retainAll(List.of("JAVA_HOME"));
    environment.put("PATH", TestCluster.CHECKOUT.resolve("bin") + ":" + System.getenv("PATH"));
    environment.put("HOME", scratch.toString());
    environment.put("LC_ALL", "C.UTF-8");
    environment.put("AWS_EC2_METADATA_DISABLED", "true");
    environment.put("ROOST_CONF", cluster.dir().resolve("client.conf").toString());
    return builder;
  }

  @Override
  public void close() {
    endpoints.forEach(Process::destroyForcibly);
  }
}
