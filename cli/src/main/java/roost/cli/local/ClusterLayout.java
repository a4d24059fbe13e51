package roost.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import roost.cli.nodes.ClusterSettings;
import roost.cli.nodes.MemoryOptions;
import roost.folders.Syncs;
import roost.worker.WorkerMemory;

/**
 * What a local cluster consists of, as kept in its folder.
 *
 * @param metaArguments the settings that its metadata nodes start with
 * @param workerArguments the throttles that its workers start with
 * @param extraDisks how many disks each worker has beside its first
 * @param memoryBytes of each worker, if the user gave it
 * @param shuffleBytes of each worker, if the user gave it
 */
record ClusterLayout(
    int version,
    List<Node> nodes,
    List<String> metaArguments,
    List<String> workerArguments,
    int extraDisks,
    @Nullable Long memoryBytes,
    @Nullable Long shuffleBytes) {
  private static final int VERSION = 1;
  // Below the range from which the kernel picks ports for outgoing connections.
  private static final int FIRST_PORT = 21_000;

  /** What a metadata node of a local cluster usually takes. */
  private static final long META_BYTES = 512 << 20;

  /**
   * Memory is taken only when used, so many mostly idle workers may be promised more than there is.
   */
  private static final long LEAST_SHARE_BYTES = 2L << 30;

  record Node(String name, String role, String rack, String address) {
    boolean isMeta() {
      return role.equals("meta");
    }
  }

  /** Each cluster has a loopback address of its own, so its ports stay free while it is stopped. */
  static ClusterLayout create(int racks, int workersPerRack) throws IOException {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    String host = "127." + random.nextInt(1, 255) + "." + random.nextInt(256) + ".1";
    List<Node> nodes = new ArrayList<>();
    int port = FIRST_PORT;
    for (int i = 0; i < ClusterSettings.MEMBERS; i++) {
      port = freePort(host, port + 1);
      nodes.add(new Node("meta" + (i + 1), "meta", "r" + (i % racks + 1), host + ":" + port));
    }
    List<String> workers = new ArrayList<>();
    for (int rack = 1; rack <= racks; rack++) {
      workers.addAll(Collections.nCopies(workersPerRack, "r" + rack));
    }
    return new ClusterLayout(VERSION, nodes, List.of(), List.of(), 0, null, null)
        .withWorkersIn(workers);
  }

  /** Adds a worker for each mention of a rack. */
  ClusterLayout withWorkersIn(List<String> racks) throws IOException {
    List<Node> more = new ArrayList<>(nodes);
    for (String rack : racks) {
      long number = 1 + more.stream().filter(n -> !n.isMeta() && n.rack.equals(rack)).count();
      String last = more.getLast().address;
      String host = last.substring(0, last.indexOf(':'));
      int port = freePort(host, Integer.parseInt(last.substring(host.length() + 1)) + 1);
      more.add(new Node(rack + "w" + number, "worker", rack, host + ":" + port));
    }
    return new ClusterLayout(
        version, more, metaArguments, workerArguments, extraDisks, memoryBytes, shuffleBytes);
  }

  private static int freePort(String host, int from) throws IOException {
    for (int port = from; ; port++) {
      try (ServerSocket probe = new ServerSocket(port, 1, InetAddress.getByName(host))) {
        return probe.getLocalPort();
      } catch (BindException taken) {
        if (port > from + 1000) {
          throw taken;
        }
      }
    }
  }

  static ClusterLayout load(Path file) throws IOException {
    try {
      ClusterLayout layout = new Gson().fromJson(Files.readString(file), ClusterLayout.class);
      if (layout == null || layout.version != VERSION) {
        throw new IOException(file + " is not of version " + VERSION + ", which this Roost reads");
      }
      return layout;
    } catch (JsonParseException e) {
      throw new IOException(file + " is damaged: " + e.getMessage(), e);
    }
  }

  void save(Path file) throws IOException {
    Gson gson = new GsonBuilder().setPrettyPrinting().disableHtmlEscaping().create();
    Syncs.replace(file, gson.toJson(this).getBytes(UTF_8));
  }

  ClusterLayout withArguments(List<String> meta, List<String> worker) {
    return new ClusterLayout(version, nodes, meta, worker, extraDisks, memoryBytes, shuffleBytes);
  }

  ClusterLayout withDisks(int disks) {
    return new ClusterLayout(
        version, nodes, metaArguments, workerArguments, disks - 1, memoryBytes, shuffleBytes);
  }

  /** What is not given stays as it was. */
  ClusterLayout withMemory(MemoryOptions given) {
    return new ClusterLayout(
        version,
        nodes,
        metaArguments,
        workerArguments,
        extraDisks,
        given.totalBytes == null ? memoryBytes : given.totalBytes,
        given.shuffleBytes == null ? shuffleBytes : given.shuffleBytes);
  }

  WorkerMemory workerMemory() {
    long share = (WorkerMemory.ofMachine() - metas().size() * META_BYTES) / workers().size();
    return WorkerMemory.of(
        memoryBytes == null ? Math.max(share, LEAST_SHARE_BYTES) : memoryBytes, shuffleBytes);
  }

  List<Node> metas() {
    return nodes.stream().filter(Node::isMeta).toList();
  }

  List<Node> workers() {
    return nodes.stream().filter(node -> !node.isMeta()).toList();
  }

  int racks() {
    return (int) workers().stream().map(Node::rack).distinct().count();
  }
}
