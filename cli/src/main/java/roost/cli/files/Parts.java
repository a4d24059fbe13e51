package roost.cli.files;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import roost.client.FileStatus;
import roost.client.ListedFile;
import roost.client.RoostClient;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/** The {@code part-*} files of a job's output folder, from one snapshot. */
final class Parts {
  /** part-100000 follows part-99999. */
  static final Comparator<ListedFile> ORDER =
      Comparator.comparing(
          ListedFile::path,
          Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));

  private Parts() {}

  static boolean isPart(FileStatus entry) {
    return entry.path().startsWith("/part-", entry.path().lastIndexOf('/'));
  }

  static List<ListedFile> of(RoostClient client, String folder) throws IOException {
    AtomicReference<String> hint = new AtomicReference<>("Name a file in it.");
    List<ListedFile> parts =
        new ArrayList<>(
            client.snapshot(
                folder,
                false,
                entry -> {
                  if (entry.folder()) {
                    hint.set("Name a file or a folder in it, such as " + entry.path());
                  }
                  return isPart(entry);
                }));
    if (parts.isEmpty()) {
      throw new RoostException(
          ErrorCode.INVALID, folder + " is a folder without part-* files. " + hint.get());
    }
    parts.sort(ORDER);
    return parts;
  }
}
