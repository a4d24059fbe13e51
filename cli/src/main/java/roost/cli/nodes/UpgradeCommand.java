package roost.cli.nodes;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.cli.options.ConfOption;
import roost.cli.terminal.Terminal;
import roost.wire.MetaClient;
import roost.wire.members.Census;
import roost.wire.members.Rollout;
import roost.wire.methods.UpgradeMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.Software;
import roost.wire.proto.UpgradeState;
import roost.wire.rpc.Rpc;

/** {@code roost upgrade}. */
@Command(
    name = "upgrade",
    description = "Follow an upgrade of the cluster's nodes, and finish it.",
    footer = "%nExample:%n  roost upgrade status")
public final class UpgradeCommand {
  private static final Empty NOTHING = Empty.getDefaultInstance();
  private static final String ROW = "%-12s %-16s %-9s %-7s %.8s";

  @Command(
      name = "status",
      description = "Show what each node runs, the stored format in use, and the next step.",
      footer = "%nExample:%n  roost upgrade status")
  void status(
      @Mixin ConfOption conf, @Option(names = "--json", description = "Print JSON.") boolean json)
      throws IOException, InterruptedException {
    Map<String, String> members = MetaCommand.members(conf.config());
    Rollout rollout =
        conf.onMeta(
            meta ->
                Rollout.of(
                    Census.take(members, meta.rpc()), meta.call(UpgradeMethods.STATE, NOTHING)));
    if (json) {
      System.out.println(json(rollout));
      return;
    }
    System.out.println(ROW.formatted("NAME", "VERSION", "PROTOCOL", "FORMAT", "JOB CODE"));
    rollout.nodes().forEach(node -> System.out.println(Terminal.printable(row(node))));
    System.out.println("\n" + summary(rollout));
  }

  @Command(
      name = "finish",
      description = {
        "Begin to use the newest stored format, once every node runs a Roost that reads it.",
        "After this, no node can go back to a Roost of an older format."
      },
      footer = "%nExample:%n  roost upgrade finish")
  void finish(@Mixin ConfOption conf) throws IOException, InterruptedException {
    UpgradeState state =
        conf.onMeta(
            meta ->
                meta.change(
                    leader ->
                        meta.rpc()
                            .call(
                                leader,
                                UpgradeMethods.FINISH,
                                NOTHING,
                                MetaClient.MEMBER_TIMEOUT)));
    System.out.println(inUse(state.getActiveFormat()));
  }

  /** A paragraph for {@code roost status}. Empty unless a leader knows of an unfinished upgrade. */
  static String reminder(Census census, Rpc rpc) {
    for (MemberStatus member : census.members().values()) {
      String address = census.addresses().get(member.getName());
      if (member.getLeader() && address != null) {
        try {
          Rollout rollout =
              Rollout.of(
                  census,
                  rpc.call(address, UpgradeMethods.STATE, NOTHING, MetaClient.MEMBER_TIMEOUT));
          return rollout.isFinished() ? "" : "\n" + summary(rollout) + "\n";
        } catch (IOException ignored) {
          // It has just lost the lead. The status is still worth showing.
        }
      }
    }
    return "";
  }

  /** The format in use, and the next step. */
  private static String summary(Rollout rollout) {
    String next;
    if (rollout.isFinished()) {
      next = "There is no upgrade to finish.";
    } else if (rollout.behind().isEmpty()) {
      next =
          "Every node reads format %d. Run `roost upgrade finish` to use it. Until then you can go back."
              .formatted(rollout.newestFormat());
    } else {
      next = Rollout.waitsFor(rollout.newestFormat(), rollout.behind()) + ".";
    }
    return inUse(rollout.activeFormat()) + " " + Terminal.printable(next);
  }

  private static String inUse(int format) {
    return "The cluster uses stored format " + format + ".";
  }

  private static String row(Rollout.Node node) {
    Software runs = node.software();
    return runs.getFormat() == 0
        ? ROW.formatted(node.name(), "unknown", "-", "-", "-")
        : ROW.formatted(
            node.name(),
            runs.getVersion(),
            runs.getProtocol(),
            runs.getFormat(),
            runs.getJobCode());
  }

  private static JsonObject json(Rollout rollout) {
    JsonArray nodes = new JsonArray();
    for (Rollout.Node node : rollout.nodes()) {
      JsonObject described = new JsonObject();
      described.addProperty("name", node.name());
      described.addProperty("version", node.software().getVersion());
      described.addProperty("protocol", node.software().getProtocol());
      described.addProperty("format", node.software().getFormat());
      described.addProperty("job_code", node.software().getJobCode());
      nodes.add(described);
    }
    JsonObject all = new JsonObject();
    all.addProperty("active_format", rollout.activeFormat());
    all.addProperty("newest_format", rollout.newestFormat());
    all.add("nodes", nodes);
    return all;
  }
}
