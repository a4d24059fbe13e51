package roost.scan.shuffle;

import roost.api.Bytes;
import roost.scan.stats.GenotypeSums;
import roost.scan.table.Table;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;
import roost.scan.vcf.ColumnCoder;
import roost.scan.vcf.Genotypes;

/**
 * Writes and reads what one record says about one variant. In order: the id of the file's {@link
 * SampleSet}, the file's index, the variant's ID, the uncalled columns, and then either the
 * carriers' columns or each phenotype's sums, whichever is shorter. What a file's records have in
 * common comes first, where the shuffle leaves it out.
 */
public final class VariantValue {
  private static final int SUMS_FOLLOW = 0;
  private static final int CARRIERS_FOLLOW = 1;

  private final GenotypeSums[] sums;
  private final int sumsBytes;
  private final ByteWriter out = new ByteWriter();
  private final ColumnCoder columns = new ColumnCoder();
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
    out.clear().putLong(set.id()).putVarint(fileIndex).putSized(id);
    long[] usable = set.usable();
    columns.write(genotypes.missing(), usable, set.columns(), out);
    if (genotypes.dosages() == null
        && ColumnCoder.copiesBytes(genotypes, usable, set.columns()) < sumsBytes) {
      columns.writeCopies(genotypes, usable, set.columns(), out.put(CARRIERS_FOLLOW));
    } else {
      out.put(SUMS_FOLLOW);
      sumAll(set, genotypes);
      for (GenotypeSums phenotypeSums : sums) {
        phenotypeSums.write(out);
      }
    }
    return out.view();
  }

  /** Reads the uncalled columns, lists their rows from an offset on, and returns the list's end. */
  public int readUncalled(ByteReader in, SampleSet set, int[] rows, int offset) {
    int count = columns.readList(in, set.columns());
    for (int i = 0; i < count; i++) {
      rows[offset + i] = set.row(columns.listed(i));
    }
    return offset + count;
  }

  /** Reads the rest of a value as sums for each phenotype, which are valid until the next call. */
  public GenotypeSums[] readSums(ByteReader in, SampleSet set) {
    if (in.get() == SUMS_FOLLOW) {
      for (GenotypeSums phenotypeSums : sums) {
        phenotypeSums.read(in);
      }
    } else {
      decoded.reset(set.columns());
      columns.readCopies(in, set.columns(), decoded);
      sumAll(set, decoded);
    }
    return sums;
  }

  private void sumAll(SampleSet set, Genotypes genotypes) {
    for (int phenotype = 0; phenotype < sums.length; phenotype++) {
      set.sum(genotypes, phenotype, sums[phenotype]);
    }
  }
}
