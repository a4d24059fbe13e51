package roost.cli.nodes;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.options.ConfOption;
import roost.cli.terminal.Terminal;

/** {@code roost maintain}. */
@Command(
    name = "maintain",
    description = {
      "Let nodes stop for a while without any repair, if all data keeps two live copies.",
      "With --roll, restart the whole cluster that way, many machines at a time."
    },
    footer =
        "%nExamples:%n  roost maintain host42 --minutes 90"
            + "%n  roost maintain --roll 'ssh $ROOST_HOST systemctl restart $ROOST_UNITS'")
public final class MaintainCommand implements Callable<Integer> {
  @Mixin ConfOption conf = new ConfOption();

  @Parameters(
      paramLabel = "NODE",
      description = "As `roost status` names it. With --plan or --roll, the default is all.")
  List<String> nodes = List.of();

  @Option(
      names = "--minutes",
      paramLabel = "N",
      description = "How long they may be away before repair begins. Default: 15.")
  double minutes = 15;

  @ArgGroup Mode mode = new Mode();

  static final class Mode {
    @Option(names = "--wait", description = "Wait until they may stop.")
    boolean wait;

    @Option(names = "--end", description = "Put the nodes back in service.")
    boolean end;

    @Option(
        names = "--plan",
        description = "Print the nodes that may stop together, a wave a line.")
    boolean plan;

    @Option(
        names = "--roll",
        paramLabel = "COMMAND",
        description =
            "Run this in bash for each machine, wave by wave. It must restart the nodes $ROOST_NODES, on $ROOST_HOST.")
    @Nullable String roll;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!(minutes > 0 && minutes <= Duration.ofDays(1).toMinutes())) {
      throw new IllegalArgumentException(
          "--minutes must be above 0, and a day at most. For longer, use `roost drain`.");
    }
    if (nodes.isEmpty() && !mode.plan && mode.roll == null) {
      throw new IllegalArgumentException("Name the nodes, or give --plan or --roll.");
    }
    Map<String, String> members = MetaCommand.members(conf.config());
    return conf.onMeta(meta -> run(new Consent(members, meta)));
  }

  private int run(Consent consent) throws IOException, InterruptedException {
    Duration time = Duration.ofMillis((long) Math.ceil(minutes * 60_000));
    String names = String.join(", ", nodes);
    if (mode.roll != null) {
      Consent own = consent.forARoll();
      return new Roll(own, Machines.of(own, nodes), mode.roll, time).run();
    } else if (mode.plan) {
      for (List<Machines.Machine> wave : Machines.of(consent, nodes).waves(List.of())) {
        say(String.join(" ", Machines.nodesOf(wave)));
      }
    } else if (mode.end) {
      consent.release(nodes);
      say("Back in service: " + names + ".");
    } else {
      Consent.require(nodes, mode.wait, () -> consent.reserve(nodes, time));
      grant(consent);
    }
    return 0;
  }

  private void grant(Consent consent) throws IOException {
    String names = String.join(", ", nodes);
    if (consent.reservable(nodes, consent.workers()).equals(nodes)) {
      say("%s may stop now, for %d min.".formatted(names, (long) Math.ceil(minutes)));
    } else {
      say(names + " may stop now, but only before you ask for another metadata node.");
      say("The leader runs an older Roost, which can't put one in maintenance.");
    }
    List<String> neighbours = Machines.of(consent, nodes).neighbours();
    if (!neighbours.isEmpty()) {
      say(
          "%s must stay up. To stop whole machines, name all their nodes."
              .formatted(String.join(", ", neighbours)));
    }
  }

  private static void say(String line) {
    System.out.println(Terminal.printable(line));
  }
}
