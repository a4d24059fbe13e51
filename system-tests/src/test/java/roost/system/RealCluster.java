package roost.system;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import roost.client.ClientConfig;

/** A cluster that is set up as on separate machines, from {@code roost init}, but on loopback. */
final class RealCluster implements AutoCloseable {
  final TestCluster commands;
  final Path keys;
  final List<String> metas;
  final List<String> workers;
  final List<Process> nodes = new ArrayList<>();
  private final Path scratch;

  RealCluster(Path scratch) {
    this.scratch = scratch;
    commands = TestCluster.unstarted(scratch);
    keys = scratch.resolve("keys");
    ThreadLocalRandom random = ThreadLocalRandom.current();
    String host = "127." + random.nextInt(1, 255) + "." + random.nextInt(256) + ".2:";
    metas = IntStream.range(7001, 7006).mapToObj(port -> host + port).toList();
    workers = IntStream.range(7101, 7104).mapToObj(port -> host + port).toList();
    commands.ok("init", keys, "--meta", String.join(",", metas));
  }

  Path nodeFile() {
    return keys.resolve("node/node.conf");
  }

  Path nodeFolders() {
    return scratch.resolve("nodes");
  }

  ClientConfig config(String file) throws IOException {
    return ClientConfig.load(keys.resolve(file));
  }

  /** The rack and the slots come from the file. A flag overrides its folder. */
  void start() throws IOException {
    Files.writeString(nodeFile(), "worker.rack=r1\nworker.slots=2\nworker.dir=unused\n", APPEND);
    Files.createDirectories(nodeFolders());
    for (int i = 1; i <= metas.size(); i++) {
      launch("meta", "meta" + i);
    }
    for (int i = 1; i <= workers.size(); i++) {
      launch("worker", "w" + i, "--machine=w" + i, "--address=" + workers.get(i - 1));
    }
    TestCluster.Outcome status;
    do {
      assertThat(nodes).as("logs are in %s", nodeFolders()).allMatch(Process::isAlive);
      status = commands.roost("status", "--conf", keys.resolve("analyst.conf"));
    } while (status.exitCode() != 0 || !workers.stream().allMatch(status.out()::contains));
  }

  private void launch(String role, String name, String... flags) throws IOException {
    List<String> line = new ArrayList<>(List.of(TestCluster.CHECKOUT + "/bin/roost", role));
    line.addAll(List.of("--conf=" + nodeFile(), "--name=" + name));
    line.add("--dir=" + nodeFolders().resolve(name));
    line.addAll(List.of(flags));
    ProcessBuilder service = new ProcessBuilder(line);
    // As systemd does for the shipped units.
    service.environment().put("STATE_DIRECTORY", nodeFolders().toString());
    nodes.add(
        service
            .directory(keys.resolve("node").toFile())
            .redirectErrorStream(true)
            .redirectOutput(nodeFolders().resolve(name + ".log").toFile())
            .start());
  }

  @Override
  public void close() {
    List<ProcessHandle> all = new ArrayList<>();
    for (Process node : nodes) {
      node.descendants().forEach(all::add);
      all.add(node.toHandle());
    }
    all.forEach(ProcessHandle::destroyForcibly);
    nodes.forEach(node -> node.onExit().join());
  }
}
