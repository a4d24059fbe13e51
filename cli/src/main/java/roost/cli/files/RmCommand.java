package roost.cli.files;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.options.Connection;
import roost.client.RoostClient;

/** {@code roost rm}. */
@Command(
    name = "rm",
    description = {
      "Remove a file or a folder, in one step. All of it must be yours, unless you are an admin.",
      "`roost restore` brings it back for up to a day."
    },
    footer = {
      "%nExample:",
      "  roost rm -r /results/last-week",
      "  roost rm -r --purge /cohort/withdrawn"
    })
public final class RmCommand implements Callable<Integer> {
  @Mixin Connection connection = new Connection();

  @Option(
      names = {"-r", "-R", "--recursive"},
      description = "Remove a folder with all that is in it.")
  boolean recursive;

  @Option(
      names = "--purge",
      description =
          "Remove it for good, and also all that the trash and snapshots hold from this path.")
  boolean purge;

  @Parameters(index = "0", paramLabel = "PATH", description = "A file or a folder.")
  String path = "";

  @Override
  public Integer call() throws IOException {
    try (RoostClient client = connection.open()) {
      if (purge) {
        int changed = client.trash().purge(path, recursive).size();
        if (changed > 0) {
          System.err.println(
              "This also changed "
                  + (changed == 1 ? "a snapshot" : changed + " snapshots")
                  + ". See `roost snapshot`.");
        }
      } else {
        client.remove(path, recursive);
      }
    }
    return 0;
  }
}
