package roost.cli.local;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The processes of a running local cluster's leader, and of one of its workers. */
public record OneOfEachRole(ProcessHandle leader, ProcessHandle worker) {
  public static OneOfEachRole in(Path folder) throws IOException {
    try (LocalCluster cluster = new LocalCluster(new ClusterFolder(folder))) {
      List<NodeStatus> nodes = cluster.status();
      return new OneOfEachRole(
          processOf(nodes.stream().filter(NodeStatus::leader)),
          processOf(nodes.stream().filter(node -> !node.process().node().isMeta())));
    }
  }

  private static ProcessHandle processOf(Stream<NodeStatus> nodes) {
    return nodes.flatMap(node -> node.process().running().stream()).findFirst().orElseThrow();
  }
}
