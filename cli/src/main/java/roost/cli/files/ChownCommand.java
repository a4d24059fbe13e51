package roost.cli.files;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import roost.cli.options.Connection;
import roost.client.RoostClient;

/** {@code roost chown}. */
@Command(
    name = "chown",
    description = {
      "Give a file, or a folder with all that is in it, to an owner. One step, for admins."
    },
    footer = {"%nExample:", "  roost chown admin /cohort --conf admin.conf"})
public final class ChownCommand implements Callable<Integer> {
  @Mixin Connection connection = new Connection();

  @Parameters(index = "0", paramLabel = "OWNER", description = "An analyst's name, or admin.")
  String owner = "";

  @Parameters(index = "1", paramLabel = "PATH", description = "A file or a folder.")
  String path = "";

  @Override
  public Integer call() throws IOException {
    try (RoostClient client = connection.open()) {
      client.chown(path, owner);
    }
    return 0;
  }
}
