package roost.cli.files;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import roost.client.FileStatus;
import roost.client.Listing;
import roost.client.RoostClient;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/** The {@code part-*} files of a job's output folder, in order. */
final class Parts {
  private Parts() {}

  static List<String> of(RoostClient client, String folder) throws IOException {
    List<String> parts = new ArrayList<>();
    String hint = "Name a file in it.";
    try (Listing listing = client.list(folder, false)) {
      for (FileStatus entry = listing.next(); entry != null; entry = listing.next()) {
        if (entry.folder()) {
          hint = "Name a file or a folder in it, such as " + entry.path();
        } else if (entry.path().startsWith("/part-", entry.path().lastIndexOf('/'))) {
          parts.add(entry.path());
        }
      }
    }
    if (parts.isEmpty()) {
      throw new RoostException(
          ErrorCode.INVALID, folder + " is a folder without part-* files. " + hint);
    }
    // part-100000 follows part-99999.
    parts.sort(Comparator.comparingInt(String::length));
    return parts;
  }
}
