package roost.cli.files;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.Connection;
import roost.client.RoostClient;

/** {@code roost rm}. */
@Command(
    name = "rm",
    description = {"Remove a file or a folder, in one step."},
    footer = {"%nExample:", "  roost rm -r /results/last-week"})
public final class RmCommand implements Callable<Integer> {
  @Mixin Connection connection = new Connection();

  @Option(
      names = {"-r", "-R", "--recursive"},
      description = "Remove a folder with all that is in it.")
  boolean recursive;

  @Parameters(index = "0", paramLabel = "PATH", description = "A file or a folder.")
  String path = "";

  @Override
  public Integer call() throws IOException {
    try (RoostClient client = connection.open()) {
      client.remove(path, recursive);
    }
    return 0;
  }
}
