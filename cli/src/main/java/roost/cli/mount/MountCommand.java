package roost.cli.mount;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import roost.cli.nodes.Foreground;
import roost.cli.options.Connection;
import roost.cli.terminal.Terminal;
import roost.client.RoostClient;
import roost.client.cluster.Workers;
import roost.mount.ClusterTree;
import roost.mount.fuse.FuseSession;

/** {@code roost mount}. */
@Command(
    name = "mount",
    description = {
      "Show Roost's files in a local folder, read-only, until it is unmounted.",
      "Programs get your rights. It needs the package fuse3."
    },
    footer = {
      "%nExample:",
      "  mkdir ~/roost; roost mount ~/roost &",
      "  plink2 --bfile ~/roost/cohort/chr1 --freq",
      "  fusermount3 -u ~/roost"
    })
public final class MountCommand implements Callable<Integer> {
  @Mixin Connection connection = new Connection();

  @Parameters(paramLabel = "DIR", description = "An empty local folder.")
  Path folder = Path.of("");

  @Override
  public Integer call() throws IOException {
    requireEmptyFolder();
    try (RoostClient client = connection.open()) {
      // A wrong credential or --node should stop this command, not fail each request.
      var _ = Workers.near(client.meta(), connection.node()).own();
      FuseSession session =
          FuseSession.mount(new ClusterTree(client), folder.toRealPath(), MountCommand::tell);
      Runtime.getRuntime().addShutdownHook(new Thread(session::unmount));
      Foreground.announce(Terminal.printable(folder.toString()));
      session.serve();
    }
    return 0;
  }

  private void requireEmptyFolder() throws IOException {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder)) {
      if (entries.iterator().hasNext()) {
        throw new IllegalArgumentException(folder + " is not empty, or is mounted already");
      }
    } catch (NoSuchFileException | NotDirectoryException e) {
      throw new IllegalArgumentException(folder + " is not a folder. Make an empty one", e);
    } catch (FileSystemException e) {
      throw new IOException(
          "Cannot open %s. If an earlier mount is left there, run `fusermount3 -u` on it"
              .formatted(e.getMessage()),
          e);
    }
  }

  private static void tell(Throwable failure) {
    String text = failure instanceof IOException ? failure.getMessage() : failure.toString();
    System.err.println("roost: a program got an error: " + Terminal.printable("" + text));
  }
}
