package roost.cli.local;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import roost.client.ClientConfig;
import roost.wire.RoostException;
import roost.wire.members.Census;
import roost.wire.proto.ErrorCode;
import roost.wire.rpc.Rpc;
import roost.worker.runners.Confinement;

/** Starts, inspects and stops the processes of a local cluster. */
final class LocalCluster implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(25);
  private static final Duration START_PATIENCE = Duration.ofMinutes(2);

  /** A worker may take 30 s to save its kept shuffles. */
  private static final Duration STOP_PATIENCE = Duration.ofSeconds(35);

  private final ClusterFolder folder;
  private final ClusterLayout layout;
  private final List<NodeProcess> processes;
  private final Rpc rpc;

  LocalCluster(ClusterFolder folder) throws IOException {
    this.folder = folder;
    layout = ClusterLayout.load(folder.layout());
    processes = layout.nodes().stream().map(node -> new NodeProcess(folder, node)).toList();
    rpc = new Rpc(ClientConfig.load(folder.clientFile()).secret());
  }

  List<NodeStatus> status() {
    Map<String, String> addresses =
        layout.metas().stream()
            .collect(toMap(ClusterLayout.Node::name, ClusterLayout.Node::address));
    return NodeStatus.of(processes, Census.take(addresses, rpc));
  }

  boolean anyRunning() {
    return processes.stream().anyMatch(process -> process.running().isPresent());
  }

  /** Starts the nodes that are down, and waits until they serve. Returns how many there were. */
  int start() throws IOException, InterruptedException {
    List<NodeProcess> down = processes.stream().filter(p -> p.running().isEmpty()).toList();
    // Hundreds of JVMs starting at once would starve each other past every timeout.
    int atOnce = Math.max(layout.metas().size() + 3, Runtime.getRuntime().availableProcessors());
    Deque<NodeProcess> waiting = new ArrayDeque<>(down);
    List<NodeProcess> starting = new ArrayList<>();
    Confinement.Level confine = confinement();
    long lastProgress = System.nanoTime();
    while (!waiting.isEmpty() || !starting.isEmpty() || !serving(down)) {
      while (!waiting.isEmpty() && starting.size() < atOnce) {
        starting.add(waiting.remove());
        starting.getLast().launch(layout, confine);
      }
      for (NodeProcess process : List.copyOf(starting)) {
        if (process.started()) {
          starting.remove(process);
          lastProgress = System.nanoTime();
        }
      }
      if (System.nanoTime() - lastProgress > START_PATIENCE.toNanos()) {
        throw notReady();
      }
      Thread.sleep(POLL);
    }
    return down.size();
  }

  /** Its one user owns the secret anyway, so a machine that can't hide it may still run jobs. */
  private static Confinement.Level confinement() throws IOException, InterruptedException {
    Optional<String> obstacle = Confinement.obstacle(Confinement.Level.FILES);
    obstacle.ifPresent(
        why -> System.err.println("Jobs will be able to read the cluster's folder: " + why));
    return obstacle.isEmpty() ? Confinement.Level.FILES : Confinement.Level.OFF;
  }

  private boolean serving(List<NodeProcess> started) throws IOException {
    for (NodeProcess process : started) {
      process.started();
    }
    List<NodeStatus> statuses = status();
    return statuses.stream().anyMatch(NodeStatus::leader)
        && statuses.stream()
            .allMatch(node -> node.waitingFor().isEmpty() || !started.contains(node.process()));
  }

  private RoostException notReady() {
    String nodes =
        status().stream()
            .filter(node -> !node.waitingFor().isEmpty())
            .limit(10)
            .map(node -> "\n  " + node.process().node().name() + ": " + node.waitingFor())
            .collect(joining());
    return new RoostException(
        ErrorCode.UNAVAILABLE,
        "The cluster is not ready. Its nodes were left running, with logs in "
            + folder.logs()
            + nodes);
  }

  /** Stops every node and its tasks. A paused one ignores the polite signal, and is killed. */
  void stop() throws InterruptedException {
    processes.forEach(process -> process.running().ifPresent(ProcessHandle::destroy));
    long start = System.nanoTime();
    while (anyRunning()) {
      boolean overdue = System.nanoTime() - start > STOP_PATIENCE.toNanos();
      for (NodeProcess process : processes) {
        if (overdue || process.isPaused()) {
          process.running().ifPresent(ProcessHandle::destroyForcibly);
        }
      }
      Thread.sleep(POLL);
    }
  }

  @Override
  public void close() {
    rpc.close();
  }
}
