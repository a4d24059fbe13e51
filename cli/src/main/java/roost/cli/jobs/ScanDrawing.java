package roost.cli.jobs;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import roost.client.FileStatus;
import roost.client.Listing;
import roost.client.RoostClient;
import roost.scan.ScanOptions;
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

  void draw(String output, ScanOptions options) throws IOException {
    System.setProperty("java.awt.headless", "true");
    if (options.filters().writesPoints()) {
      String points = output + "/" + RowWriter.POINTS_FOLDER;
      drawTables(points, "", ScanPlots.Source.POINTS);
      client.remove(points, true);
    } else {
      List<String> named = options.table().phenotypes();
      drawTables(output, named.isEmpty() ? "phenotype" : named.getFirst(), ScanPlots.Source.ROWS);
    }
  }

  /** Draws the table of a folder, or those of its folders. */
  private void drawTables(String path, String name, ScanPlots.Source source) throws IOException {
    List<String> parts = new ArrayList<>();
    for (FileStatus entry : list(path)) {
      String base = entry.path().substring(entry.path().lastIndexOf('/') + 1);
      if (entry.folder()) {
        drawTables(entry.path(), base, source);
      } else if (base.startsWith("part-")) {
        parts.add(entry.path());
      }
    }
    if (!parts.isEmpty()) {
      ScanPlots plots = new ScanPlots(name);
      for (String part : parts.stream().sorted().toList()) {
        try (InputStream in = client.open(part)) {
          plots.addPart(in, source);
        }
      }
      plots.save(folder).forEach(file -> System.err.println("Drew " + file));
    }
  }

  private List<FileStatus> list(String path) throws IOException {
    List<FileStatus> entries = new ArrayList<>();
    try (Listing listing = client.list(path, false)) {
      for (FileStatus entry = listing.next(); entry != null; entry = listing.next()) {
        entries.add(entry);
      }
    }
    return entries;
  }
}
