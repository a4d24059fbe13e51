package roost.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import roost.cli.files.Parts;
import roost.client.ListedFile;
import roost.client.RoostClient;
import roost.client.cluster.RoostPaths;
import roost.scan.ScanOptions;
import roost.scan.SummaryFile;
import roost.scan.plot.ScanPlots;
import roost.scan.rows.RowWriter;

/** Draws the plots of a finished scan into a local folder. */
final class ScanDrawing {
  private final RoostClient client;
  private final Path folder;

  ScanDrawing(RoostClient client, Path folder) {
    this.client = client;
    this.folder = folder;
  }

  /** A failure loses its own code, which could tell the caller that the scan changed nothing. */
  void draw(String output, ScanOptions options) throws IOException {
    try {
      drawAll(output, options);
    } catch (IOException | UncheckedIOException | IllegalArgumentException e) {
      throw new IOException(
          "The scan succeeded and %s is saved, but it can't be plotted. %s"
              .formatted(output, e.getMessage()),
          e);
    }
  }

  private void drawAll(String output, ScanOptions options) throws IOException {
    System.setProperty("java.awt.headless", "true");
    if (options.filters().writesPoints()) {
      String points = output + "/" + RowWriter.POINTS_FOLDER;
      drawTables(points, "", ScanPlots.Source.POINTS);
    } else {
      List<String> named = options.table().phenotypes();
      drawTables(
          output, named.isEmpty() ? firstTested(output) : named.getFirst(), ScanPlots.Source.ROWS);
    }
  }

  /** A lone phenotype has no folder, so only the summary says which --all-phenotypes found. */
  private String firstTested(String output) throws IOException {
    try (InputStream in = client.open(output + "/" + SummaryFile.NAME)) {
      return SummaryFile.firstPhenotype(new String(in.readAllBytes(), UTF_8)).orElse("phenotype");
    }
  }

  /** Draws the table of a folder, or those of its folders, all from one snapshot. */
  private void drawTables(String path, String name, ScanPlots.Source source) throws IOException {
    String top = RoostPaths.normalize(path);
    Map<String, List<ListedFile>> tables =
        client.snapshot(top, true, Parts::isPart).stream()
            .sorted(Parts.ORDER)
            .collect(groupingBy(part -> RoostPaths.parent(part.path()), TreeMap::new, toList()));
    for (Map.Entry<String, List<ListedFile>> table : tables.entrySet()) {
      String parent = table.getKey();
      ScanPlots plots =
          new ScanPlots(parent.equals(top) ? name : parent.substring(parent.lastIndexOf('/') + 1));
      for (ListedFile part : table.getValue()) {
        try (InputStream in = part.open()) {
          plots.addPart(in, source);
        }
      }
      plots.save(folder).forEach(file -> System.err.println("Drew " + file));
    }
  }
}
