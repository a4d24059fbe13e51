package roost.cli.local;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code roost cluster}. */
@Command(
    name = "cluster",
    description = "Start, inspect or stop a cluster on this machine.",
    subcommands = StartCommand.class,
    footer = "%nExample:%n  roost cluster start --dir /tmp/roost")
public final class ClusterCommand {
  private static final String DIR = "The cluster's folder.";

  @Command(
      name = "status",
      description = "Show each node. Works without a quorum.",
      footer = "%nExample:%n  roost cluster status --dir /tmp/roost --json")
  void status(
      @Option(names = "--dir", required = true, paramLabel = "DIR", description = DIR) Path dir,
      @Option(names = "--json", description = "Print JSON.") boolean json)
      throws IOException {
    try (LocalCluster cluster = new LocalCluster(ClusterFolder.existing(dir))) {
      if (json) {
        System.out.println(json(cluster.status()));
      } else {
        printTable(cluster.status());
      }
    }
  }

  @Command(
      name = "stop",
      description = "Stop every node. The data stays.",
      footer = "%nExample:%n  roost cluster stop --dir /tmp/roost")
  void stop(
      @Option(names = "--dir", required = true, paramLabel = "DIR", description = DIR) Path dir)
      throws IOException, InterruptedException {
    try (LocalCluster cluster = new LocalCluster(ClusterFolder.existing(dir))) {
      cluster.stop();
    }
  }

  private static JsonObject json(List<NodeStatus> statuses) {
    JsonArray nodes = new JsonArray();
    for (NodeStatus status : statuses) {
      JsonObject node = new JsonObject();
      node.addProperty("name", status.process().node().name());
      node.addProperty("role", status.process().node().role());
      node.addProperty("rack", status.process().node().rack());
      node.addProperty("pid", status.pid() == 0 ? null : status.pid());
      node.addProperty("dir", status.process().folder().toString());
      node.addProperty("state", state(status));
      node.addProperty("leader", status.leader());
      node.addProperty("caught_up", status.caughtUp());
      node.addProperty("address", status.process().node().address());
      node.addProperty("waiting_for", status.waitingFor());
      nodes.add(node);
    }
    JsonObject all = new JsonObject();
    all.add("nodes", nodes);
    return all;
  }

  private static void printTable(List<NodeStatus> statuses) {
    String row = "%-8s %-7s %-5s %-8s %-6s %s%n";
    System.out.printf(row, "NAME", "ROLE", "RACK", "PID", "STATE", "");
    for (NodeStatus status : statuses) {
      ClusterLayout.Node node = status.process().node();
      Object pid = status.pid() == 0 ? "-" : status.pid();
      System.out.printf(
          row, node.name(), node.role(), node.rack(), pid, state(status), remark(status));
    }
  }

  private static String state(NodeStatus status) {
    return status.pid() == 0 ? "down" : "up";
  }

  private static String remark(NodeStatus status) {
    if (status.pid() == 0 || status.caughtUp()) {
      return status.leader() ? "leader" : "";
    }
    return status.waitingFor().isEmpty() ? "catching up" : status.waitingFor();
  }
}
