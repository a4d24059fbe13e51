package roost.cli.files;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import roost.cli.terminal.Terminal;
import roost.client.FileStatus;
import roost.client.ListedFile;
import roost.client.RoostClient;
import roost.client.cluster.RoostPaths;
import roost.scan.SummaryFile;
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
    String top = RoostPaths.normalize(folder);
    String summaryPath = RoostPaths.child(top, SummaryFile.NAME);
    List<ListedFile> files =
        client.snapshot(
            folder,
            false,
            entry -> {
              if (entry.folder()) {
                hint.set("Name a file or a folder in it, such as " + entry.path());
              }
              return isPart(entry) || entry.path().equals(summaryPath);
            });
    List<ListedFile> parts =
        files.stream().filter(file -> !file.path().equals(summaryPath)).sorted(ORDER).toList();
    if (parts.isEmpty()) {
      throw new RoostException(
          ErrorCode.INVALID, folder + " is a folder without part-* files. " + hint.get());
    }
    boolean hasOwn = parts.size() < files.size();
    // The folder may be one table of a scan, or only lie in its output.
    Optional<String> summary =
        StoredResult.summaryOf(client, top, files)
            .filter(text -> hasOwn || SummaryFile.describes(text, StoredResult.phenotypeIn(top)));
    if (summary.filter(SummaryFile::isOfAScan).isPresent()) {
      PartNumbers.requireAll(parts, summary);
    } else {
      PartNumbers.missing(parts, Optional.empty())
          .map(lack -> "Warning: " + lack + " That is right only if its job leaves out empty ones.")
          .map(Terminal::printable)
          .ifPresent(System.err::println);
    }
    return parts;
  }
}
