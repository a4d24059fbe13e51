package roost.cli.files;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.options.Connection;
import roost.client.RoostClient;
import roost.wire.proto.RemovedPart;

/** {@code roost restore}. */
@Command(
    name = "restore",
    description = {"Bring back a removed file or tree, or a part of one. Never overwrites."},
    footer = {"%nExample:", "  roost restore /cohort"})
public final class RestoreCommand implements Callable<Integer> {
  @Mixin Connection connection = new Connection();

  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "Which removal, as `roost trash` lists it. Default: the latest.")
  @Nullable Long id;

  @Option(
      names = "--to",
      paramLabel = "PATH",
      description = "Where it lands. Default: where it was.")
  @Nullable String to;

  @Parameters(index = "0", paramLabel = "PATH", description = "The path that it had.")
  String path = "";

  @Override
  public Integer call() throws IOException {
    try (RoostClient client = connection.open()) {
      String target = to == null ? path : to;
      if (id == null) {
        client.trash().restoreLatest(path, target);
      } else {
        client.trash().restore(RemovedPart.newBuilder().setId(id).setPath(path).build(), target);
      }
      sayWhatIsLeft(client);
    }
    return 0;
  }

  /** The restore is done, so no failure here may say that nothing changed. */
  private void sayWhatIsLeft(RoostClient client) {
    AtomicLong files = new AtomicLong();
    try {
      client.trash().list(path, removed -> files.addAndGet(removed.getTotals().getFiles()));
    } catch (IOException e) {
      System.err.println("Restored, but the trash may hold more from there: " + e.getMessage());
      return;
    }
    if (files.get() > 0) {
      System.err.printf(
          "Restored. The trash still holds %d file(s) from other removals there. `roost trash %s` lists them.%n",
          files.get(), path);
    }
  }
}
