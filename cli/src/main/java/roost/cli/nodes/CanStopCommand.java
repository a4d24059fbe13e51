package roost.cli.nodes;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.ConfOption;
import roost.cli.Terminal;
import roost.wire.Census;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerNames;

/** {@code roost can-stop}. */
@Command(
    name = "can-stop",
    description = {
      "Exit 0 if these nodes may stop now, and the cluster would still survive one more failure.",
      "Otherwise say why not, and exit 5. Ask before each step of a rolling restart."
    },
    footer =
        "%nExample:%n  roost can-stop --wait host42 && ssh host42 systemctl restart roost-worker")
public final class CanStopCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(250);

  @Mixin ConfOption conf = new ConfOption();

  @Parameters(arity = "1..*", paramLabel = "NODE", description = "As `roost status` names it.")
  List<String> nodes = List.of();

  @Option(names = "--wait", description = "Wait until they may.")
  boolean wait;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Map<String, String> members = MetaCommand.members(conf.config());
    return conf.onMeta(meta -> awaitConsent(members, meta));
  }

  private int awaitConsent(Map<String, String> members, MetaClient meta)
      throws IOException, InterruptedException {
    String names = String.join(", ", nodes);
    String shown = "";
    String reasons = objections(members, meta);
    while (!reasons.isEmpty()) {
      if (!wait) {
        throw new RoostException(
            ErrorCode.UNAVAILABLE, "Don't stop " + names + " now: " + reasons + ".");
      }
      if (!reasons.equals(shown)) {
        System.err.println(Terminal.printable("Waiting: " + reasons + "."));
        shown = reasons;
      }
      Thread.sleep(POLL);
      reasons = objections(members, meta);
    }
    System.out.println(Terminal.printable(names + " may stop now."));
    return 0;
  }

  /** Empty if there are none. */
  private String objections(Map<String, String> members, MetaClient meta) throws IOException {
    List<String> stopping = nodes.stream().filter(members::containsKey).distinct().toList();
    if (stopping.size() > 1) {
      throw new IllegalArgumentException(
          "Stop one metadata node at a time. With two away, one failure would stop the service.");
    }
    WorkerNames.Builder workers = WorkerNames.newBuilder();
    nodes.stream().filter(name -> !stopping.contains(name)).forEach(workers::addNames);
    List<String> reasons = new ArrayList<>();
    try {
      reasons.addAll(meta.call(MetaMethods.CAN_STOP, workers.build()).getReasonsList());
      if (reasons.isEmpty()) {
        WorkerList all = meta.call(MetaMethods.WORKERS, Empty.getDefaultInstance());
        Knocks.unanswered(all, nodes, meta.rpc())
            .forEach((name, address) -> reasons.add(name + " can't be reached at " + address));
      }
    } catch (RoostException e) {
      if (e.code() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      reasons.add("no metadata leader answers");
    }
    if (!stopping.isEmpty()) {
      reasons.addAll(membersAway(members, stopping.getFirst(), Census.take(members, meta.rpc())));
    }
    return String.join("; ", reasons);
  }

  private static List<String> membersAway(
      Map<String, String> members, String stopping, Census census) {
    List<String> reasons = new ArrayList<>();
    for (String name : members.keySet()) {
      MemberStatus member = census.members().get(name);
      if (!name.equals(stopping) && (member == null || !member.getCaughtUp())) {
        reasons.add(name + (member == null ? " is silent" : " is catching up"));
      }
    }
    return reasons;
  }
}
