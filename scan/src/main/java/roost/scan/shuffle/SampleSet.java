package roost.scan.shuffle;

import java.util.Arrays;
import java.util.BitSet;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import roost.api.Bytes;
import roost.scan.stats.GenotypeSums;
import roost.scan.table.Table;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;
import roost.scan.vcf.Genotypes;

/** The table's row for each sample column of a file. Immutable. */
public final class SampleSet {
  private final int[] rows;
  private final long[][] usableByPhenotype;
  private final long[] usable;
  private final Bytes encoded;
  private final long id;

  /** A row is {@link Table#NO_ROW} for a sample that the table lacks. */
  public SampleSet(int[] rows, Table table) {
    this.rows = rows;
    usable = new long[Genotypes.wordsFor(rows.length)];
    usableByPhenotype = new long[table.phenotypes().size()][usable.length];
    for (int phenotype = 0; phenotype < usableByPhenotype.length; phenotype++) {
      for (int column = 0; column < rows.length; column++) {
        if (rows[column] != Table.NO_ROW && table.model(phenotype).isUsable(rows[column])) {
          usableByPhenotype[phenotype][column >>> 6] |= 1L << column;
          usable[column >>> 6] |= 1L << column;
        }
      }
    }
    encoded = encode(rows);
    id = idOf(encoded);
  }

  /** Each run of consecutive rows is its first row and, if it has more, their number. */
  private static Bytes encode(int[] rows) {
    ByteWriter out = new ByteWriter().putVarint(rows.length);
    for (int start = 0, end; start < rows.length; start = end) {
      end = start + 1;
      while (end < rows.length && rows[end] == rows[end - 1] + 1) {
        end++;
      }
      out.putVarint((rows[start] + 1L) << 1 | (end - start > 1 ? 1 : 0));
      if (end - start > 1) {
        out.putVarint(end - start);
      }
    }
    return Bytes.of(out.view().copy());
  }

  public static SampleSet decode(Bytes encoded, Table table) {
    ByteReader in = new ByteReader().open(encoded);
    int[] rows = new int[in.getCount()];
    for (int column = 0; column < rows.length; ) {
      long run = in.getVarint();
      int length = (run & 1) == 0 ? 1 : in.getCount();
      for (int i = 0; i < length; i++) {
        rows[column++] = (int) (run >>> 1) - 1 + i;
      }
    }
    return new SampleSet(rows, table);
  }

  /** A name that every map arrives at on its own. Reducers check that no two sets share one. */
  public static long idOf(Bytes encoded) {
    CRC32 high = new CRC32();
    CRC32C low = new CRC32C();
    high.update(encoded.array(), encoded.offset(), encoded.length());
    low.update(encoded.array(), encoded.offset(), encoded.length());
    return high.getValue() << 32 | low.getValue();
  }

  public long id() {
    return id;
  }

  public Bytes encoded() {
    return encoded;
  }

  public boolean hasEncoding(Bytes other) {
    return Arrays.equals(
        encoded.array(),
        0,
        encoded.length(),
        other.array(),
        other.offset(),
        other.offset() + other.length());
  }

  public int columns() {
    return rows.length;
  }

  public int row(int column) {
    return rows[column];
  }

  /** The columns that some phenotype can use, as a bit set. */
  long[] usable() {
    return usable;
  }

  /** The rows that some phenotype can use. */
  public int[] usableRows() {
    return rowsOf(usable);
  }

  public int[] usableRows(int phenotype) {
    return rowsOf(usableByPhenotype[phenotype]);
  }

  private int[] rowsOf(long[] columns) {
    BitSet chosen = BitSet.valueOf(columns);
    int[] chosenRows = new int[chosen.cardinality()];
    for (int i = 0, column = -1; i < chosenRows.length; i++) {
      column = chosen.nextSetBit(column + 1);
      chosenRows[i] = rows[column];
    }
    return chosenRows;
  }

  /**
   * Sets one phenotype's sums from a record. Maps and reducers both use this, so it makes no
   * difference to the result which of them does.
   */
  void sum(Genotypes genotypes, int phenotype, GenotypeSums sums) {
    long[] columns = usableByPhenotype[phenotype];
    double[] dosages = genotypes.dosages();
    sums.clear();
    if (dosages == null) {
      sums.addCopy(genotypes.carriers(), columns, rows, false);
      sums.addCopy(genotypes.homozygous(), columns, rows, true);
    } else {
      sums.addDosages(genotypes.carriers(), columns, rows, dosages);
    }
  }
}
