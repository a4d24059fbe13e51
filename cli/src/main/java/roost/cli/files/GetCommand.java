package roost.cli.files;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import roost.cli.options.Connection;
import roost.client.RoostClient;

/** {@code roost get}. */
@Command(
    name = "get",
    description = {"Copy a file or a tree to the local disk. Never overwrites."},
    footer = {"%nExample:", "  roost get /results/tonight results"})
public final class GetCommand implements Callable<Integer> {
  @Mixin Connection connection = new Connection();

  @Parameters(index = "0", paramLabel = "PATH", description = "A file or a folder.")
  String path = "";

  @Parameters(
      index = "1",
      paramLabel = "LOCAL",
      description = "The new file, or where the folder's content lands.")
  String local = "";

  @Override
  public Integer call() throws IOException {
    try (RoostClient client = connection.open();
        TransferProgress progress = new TransferProgress()) {
      client.get(path, LocalPaths.of(local), progress);
    }
    return 0;
  }
}
