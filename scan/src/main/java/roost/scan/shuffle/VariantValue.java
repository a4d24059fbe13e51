package roost.scan.shuffle;

import roost.api.Bytes;
import roost.scan.stats.GenotypeSums;
import roost.scan.table.Table;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;
import roost.scan.vcf.Genotypes;

/**
 * Writes and reads what one record says about one variant. In order: the file's index, the
 * variant's ID, the id of the file's {@link SampleSet}, the uncalled columns, and then either the
 * carriers' columns or each phenotype's sums, whichever is shorter. Columns are written as gaps.
 */
public final class VariantValue {
  private static final int SUMS_FOLLOW = 0;

  private final GenotypeSums[] sums;
  private final int sumsBytes;
  private final ByteWriter out = new ByteWriter();
  private final Genotypes decoded = new Genotypes();

  public VariantValue(Table table) {
    sums = new GenotypeSums[table.phenotypes().size()];
    int bytes = 0;
    for (int phenotype = 0; phenotype < sums.length; phenotype++) {
      sums[phenotype] = new GenotypeSums(table.model(phenotype));
      bytes += sums[phenotype].writtenBytes();
    }
    sumsBytes = bytes;
  }

  /** The result is valid until the next call. */
  public Bytes encode(long fileIndex, Bytes id, SampleSet set, Genotypes genotypes) {
    out.clear().putVarint(fileIndex).putSized(id).putLong(set.id());
    long[] usable = set.usable();
    writeUncalled(genotypes.missing(), usable);
    int carriers = count(genotypes.carriers(), usable);
    if (genotypes.dosages() == null && carriers < sumsBytes) {
      out.putVarint(carriers + 1L);
      writeCarriers(genotypes, usable);
    } else {
      out.putVarint(SUMS_FOLLOW);
      sumAll(set, genotypes);
      for (GenotypeSums phenotypeSums : sums) {
        phenotypeSums.write(out);
      }
    }
    return out.view();
  }

  private void writeUncalled(long[] missing, long[] usable) {
    out.putVarint(count(missing, usable));
    for (int word = 0, last = 0; word < usable.length; word++) {
      for (long bits = missing[word] & usable[word]; bits != 0; bits &= bits - 1) {
        int column = word << 6 | Long.numberOfTrailingZeros(bits);
        out.putVarint(column - last);
        last = column;
      }
    }
  }

  private void writeCarriers(Genotypes genotypes, long[] usable) {
    for (int word = 0, last = 0; word < usable.length; word++) {
      for (long bits = genotypes.carriers()[word] & usable[word]; bits != 0; bits &= bits - 1) {
        int column = word << 6 | Long.numberOfTrailingZeros(bits);
        out.putVarint((long) (column - last) << 1 | (genotypes.homozygous()[word] >>> column & 1));
        last = column;
      }
    }
  }

  private static int count(long[] columns, long[] usable) {
    int count = 0;
    for (int word = 0; word < usable.length; word++) {
      count += Long.bitCount(columns[word] & usable[word]);
    }
    return count;
  }

  /** Reads the uncalled columns, lists their rows from an offset on, and returns the list's end. */
  public static int readUncalled(ByteReader in, SampleSet set, int[] rows, int offset) {
    int end = offset + in.getCount();
    for (int i = offset, column = 0; i < end; i++) {
      column += in.getCount();
      rows[i] = set.row(column);
    }
    return end;
  }

  /** Reads the rest of a value as sums for each phenotype, which are valid until the next call. */
  public GenotypeSums[] readSums(ByteReader in, SampleSet set) {
    int form = in.getCount();
    if (form == SUMS_FOLLOW) {
      for (GenotypeSums phenotypeSums : sums) {
        phenotypeSums.read(in);
      }
      return sums;
    }
    decoded.reset(set.columns());
    for (int left = form - 1, column = 0; left > 0; left--) {
      int entry = in.getCount();
      column += entry >>> 1;
      decoded.setCopies(column, 1 + (entry & 1));
    }
    sumAll(set, decoded);
    return sums;
  }

  private void sumAll(SampleSet set, Genotypes genotypes) {
    for (int phenotype = 0; phenotype < sums.length; phenotype++) {
      set.sum(genotypes, phenotype, sums[phenotype]);
    }
  }
}
