package roost.cli.jobs;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import roost.cli.files.StoredResult;
import roost.client.RoostClient;
import roost.scan.ScanOptions;
import roost.scan.plot.ScanPlots;
import roost.scan.plot.ScanPlots.Source;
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
    boolean points = options.filters().writesPoints();
    ScanPlots.draw(
        StoredResult.open(
            client, points ? output + "/" + RowWriter.POINTS_FOLDER : output, List.of()),
        options.genes() == null
            ? (points ? Source.POINTS : Source.ROWS)
            : (points ? Source.GENE_POINTS : Source.GENES),
        folder,
        file -> System.err.println("Drew " + file));
  }
}
