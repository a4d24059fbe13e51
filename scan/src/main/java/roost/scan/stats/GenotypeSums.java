package roost.scan.stats;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;
import roost.scan.vcf.ColumnList;

/** Σg, Σg² and Σgz over some called samples. The last two are weighted in the score test. */
public final class GenotypeSums {
  static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;

  /** How many values one pass over the samples adds up. */
  static final int PASS_WIDTH = 2 * DOUBLES.length();

  private static final int AS_DOUBLES = 0;

  private final Model model;
  private final ColumnList listed = new ColumnList();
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
    int count = listed.list(columns, usable, usable.length);
    double weight = count;
    if (products.length == 2 && model.roots == null) {
      products[0] += count;
      products[1] += sumOutcomes(count, rows);
    } else {
      weight = addProducts(count, rows, null);
    }
    copies += count;
    squares += second ? 3 * weight : weight;
  }

  /** Gives some samples their dosages, which are listed by column. */
  public void addDosages(long[] columns, long[] usable, int[] rows, double[] dosages) {
    int count = listed.list(columns, usable, usable.length);
    addProducts(count, rows, dosages);
    double[] roots = model.roots;
    double sum = 0;
    double sumOfSquares = 0;
    for (int i = 0; i < count; i++) {
      int column = listed.columns()[i];
      double scaled = roots == null ? dosages[column] : dosages[column] * roots[rows[column]];
      sum += dosages[column];
      sumOfSquares += scaled * scaled;
    }
    copies += sum;
    squares += sumOfSquares;
  }

  /** Returns what it added for the intercept. */
  private double addProducts(int count, int[] rows, double @Nullable [] dosages) {
    int y = products.length - 1;
    double intercept = 0;
    for (int first = 0; first < y; first += PASS_WIDTH) {
      double outcomes =
          model.roots == null && dosages == null
              ? sumPass(count, rows, first)
              : sumScaledPass(count, rows, first, dosages);
      if (first == 0) {
        intercept = pass[0];
        products[y] += outcomes;
      }
      for (int j = first; j < Math.min(first + PASS_WIDTH, y); j++) {
        products[j] += pass[j - first];
      }
    }
    return intercept;
  }

  private double sumOutcomes(int count, int[] rows) {
    double[] outcomes = model.outcomes;
    double sum = 0;
    for (int i = 0; i < count; i++) {
      sum += outcomes[rows[listed.columns()[i]]];
    }
    return sum;
  }

  /** Sums some covariates into {@link #pass}, and returns the sum of the outcomes. */
  private double sumPass(int count, int[] rows, int first) {
    double[] x = model.x;
    double[] outcomes = model.outcomes;
    int width = products.length - 1;
    DoubleVector low = DoubleVector.zero(DOUBLES);
    DoubleVector high = low;
    double sum = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[listed.columns()[i]];
      int at = width * row + first;
      low = low.add(DoubleVector.fromArray(DOUBLES, x, at));
      high = high.add(DoubleVector.fromArray(DOUBLES, x, at + DOUBLES.length()));
      sum += outcomes[row];
    }
    low.intoArray(pass, 0);
    high.intoArray(pass, DOUBLES.length());
    return sum;
  }

  /** The same with weights or dosages, whose multiplications the usual pass is spared. */
  private double sumScaledPass(int count, int[] rows, int first, double @Nullable [] dosages) {
    double[] x = model.x;
    double[] roots = model.roots;
    DoubleVector low = DoubleVector.zero(DOUBLES);
    DoubleVector high = low;
    double sum = 0;
    for (int i = 0; i < count; i++) {
      int column = listed.columns()[i];
      int row = rows[column];
      int at = (products.length - 1) * row + first;
      double root = roots == null ? 1 : roots[row];
      double g = dosages == null ? root : root * dosages[column];
      low = low.add(DoubleVector.fromArray(DOUBLES, x, at).mul(g * root));
      high = high.add(DoubleVector.fromArray(DOUBLES, x, at + DOUBLES.length()).mul(g * root));
      sum += g * model.outcomes[row];
    }
    low.intoArray(pass, 0);
    high.intoArray(pass, DOUBLES.length());
    return sum;
  }

  /** About how many bytes {@link #write} takes for hard calls. */
  public int writtenBytes() {
    int covariates = products.length - 2;
    return model.test() == Model.Test.SCORE ? 8 * covariates + 28 : 5 * covariates + 12;
  }

  /** Loses no bit. */
  public void write(ByteWriter out) {
    int y = products.length - 1;
    writeOftenWhole(copies, out);
    writeOftenWhole(squares, out);
    writeOftenWhole(products[0], out);
    out.putDouble(products[y]);
    if (y > 1) {
      int bytes = bytesOfSteps();
      out.put(bytes);
      for (int j = 1; j < y; j++) {
        if (bytes == AS_DOUBLES) {
          out.putDouble(products[j]);
        } else {
          out.putLow((long) (products[j] * Design.STEPS_PER_UNIT), bytes);
        }
      }
    }
  }

  /**
   * What each covariate's sum needs as a count of steps. Weights and dosages give no such count.
   */
  private int bytesOfSteps() {
    long magnitudes = 0;
    for (int j = 1; j < products.length - 1; j++) {
      double steps = products[j] * Design.STEPS_PER_UNIT;
      if (steps != Math.rint(steps) || Math.abs(steps) >= 0x1p62) {
        return AS_DOUBLES;
      }
      magnitudes |= (long) Math.abs(steps);
    }
    return (Long.SIZE - Long.numberOfLeadingZeros(magnitudes)) / 8 + 1;
  }

  public void read(ByteReader in) {
    int y = products.length - 1;
    copies = readOftenWhole(in);
    squares = readOftenWhole(in);
    products[0] = readOftenWhole(in);
    products[y] = in.getDouble();
    int bytes = y > 1 ? in.get() : AS_DOUBLES;
    for (int j = 1; j < y; j++) {
      products[j] =
          bytes == AS_DOUBLES ? in.getDouble() : (double) in.getLow(bytes) / Design.STEPS_PER_UNIT;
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
