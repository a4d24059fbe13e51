package roost.cli.files;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.options.Connection;
import roost.client.RoostClient;
import roost.client.tree.UnfinishedFiles;

/** {@code roost put}. */
@Command(
    name = "put",
    description = {
      "Save a local file, a tree or stdin. Makes parents, and never overwrites.",
      "Links are followed. Exit 0 means that every file is on three machines."
    },
    footer = {
      "%nExample:",
      "  roost put cohort/ /cohorts/2027",
      "  gzip < log | roost put - /logs/today.gz"
    })
public final class PutCommand implements Callable<Integer> {
  @Mixin Connection connection = new Connection();

  @Option(
      names = "--resume",
      description = "Pass over files that are stored already, and report those that have changed.")
  boolean resume;

  @Option(names = "--with-purged", description = "As --resume, but store purged files again too.")
  boolean withPurged;

  @Parameters(index = "0", paramLabel = "LOCAL", description = "A file, a folder, or - for stdin.")
  String local = "";

  @Parameters(
      index = "1",
      paramLabel = "PATH",
      description = "The new file, or where the folder's content lands.")
  String path = "";

  @Override
  public Integer call() throws IOException {
    resume |= withPurged;
    if (resume && local.equals("-")) {
      throw new IllegalArgumentException("--resume needs a local file or folder, not stdin");
    }
    UnfinishedFiles.probeWith(new HiddenWriters());
    try (RoostClient client = connection.open();
        TransferProgress progress = new TransferProgress()) {
      if (local.equals("-")) {
        client.put(new FileInputStream(FileDescriptor.in), path, progress);
      } else if (resume) {
        client.resumePut(LocalPaths.of(local), path, withPurged, progress);
      } else {
        client.put(LocalPaths.of(local), path, progress);
      }
    }
    return 0;
  }
}
