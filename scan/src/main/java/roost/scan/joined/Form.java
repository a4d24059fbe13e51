package roost.scan.joined;

import java.io.IOException;
import java.util.BitSet;
import java.util.Locale;
import roost.api.TaskContext;

/** A format of genotypes. Its files are what the reducers write, end to end. */
public enum Form {
  PGEN,
  VCF;

  static final String STEM = "genotypes";

  /** One reducer's share of the files. */
  interface Writer {
    /** Only for the first reducer. */
    void writeHeaders() throws IOException;

    /**
     * Adds the next variant.
     *
     * @param units by slot, as {@link roost.scan.rows.WholeCalls#endBySlot} gives them
     * @param haploid the slots with one copy
     */
    void write(Site site, char[] units, BitSet haploid) throws IOException;

    void finish(boolean endsFiles) throws IOException;
  }

  public static Form named(String name) {
    if (!name.equals("pgen") && !name.equals("vcf")) {
      throw new IllegalArgumentException("--format takes pgen or vcf, not " + name);
    }
    return valueOf(name.toUpperCase(Locale.ROOT));
  }

  Writer open(TaskContext context, Columns columns, boolean dosages, Contents all)
      throws IOException {
    return this == PGEN
        ? new PgenWriter(context, columns, dosages, all)
        : new VcfWriter(context, columns, dosages, all);
  }
}
