package roost.cli.files;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import roost.cli.Connection;
import roost.client.RoostClient;
import roost.client.RoostInputStream;

/** {@code roost cat}. */
@Command(
    name = "cat",
    description = {"Write files to stdout, one after another."},
    footer = {"%nExample:", "  roost cat /results/tonight/part-00000 | head"})
public final class CatCommand implements Callable<Integer> {
  @Mixin Connection connection = new Connection();

  @Parameters(arity = "1..*", paramLabel = "PATH", description = "The files.")
  List<String> paths = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    try (RoostClient client = connection.open()) {
      return Stdout.bytes(
          out -> {
            for (String path : paths) {
              try (RoostInputStream in = client.open(path)) {
                in.transferTo(out);
              }
            }
          });
    }
  }
}
