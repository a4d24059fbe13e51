package roost.cli.files;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import roost.cli.options.Connection;
import roost.client.FileChecksums;
import roost.client.Listing;
import roost.client.RoostClient;
import roost.client.cluster.EntrySpool;
import roost.client.cluster.EntryStream;
import roost.client.cluster.Namespace;
import roost.client.cluster.RoostPaths;
import roost.wire.RoostException;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;

/** {@code roost md5sum}. */
@Command(
    name = "md5sum",
    description = {
      "Print the MD5 of a file, or of each file below a folder, for `md5sum -c` to check a copy.",
      "A file without a stored MD5, such as a job's output, is read the first time."
    },
    footer = {
      "%nExample:",
      "  roost md5sum /results >sums && (cd /mnt/offsite/results && md5sum -c) <sums"
    })
public final class Md5sumCommand implements Callable<Integer> {
  @Mixin Connection connection = new Connection();

  @Parameters(index = "0", paramLabel = "PATH", description = "A folder or a file.")
  String path = "";

  @Override
  public Integer call() throws IOException {
    String top = RoostPaths.normalize(path);
    try (RoostClient client = connection.open();
        EntrySpool spool = new EntrySpool()) {
      try (EntryStream entries = new Namespace(client.meta()).list(top, true, false)) {
        for (Entry entry = entries.next(); entry != null; entry = entries.next()) {
          spool.add(entry);
        }
      }
      return Stdout.lines(out -> print(client, top, spool, out));
    }
  }

  private static void print(RoostClient client, String top, EntrySpool entries, Stdout.Lines out)
      throws IOException {
    for (Entry entry = entries.next(), next; entry != null; entry = next) {
      next = entries.next();
      String path = entry.getPath();
      if (!entry.getFolder()) {
        String md5 = FileChecksums.of(entry.getData()).md5();
        String from = path.equals(top) ? RoostPaths.parent(top) : top;
        out.exact(line(md5 == null ? client.md5(path) : md5, RoostPaths.below(from, path)));
        out.endLine();
      } else if (next == null || !next.getPath().startsWith(path + "/")) {
        requireReadable(client, path);
      }
    }
  }

  /** A listing shows a snapshot that is closed to the caller as an empty folder. */
  private static void requireReadable(RoostClient client, String folder) throws IOException {
    try (Listing listing = client.list(folder, false)) {
      var _ = listing.next();
    } catch (RoostException e) {
      if (e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
    }
  }

  /** With md5sum's own escapes, which a backslash at the start announces. */
  private static String line(String md5, String name) {
    String escaped = name.replace("\\", "\\\\").replace("\n", "\\n").replace("\r", "\\r");
    return (escaped.equals(name) ? "" : "\\") + md5 + "  " + escaped;
  }
}
