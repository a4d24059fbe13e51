package roost.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import roost.client.FileStatus;
import roost.client.ListedFile;
import roost.client.RoostClient;
import roost.client.RoostInputStream;
import roost.client.cluster.RoostPaths;
import roost.scan.SummaryFile;
import roost.scan.parquet.ResultFile;
import roost.scan.results.ParquetResult;
import roost.scan.results.ScanResult;
import roost.scan.results.TextResult;
import roost.scan.support.FolderNames;
import roost.scan.support.StoredFile;
import roost.scan.text.Place;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/** Opens a scan's output folder, of either format, from one snapshot. */
public final class StoredResult {
  private StoredResult() {}

  /**
   * @param summary empty if the parts have been parted from it
   */
  record Summarised(ScanResult rows, Optional<String> summary) {}

  static Summarised openWithSummary(RoostClient client, String path, List<String> named)
      throws IOException {
    String top = RoostPaths.normalize(path);
    List<ListedFile> files = list(client, top, named);
    return open(client, top, files, named, Place.Span.ALL.first());
  }

  static Optional<String> summaryOf(RoostClient client, String top, List<ListedFile> files)
      throws IOException {
    Optional<String> summary = summaryAmong(files, RoostPaths.child(top, SummaryFile.NAME));
    return summary.isPresent() ? summary : summaryAbove(client, top);
  }

  /** For the folder of one phenotype of several, which may be all that the user can read. */
  private static Optional<String> summaryAbove(RoostClient client, String top) throws IOException {
    try (InputStream in = client.open(RoostPaths.child(RoostPaths.parent(top), SummaryFile.NAME))) {
      return Optional.of(new String(in.readAllBytes(), UTF_8));
    } catch (RoostException e) {
      if (e.code() == ErrorCode.NOT_FOUND || e.code() == ErrorCode.DENIED) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Of several tables of text, it opens only those that are named, if any is. */
  public static ScanResult open(RoostClient client, String path, List<String> named)
      throws IOException {
    return open(client, path, named, Place.Span.ALL.first());
  }

  /** The same for a reader that will begin at some place. */
  static ScanResult open(RoostClient client, String path, List<String> named, Place start)
      throws IOException {
    String top = RoostPaths.normalize(path);
    return open(client, top, list(client, top, named), named, start).rows();
  }

  private static List<ListedFile> list(RoostClient client, String top, List<String> named)
      throws IOException {
    ResultFile.prepareToRead();
    String summary = top + "/" + SummaryFile.NAME;
    Set<String> wanted = Set.copyOf(named);
    return client.snapshot(
        top,
        true,
        entry -> List.of(top, summary).contains(entry.path()) || isPartOf(top, wanted, entry));
  }

  private static Summarised open(
      RoostClient client, String top, List<ListedFile> files, List<String> named, Place start)
      throws IOException {
    Optional<String> summary = summaryOf(client, top, files);
    if (files.stream().anyMatch(file -> file.path().equals(top))) {
      throw new RoostException(
          ErrorCode.INVALID, top + " is a file. Name the folder that holds all of the parts.");
    }
    requireWhole(top, files, named, summary);
    List<ListedFile> own = named.isEmpty() ? withoutOtherJobs(top, files, summary) : files;
    return new Summarised(rowsOf(top, own, named, start), summary);
  }

  private static List<ListedFile> withoutOtherJobs(
      String top, List<ListedFile> files, Optional<String> summary) {
    String summaryPath = RoostPaths.child(top, SummaryFile.NAME);
    Set<String> scanned = Set.copyOf(summary.map(SummaryFile::phenotypes).orElse(List.of()));
    if (scanned.isEmpty() || files.stream().noneMatch(file -> file.path().equals(summaryPath))) {
      return files;
    }
    return files.stream()
        .filter(
            file -> {
              String folder = RoostPaths.parent(file.path());
              return folder.equals(top) || scanned.contains(phenotypeIn(folder));
            })
        .toList();
  }

  /** Another job's output may lie in a scan's, so only the scan's tables go by its summary. */
  private static void requireWhole(
      String top, List<ListedFile> files, List<String> named, Optional<String> summary)
      throws RoostException {
    String summaryPath = RoostPaths.child(top, SummaryFile.NAME);
    List<ListedFile> parts =
        files.stream().filter(file -> !file.path().equals(summaryPath)).toList();
    boolean hasSummary = parts.size() < files.size();
    List<String> scanned = summary.map(SummaryFile::phenotypes).orElse(List.of());
    List<ListedFile> own =
        parts.stream().filter(part -> RoostPaths.parent(part.path()).equals(top)).toList();
    if (!own.isEmpty()) {
      PartNumbers.requireAll(
          own, summary.filter(_ -> hasSummary || scanned.contains(phenotypeIn(top))));
    } else if (hasSummary && !scanned.isEmpty()) {
      Map<String, List<ListedFile>> tables =
          parts.stream()
              .collect(Collectors.groupingBy(part -> phenotypeIn(RoostPaths.parent(part.path()))));
      Set<String> wanted = Set.copyOf(named.isEmpty() ? scanned : named);
      List<ListedFile> ofTheScan = new ArrayList<>();
      for (String phenotype : scanned.stream().filter(wanted::contains).toList()) {
        List<ListedFile> table = tables.get(phenotype);
        if (table == null) {
          throw PartNumbers.refusal("%s lacks all parts of %s.".formatted(top, phenotype));
        }
        ofTheScan.addAll(table);
      }
      PartNumbers.requireAll(ofTheScan, summary);
    } else {
      PartNumbers.requireAll(parts, Optional.empty());
    }
  }

  private static ScanResult rowsOf(
      String top, List<ListedFile> files, List<String> named, Place start) throws IOException {
    String summary = top + "/" + SummaryFile.NAME;
    Map<String, List<StoredFile>> partsByFolder =
        files.stream()
            .filter(file -> !file.path().equals(summary))
            .sorted(Parts.ORDER)
            .map(StoredResult::stored)
            .collect(Collectors.groupingBy(part -> RoostPaths.parent(part.path())));
    List<StoredFile> own = partsByFolder.get(top);
    if (own == null) {
      if (partsByFolder.isEmpty() && named.isEmpty()) {
        throw new RoostException(
            ErrorCode.INVALID, top + " is a folder without part-* files. Name a scan's --output.");
      }
      Map<String, List<StoredFile>> tables = new HashMap<>();
      partsByFolder.forEach((folder, parts) -> tables.put(phenotypeIn(folder), parts));
      return new TextResult(tables);
    }
    if (ResultFile.isParquet(own.getFirst())) {
      return new ParquetResult(own, start);
    }
    // A lone phenotype has no folder, so only the summary has its name.
    Optional<String> name = summaryAmong(files, summary).flatMap(SummaryFile::firstPhenotype);
    return new TextResult(Map.of(name.orElse(lastName(top)), own));
  }

  private static boolean isPartOf(String top, Set<String> wanted, FileStatus entry) {
    String folder = RoostPaths.parent(entry.path());
    return Parts.isPart(entry)
        && (folder.equals(top)
            || (RoostPaths.parent(folder).equals(top)
                && (wanted.isEmpty() || wanted.contains(phenotypeIn(folder)))));
  }

  private static Optional<String> summaryAmong(List<ListedFile> files, String summary)
      throws IOException {
    for (ListedFile file : files) {
      if (file.path().equals(summary)) {
        try (InputStream in = file.open()) {
          return Optional.of(new String(in.readAllBytes(), UTF_8));
        }
      }
    }
    return Optional.empty();
  }

  static String phenotypeIn(String folder) {
    return FolderNames.phenotypeIn(lastName(folder));
  }

  private static String lastName(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  private static StoredFile stored(ListedFile file) {
    try (RoostInputStream sized = file.open()) {
      return new StoredFile(
          file.path(),
          sized.size(),
          (position, into, offset, length) -> {
            try (RoostInputStream in = file.open()) {
              return in.read(position, into, offset, length);
            }
          });
    }
  }
}
