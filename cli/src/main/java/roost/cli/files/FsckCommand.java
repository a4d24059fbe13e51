package roost.cli.files;

import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.cli.options.Connection;
import roost.cli.terminal.Terminal;
import roost.client.LostFiles;
import roost.client.RoostClient;
import roost.wire.proto.Health;

/** {@code roost fsck}. */
@Command(
    name = "fsck",
    description = {
      "Check that every block has three live copies, in two racks if two are live. Exits 1 if not."
    },
    footer = {"%nExample:", "  roost fsck --json"})
public final class FsckCommand implements Callable<Integer> {
  @Mixin Connection connection = new Connection();

  @Option(
      names = "--json",
      description = "One object: healthy, under_replicated, missing and lost_disks.")
  boolean json;

  @Option(names = "--files", description = "List the files that missing blocks make unreadable.")
  boolean files;

  @Override
  public Integer call() throws IOException {
    try (RoostClient client = connection.open()) {
      Health health = client.health();
      return files ? listLostFiles(client, health) : summarize(health);
    }
  }

  private int listLostFiles(RoostClient client, Health health) throws IOException {
    if (health.getMissing() == 0) {
      return 0;
    }
    Stdout.lines(out -> new LostFiles(client, path -> print(path, out)).find(health));
    return 1;
  }

  private void print(String path, Stdout.Lines out) throws IOException {
    if (json) {
      out.jsonLine().beginObject().name("path").value(path).endObject();
    } else {
      out.text(path);
    }
    out.endLine();
  }

  private int summarize(Health health) throws IOException {
    boolean healthy =
        health.getUnderReplicated() + health.getMissing() + health.getInOneRack() == 0;
    int code =
        Stdout.lines(
            out -> {
              if (json) {
                JsonWriter line = out.jsonLine().beginObject().name("healthy").value(healthy);
                line.name("under_replicated").value(health.getUnderReplicated());
                line.name("missing").value(health.getMissing());
                if (health.getUnchecked() > 0) {
                  line.name("unchecked").value(health.getUnchecked());
                }
                if (health.getInOneRack() > 0) {
                  line.name("in_one_rack").value(health.getInOneRack());
                }
                line.name("lost_disks").beginArray();
                for (String disk : health.getLostDisksList()) {
                  line.value(disk);
                }
                line.endArray().endObject();
              } else {
                out.text(describe(health, healthy));
                for (String disk : health.getLostDisksList()) {
                  out.endLine();
                  out.text("Lost disk of " + Terminal.printable(disk));
                }
              }
              out.endLine();
            });
    return healthy ? code : 1;
  }

  static String describe(Health health, boolean healthy) {
    if (healthy) {
      return "Healthy: all " + health.getBlocks() + " blocks have three live copies.";
    }
    if (health.getUnderReplicated() + health.getMissing() == 0) {
      return "Unhealthy: of %d blocks, %d have all their copies in one rack. %s"
          .formatted(
              health.getBlocks(),
              health.getInOneRack(),
              obstacleOr("Repair moves one to another rack that has room.", health));
    }
    return "Unhealthy: of %d blocks, %d have too few live copies and %d have none. %s"
        .formatted(
            health.getBlocks(), health.getUnderReplicated(), health.getMissing(), advice(health));
  }

  private static String advice(Health health) {
    if (health.getUnchecked() > 0) {
      return "Workers are still looking for %d of those. Ask again shortly."
          .formatted(health.getUnchecked());
    }
    if (health.getMissing() > 0) {
      return "Bring back the workers that are down. `roost fsck --files` names the files.";
    }
    return obstacleOr("Repair runs by itself while three machines are live.", health);
  }

  private static String obstacleOr(String otherwise, Health health) {
    return health.getRepairObstacle().isEmpty()
        ? otherwise
        : Terminal.printable(health.getRepairObstacle()) + ".";
  }
}
