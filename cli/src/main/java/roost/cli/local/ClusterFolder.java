package roost.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/** Where a local cluster keeps what. Logs and process ids lie outside the nodes' own folders. */
record ClusterFolder(Path root) {
  static ClusterFolder existing(Path dir) throws IOException {
    if (!Files.exists(new ClusterFolder(dir).layout())) {
      throw new RoostException(
          ErrorCode.NOT_FOUND,
          "There is no cluster in " + dir + ". 'roost cluster start' makes one.");
    }
    return new ClusterFolder(dir.toRealPath());
  }

  Path layout() {
    return root.resolve("cluster.json");
  }

  Path clientFile() {
    return root.resolve("client.conf");
  }

  Path node(String name) {
    return root.resolve(name);
  }

  Path logs() {
    return root.resolve("logs");
  }

  /** Process ids, the racks' uplink budgets, and the lock. */
  Path run() {
    return root.resolve("run");
  }
}
