package roost.cli.nodes;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.options.ConfOption;
import roost.cli.terminal.Terminal;

/** {@code roost can-stop}. */
@Command(
    name = "can-stop",
    description = {
      "Exit 0 if these nodes may stop now, and the cluster would still survive one more failure.",
      "Otherwise say why not, and exit 5. It reserves nothing: `roost maintain` does."
    },
    footer =
        "%nExample:%n  roost can-stop --wait host42 && ssh host42 systemctl restart roost-worker")
public final class CanStopCommand implements Callable<Integer> {

  @Mixin ConfOption conf = new ConfOption();

  @Parameters(arity = "1..*", paramLabel = "NODE", description = "As `roost status` names it.")
  List<String> nodes = List.of();

  @Option(names = "--wait", description = "Wait until they may.")
  boolean wait;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Map<String, String> members = MetaCommand.members(conf.config());
    return conf.onMeta(meta -> ask(new Consent(members, meta)));
  }

  private int ask(Consent consent) throws IOException, InterruptedException {
    Consent.require(nodes, wait, () -> consent.objections(nodes));
    System.out.println(Terminal.printable(String.join(", ", nodes) + " may stop now."));
    return 0;
  }
}
