package roost.scan.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.StringTokenizer;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.scan.text.Contigs;

/**
 * One phenotype's predictions from the other contigs, as REGENIE writes them: a header of samples,
 * and a line for each of the contigs 1 to 23. Immutable.
 */
public final class Predictions {
  /** Finer than any prediction is known, and lets each take four bytes. */
  private static final double SCALE = 1e7;

  /** They are in standard deviations or log odds. */
  private static final double LARGEST = 200;

  /** Those for one contig, by row of the table. */
  public static final class Line {
    private final Values values;

    private Line(Values values) {
      this.values = values;
    }

    /** A new array with those of some rows. */
    public double[] of(int[] rows) {
      return values.get(rows);
    }

    /** The same, read one at a time. */
    public IntToDoubleFunction byPlaceIn(int[] rows) {
      return place -> values.get(rows[place]);
    }
  }

  private final TableFile file;
  private final Map<Integer, Line> lines = new HashMap<>();
  private final BitSet predicted = new BitSet();

  Predictions(TableFile file, SampleIds ids, ValueStore store) throws IOException {
    this.file = file;
    predicted.set(0, ids.size());
    TableFile.Text text = file.open();
    try (BufferedReader in = text.reader()) {
      String header = String.valueOf(in.readLine());
      int[] rows =
          rowsOf(
              text.decoded()
                  ? header
                  : Cells.decode(header.getBytes(ISO_8859_1), 0, header.length()),
              ids);
      int number = 2;
      for (String line = in.readLine(); line != null; line = in.readLine(), number++) {
        if (!line.isBlank()) {
          add(new StringTokenizer(line), number, rows, new double[ids.size()], store);
        }
      }
    }
    if (lines.isEmpty() || predicted.isEmpty()) {
      throw file.error(
          "it has predictions for none of the table's samples, such as '%s'. Its header must name them FID_IID"
              .formatted(ids.shown(0)));
    }
  }

  private int[] rowsOf(String header, SampleIds ids) throws BadInputException {
    StringTokenizer words = new StringTokenizer(header);
    if (!words.hasMoreTokens() || !words.nextToken().equals("FID_IID")) {
      throw file.error(
          1, "it does not start with FID_IID. Give the .loco files of REGENIE's step 1");
    }
    int[] rows = new int[words.countTokens()];
    BitSet seen = new BitSet();
    for (int column = 0; column < rows.length; column++) {
      int row = ids.rowOf(words.nextToken());
      rows[column] = row;
      if (row != Table.NO_ROW) {
        if (seen.get(row)) {
          throw file.error(1, "it has sample %s twice. Remove one".formatted(ids.shown(row)));
        }
        seen.set(row);
      }
    }
    return rows;
  }

  private void add(StringTokenizer words, int line, int[] rows, double[] all, ValueStore store)
      throws BadInputException {
    String label = words.nextToken();
    int contig = Contigs.code(Bytes.of(label));
    if (contig > Contigs.X || lines.containsKey(contig)) {
      throw file.error(
          line,
          "it starts with '%s'. Each line must start with another of 1 to 23"
              .formatted(Spelling.shown(label)));
    }
    Arrays.fill(all, Double.NaN);
    int count = 0;
    for (; words.hasMoreTokens(); count++) {
      double value = valueOf(words.nextToken(), line);
      if (count < rows.length && rows[count] != Table.NO_ROW) {
        all[rows[count]] = value;
      }
    }
    if (count != rows.length) {
      throw file.error(
          line,
          "it has %d predictions for %d samples. Check that the file is whole"
              .formatted(count, rows.length));
    }
    IntStream.range(0, all.length).filter(row -> Double.isNaN(all[row])).forEach(predicted::clear);
    lines.put(contig, new Line(Values.of(store, all)));
  }

  private double valueOf(String word, int line) throws BadInputException {
    double value = Spelling.number(word);
    if (!(Math.abs(value) <= LARGEST) && !Spelling.isMissing(word)) {
      throw file.error(
          line, "'%s' is no prediction. Correct it, or write NA".formatted(Spelling.shown(word)));
    }
    return Math.rint(value * SCALE) / SCALE;
  }

  /** The number of the line for a contig's {@link Contigs code}. The last serves all others. */
  public static int lineOf(int contig) {
    return Math.min(contig, Contigs.X);
  }

  public Line line(int number) throws BadInputException {
    Line line = lines.get(number);
    if (line == null) {
      throw file.error(
          "it has no line %d, which the scan's variants need. Add it, or give --region"
              .formatted(number));
    }
    return line;
  }

  /** The rows that have a prediction in every line. */
  BitSet predicted() {
    return predicted;
  }
}
