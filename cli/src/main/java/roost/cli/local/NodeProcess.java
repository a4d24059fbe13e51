package roost.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import roost.cli.nodes.Foreground;
import roost.cli.nodes.Jvm;
import roost.cli.nodes.MetaCommand;
import roost.worker.WorkerMemory;
import roost.worker.runners.Confinement;

/** The process of one node of a local cluster. */
final class NodeProcess {
  private final ClusterFolder cluster;
  private final ClusterLayout.Node node;
  private @Nullable Process launched;
  private long logStart;

  NodeProcess(ClusterFolder cluster, ClusterLayout.Node node) {
    this.cluster = cluster;
    this.node = node;
  }

  ClusterLayout.Node node() {
    return node;
  }

  Path folder() {
    return cluster.node(node.name());
  }

  /** Process ids are reused, so the recorded one counts only if it still names our folder. */
  Optional<ProcessHandle> running() {
    try {
      long pid = Long.parseLong(Files.readString(pidFile()).strip());
      String commandLine =
          new String(Files.readAllBytes(Path.of("/proc", "" + pid, "cmdline")), UTF_8);
      return commandLine.contains("\0" + folder() + "\0")
          ? ProcessHandle.of(pid)
          : Optional.empty();
    } catch (IOException | NumberFormatException gone) {
      return Optional.empty();
    }
  }

  /** Whether a signal such as SIGSTOP holds it. */
  boolean isPaused() {
    try {
      Path status = Path.of("/proc", Files.readString(pidFile()).strip(), "status");
      return Files.readString(status).contains("State:\tT");
    } catch (IOException gone) {
      return false;
    }
  }

  /** Starts it in a session of its own, so that it outlives this command and its terminal. */
  void launch(ClusterLayout layout, Confinement.Level confine) throws IOException {
    int share = Math.ceilDiv(Runtime.getRuntime().availableProcessors(), layout.workers().size());
    int slots = Math.clamp(share, 2, 8);
    int metaCores = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 4, 16);
    List<String> command = new ArrayList<>(List.of("setsid"));
    // Sized for the whole machine, each JVM's thread pools would add up to thousands of threads.
    String cores = "-XX:ActiveProcessorCount=" + (node.isMeta() ? metaCores : slots);
    List<String> options = new ArrayList<>(List.of(cores));
    WorkerMemory memory = layout.workerMemory();
    options.addAll(node.isMeta() ? List.of(MetaCommand.LEAST_HEAP) : memory.workerOptions());
    command.addAll(Jvm.command(node.role(), options));
    command.addAll(List.of("--name", node.name(), "--dir", folder().toString()));
    command.add("--conf=" + cluster.clientFile());
    command.add("--log-dir=" + cluster.logs());
    if (node.isMeta()) {
      command.addAll(layout.metaArguments());
    } else {
      command.addAll(layout.workerArguments());
      for (int disk = 0; disk < layout.extraDisks(); disk++) {
        command.add("--dir=" + folder() + ".disk" + (disk + 2));
      }
      command.addAll(List.of("--rack=" + node.rack(), "--machine=" + node.name()));
      command.addAll(List.of("--address=" + node.address(), "--slots=" + slots));
      command.add("--memory=" + memory.totalBytes());
      command.add("--shuffle-memory=" + memory.shuffleBytes());
      command.add("--confine=" + confine);
      command.add("--uplink-file=" + cluster.run().resolve(node.rack() + ".uplink"));
    }
    File log = log().toFile();
    logStart = log.length();
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(cluster.root().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log));
    launched = builder.start();
    Files.writeString(pidFile(), launched.pid() + "\n");
  }

  /** Whether a node that was just launched has finished starting. Fails if it has exited. */
  boolean started() throws IOException {
    if (launched == null) {
      return true;
    }
    boolean alive = launched.isAlive();
    try (InputStream in = Files.newInputStream(log())) {
      in.skipNBytes(logStart);
      String said = new String(in.readAllBytes(), UTF_8);
      if (!alive) {
        String end = said.substring(Math.max(0, said.length() - 2000)).strip();
        throw new IOException(node.name() + " exited while starting. From " + log() + ":\n" + end);
      }
      return said.contains(node.name() + Foreground.READY);
    }
  }

  /** What the process prints: a line when it has started, and why if it ends. */
  private Path log() {
    return cluster.logs().resolve(node.name() + ".out");
  }

  private Path pidFile() {
    return cluster.run().resolve(node.name() + ".pid");
  }
}
