package roost.scan.stats;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/** Σg, Σg² and Σgz over some called samples. The last two are weighted in the score test. */
public final class GenotypeSums {
  static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;

  /** How many values one pass over the samples adds up. */
  static final int PASS_WIDTH = 2 * DOUBLES.length();

  private final Model model;
  private final double[] pass = new double[PASS_WIDTH];
  final double[] products;
  double copies;
  double squares;

  public GenotypeSums(Model model) {
    this.model = model;
    products = new double[model.width()];
  }

  public void clear() {
    Arrays.fill(products, 0);
    copies = 0;
    squares = 0;
  }

  public void add(GenotypeSums other) {
    for (int j = 0; j < products.length; j++) {
      products[j] += other.products[j];
    }
    copies += other.copies;
    squares += other.squares;
  }

  /**
   * Gives some samples their first or their second copy of the allele. Vectors run across z and
   * never across samples, which are added one by one, so every machine gets the same bits.
   *
   * @param columns the samples, as a bit set, of which only the {@code usable} count
   * @param rows the table's row for each column
   */
  public void addCopy(long[] columns, long[] usable, int[] rows, boolean second) {
    int count = 0;
    for (int word = 0; word < usable.length; word++) {
      count += Long.bitCount(columns[word] & usable[word]);
    }
    double weight = count;
    if (products.length == 2 && model.test() != Model.Test.SCORE) {
      products[0] += count;
      products[1] += sumOutcomes(columns, usable, rows);
    } else {
      for (int first = 0; first < products.length; first += PASS_WIDTH) {
        sumPass(columns, usable, rows, first);
        weight = first == 0 ? pass[0] : weight;
        for (int j = first; j < Math.min(first + PASS_WIDTH, products.length); j++) {
          products[j] += pass[j - first];
        }
      }
    }
    copies += count;
    squares += second ? 3 * weight : weight;
  }

  private double sumOutcomes(long[] columns, long[] usable, int[] rows) {
    double[] terms = model.perCopy;
    double sum = 0;
    for (int word = 0; word < usable.length; word++) {
      for (long bits = columns[word] & usable[word]; bits != 0; bits &= bits - 1) {
        sum += terms[2 * rows[word << 6 | Long.numberOfTrailingZeros(bits)] + 1];
      }
    }
    return sum;
  }

  private void sumPass(long[] columns, long[] usable, int[] rows, int first) {
    double[] terms = model.perCopy;
    int width = products.length;
    DoubleVector low = DoubleVector.zero(DOUBLES);
    DoubleVector high = low;
    for (int word = 0; word < usable.length; word++) {
      for (long bits = columns[word] & usable[word]; bits != 0; bits &= bits - 1) {
        int at = width * rows[word << 6 | Long.numberOfTrailingZeros(bits)] + first;
        low = low.add(DoubleVector.fromArray(DOUBLES, terms, at));
        high = high.add(DoubleVector.fromArray(DOUBLES, terms, at + DOUBLES.length()));
      }
    }
    low.intoArray(pass, 0);
    high.intoArray(pass, DOUBLES.length());
  }

  public void addDosage(int row, double dosage) {
    int at = row * products.length;
    copies += dosage;
    squares += dosage * dosage * model.perCopy[at];
    for (int j = 0; j < products.length; j++) {
      products[j] += dosage * model.perCopy[at + j];
    }
  }

  /** About how many bytes {@link #write} takes for hard calls. */
  public int writtenBytes() {
    return 8 * (products.length - 1) + (model.test() == Model.Test.SCORE ? 20 : 4);
  }

  public void write(ByteWriter out) {
    writeOftenWhole(copies, out);
    writeOftenWhole(squares, out);
    writeOftenWhole(products[0], out);
    for (int j = 1; j < products.length; j++) {
      out.putDouble(products[j]);
    }
  }

  public void read(ByteReader in) {
    copies = readOftenWhole(in);
    squares = readOftenWhole(in);
    products[0] = readOftenWhole(in);
    for (int j = 1; j < products.length; j++) {
      products[j] = in.getDouble();
    }
  }

  private static void writeOftenWhole(double value, ByteWriter out) {
    if (value == (int) value) {
      out.putVarint((int) value + 1L);
    } else {
      out.putVarint(0).putDouble(value);
    }
  }

  private static double readOftenWhole(ByteReader in) {
    long whole = in.getVarint();
    return whole == 0 ? in.getDouble() : whole - 1;
  }
}
