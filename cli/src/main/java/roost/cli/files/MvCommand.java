package roost.cli.files;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import roost.cli.options.Connection;
import roost.client.RoostClient;

/** {@code roost mv}. */
@Command(
    name = "mv",
    description = {"Rename a file or a tree, in one step. Never overwrites."},
    footer = {"%nExample:", "  roost mv /incoming/batch-7 /cohorts/2027/batch-7"})
public final class MvCommand implements Callable<Integer> {
  @Mixin Connection connection = new Connection();

  @Parameters(index = "0", paramLabel = "FROM", description = "A file or a folder.")
  String from = "";

  @Parameters(index = "1", paramLabel = "TO", description = "Its new path, which must be free.")
  String to = "";

  @Override
  public Integer call() throws IOException {
    try (RoostClient client = connection.open()) {
      client.move(from, to);
    }
    return 0;
  }
}
