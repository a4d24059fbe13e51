package roost.cli.nodes;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.options.ConfOption;
import roost.meta.node.MetaNode;

/** {@code roost meta restore}. */
@Command(
    name = "restore",
    description = {
      "Fill one metadata node's empty folder from a backup, while the cluster is stopped.",
      "Use it only when the folders of all five are lost or unusable."
    },
    footer =
        "%nExample:%n  roost meta restore /backups/roost-2027-03-01.gz --dir /var/lib/roost/meta")
public final class MetaRestoreCommand implements Callable<Integer> {
  @Mixin ConfOption conf = new ConfOption();

  @Parameters(paramLabel = "FILE", description = "A file from `roost meta backup`.")
  Path file = Path.of("");

  @Option(names = "--dir", required = true, description = "The node's folder.")
  Path dir = Path.of("");

  @Override
  public Integer call() throws IOException {
    MetaNode.restore(file, dir, MetaCommand.members(conf.config()).keySet());
    System.err.println(
        "Restored. Start this node, the other four on empty folders, and every worker."
            + " Then run: roost meta resume --check");
    return 0;
  }
}
