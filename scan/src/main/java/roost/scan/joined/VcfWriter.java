package roost.scan.joined;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;
import static roost.scan.rows.WholeCalls.NO_CALL;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import roost.api.Bytes;
import roost.api.TaskContext;
import roost.formats.Bgzf;
import roost.scan.text.ByteWriter;
import roost.scan.text.Names;

/** Writes a bgzipped VCF. */
final class VcfWriter implements Form.Writer {
  private static final int BATCH_BYTES = 1 << 20;
  private static final int STEPS_PER_COPY = 10_000;
  private static final int DECIMALS = 4;

  /** At bgzip's usual 6, compressing calls takes many times as long as all else. */
  private static final int LEVEL = 2;

  private static final String PR_HEADER =
      "##INFO=<ID=PR,Number=0,Type=Flag,Description=\"REF is provisional\">\n";

  // By copies of ALT, in which one copy counts twice.
  private static final long[] DIPLOID = words("\t0/0", "\t0/1", "\t1/1", "\t./.");
  private static final long[] HAPLOID = words("\t0", "", "\t1", "\t.");

  private final Columns columns;
  private final boolean dosages;
  private final Contents all;
  private final OutputStream out;
  private final ByteWriter text = new ByteWriter();

  VcfWriter(TaskContext context, Columns columns, boolean dosages, Contents all)
      throws IOException {
    this.all = all;
    this.columns = columns;
    this.dosages = dosages;
    out = context.create(Form.STEM + ".vcf.gz");
  }

  /** Each text with its first character in the lowest byte. */
  private static long[] words(String... texts) {
    return List.of(texts).stream()
        .mapToLong(
            each ->
                new StringBuilder(each)
                    .reverse()
                    .chars()
                    .asLongStream()
                    .reduce(0, (word, next) -> word << Byte.SIZE | next))
        .toArray();
  }

  @Override
  public void writeHeaders() {
    put("##fileformat=VCFv4.2\n");
    all.contigs.forEach(contig -> put("##contig=<ID=" + contig + ">\n"));
    // PLINK 2.00a3 crashes if it sees PR declared beside another key, unless every record has PR.
    boolean mixed = all.provisional.cardinality() < all.variants();
    String end = Site.END_HEADER;
    put(!all.hasEnds ? "" : mixed ? end.replace("ID=END,Number=1", "Number=1,ID=END") : end);
    put(PR_HEADER);
    put("##FORMAT=<ID=GT,Number=1,Type=String,Description=\"Genotype\">\n");
    put(dosages ? "##FORMAT=<ID=DS,Number=A,Type=Float,Description=\"Copies of ALT\">\n" : "");
    put("#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT");
    for (int row : columns.rows) {
      put("\t" + columns.people.uniqueId(row));
    }
    put("\n");
  }

  @Override
  public void write(Site site, char[] units, BitSet haploid) throws IOException {
    put(site.cells() + "\t.\t.\t" + site.info(true) + (dosages ? "\tGT:DS" : "\tGT"));
    for (int slot : columns.slotOfColumn) {
      char own = units[slot];
      // Without a dosage, only a diploid call can say that a haploid sample is heterozygous.
      boolean single = haploid.get(slot) && (dosages || WrittenCalls.of(own) != 1);
      int call = single ? WrittenCalls.ofHaploid(own) : WrittenCalls.of(own);
      text.putLow(single ? HAPLOID[call] : DIPLOID[call], single ? 2 : 4);
      if (dosages) {
        putDosage(own, single ? 2 * UNITS_PER_COPY : UNITS_PER_COPY);
      }
    }
    text.put('\n');
    if (text.length() >= BATCH_BYTES) {
      finish(false);
    }
  }

  private void putDosage(int units, int unitsOfOne) {
    text.put(':');
    if (units == NO_CALL) {
      text.put('.');
      return;
    }
    int steps = (units * STEPS_PER_COPY + unitsOfOne / 2) / unitsOfOne;
    text.put('0' + steps / STEPS_PER_COPY);
    int fraction = steps % STEPS_PER_COPY;
    if (fraction > 0) {
      int digits = DECIMALS;
      for (; fraction % 10 == 0; fraction /= 10) {
        digits--;
      }
      text.put('.').putDigits(fraction, digits);
    }
  }

  private void put(String raw) {
    text.put(Names.bytes(raw));
  }

  @Override
  public void finish(boolean endsFiles) throws IOException {
    Bytes held = text.view();
    out.write(Bgzf.compress(ByteBuffer.wrap(held.array(), 0, held.length()), endsFiles, LEVEL));
    text.clear();
  }
}
