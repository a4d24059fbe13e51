package roost.scan.plot;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import org.jfree.chart.ChartUtils;
import roost.scan.text.PValues;
import roost.scan.text.ResultLines;

/** Draws one phenotype's table. Memory doesn't grow with the number of rows. */
public final class ScanPlots {
  /** What the lines of a part hold. */
  public enum Source {
    /** The table itself. */
    ROWS(10),
    /** CHROM, POS and P. */
    POINTS(2);

    private final int pColumn;

    Source(int pColumn) {
      this.pColumn = pColumn;
    }
  }

  private final String phenotype;
  private final Manhattan manhattan = new Manhattan();
  private final QuantilePlot quantiles = new QuantilePlot();

  public ScanPlots(String phenotype) {
    this.phenotype = phenotype;
  }

  /** Takes the table's parts, in name order. */
  public void addPart(InputStream part, Source source) throws IOException {
    ResultLines lines = new ResultLines(part, UTF_8);
    for (String line = lines.next(); line != null; line = lines.next()) {
      String[] cells = line.split("\t", source.pColumn + 2);
      if (!line.startsWith("#") && !cells[source.pColumn].equals("NA")) {
        double score = PValues.minusLog10(cells[source.pColumn]);
        manhattan.add(cells[0], Long.parseLong(cells[1]), score);
        quantiles.add(score);
      }
    }
  }

  /** Writes NAME.manhattan.png and NAME.qq.png into a folder, and returns their paths. */
  public List<Path> save(Path folder) throws IOException {
    String name = phenotype.replace('/', '_');
    Path manhattanFile = folder.resolve(name + ".manhattan.png");
    Path quantileFile = folder.resolve(name + ".qq.png");
    ChartUtils.saveChartAsPNG(manhattanFile.toFile(), manhattan.chart(phenotype), 1600, 640);
    ChartUtils.saveChartAsPNG(quantileFile.toFile(), quantiles.chart(phenotype), 800, 800);
    return List.of(manhattanFile, quantileFile);
  }
}
