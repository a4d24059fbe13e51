package roost.scan.stats;

import java.util.Arrays;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/** Σg, Σg² and Σgz over some called samples. The last two are weighted in the score test. */
public final class GenotypeSums {
  private final Model model;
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
   * Gives each of these usable rows its first or its second copy of the allele. The rows are added
   * strictly in order, so every machine gets the same bits.
   */
  public void addCopy(int[] rows, int count, boolean second) {
    double weight = model.test() == Model.Test.SCORE ? sumOfColumn(rows, count, 0) : count;
    copies += count;
    squares += second ? 3 * weight : weight;
    products[0] += weight;
    int column = 1;
    for (; column + 4 <= products.length; column += 4) {
      addFourColumns(rows, count, column);
    }
    for (; column < products.length; column++) {
      products[column] += sumOfColumn(rows, count, column);
    }
  }

  private double sumOfColumn(int[] rows, int count, int column) {
    double[] terms = model.perCopy;
    int width = products.length;
    double sum = 0;
    for (int i = 0; i < count; i++) {
      sum += terms[rows[i] * width + column];
    }
    return sum;
  }

  private void addFourColumns(int[] rows, int count, int column) {
    double[] terms = model.perCopy;
    int width = products.length;
    double a = 0;
    double b = 0;
    double c = 0;
    double d = 0;
    for (int i = 0; i < count; i++) {
      int at = rows[i] * width + column;
      a += terms[at];
      b += terms[at + 1];
      c += terms[at + 2];
      d += terms[at + 3];
    }
    products[column] += a;
    products[column + 1] += b;
    products[column + 2] += c;
    products[column + 3] += d;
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
