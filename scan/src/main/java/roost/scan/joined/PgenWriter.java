package roost.scan.joined;

import static roost.scan.genotype.Piece.UNITS_PER_COPY;
import static roost.scan.rows.WholeCalls.NO_CALL;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import roost.api.BadInputException;
import roost.api.TaskContext;
import roost.scan.text.ByteWriter;
import roost.scan.text.Names;

/** Writes PLINK 2's files, with records of one width, which need no index before them. */
final class PgenWriter implements Form.Writer {
  private static final int MAGIC = 0x1B6C;
  private static final int FIXED_CALLS = 2;
  private static final int FIXED_DOSAGES = 3;

  // The header's last byte.
  private static final int NO_REF_PROVISIONAL = 1 << 6;
  private static final int EVERY_REF_PROVISIONAL = 2 << 6;
  private static final int EACH_REF_FLAGGED = 3 << 6;

  private static final char NO_DOSAGE = 0xFFFF;
  private static final int STEPS_PER_COPY = 1 << 14;

  private final TaskContext context;
  private final Columns columns;
  private final boolean dosages;
  private final Contents all;
  private final OutputStream pgen;
  private final OutputStream pvar;
  private final CopiesOfX.Bounds bounds;
  private final int callBytes;
  private final ByteBuffer record;

  PgenWriter(TaskContext context, Columns columns, boolean dosages, Contents all)
      throws IOException {
    this.all = all;
    this.context = context;
    this.columns = columns;
    this.dosages = dosages;
    pgen = context.create(Form.STEM + ".pgen");
    pvar = context.create(Form.STEM + ".pvar");
    bounds =
        all.copiesOfX.bounds(
            IntStream.range(0, columns.count())
                .anyMatch(column -> columns.sex(column, all.copiesOfX).equals("1")));
    callBytes = Math.ceilDiv(columns.count(), 4);
    record =
        ByteBuffer.allocate(callBytes + (dosages ? Character.BYTES * columns.count() : 0))
            .order(ByteOrder.LITTLE_ENDIAN);
  }

  @Override
  public void writeHeaders() throws IOException {
    ByteWriter header =
        new ByteWriter().putLow(MAGIC, 2).put(dosages ? FIXED_DOSAGES : FIXED_CALLS);
    header.putLow(all.variants(), Integer.BYTES).putLow(columns.count(), Integer.BYTES);
    int provisional = all.provisional.cardinality();
    if (provisional == 0 || provisional == all.variants()) {
      header.put(provisional == 0 ? NO_REF_PROVISIONAL : EVERY_REF_PROVISIONAL);
    } else {
      byte[] flags =
          Arrays.copyOf(all.provisional.toByteArray(), Math.ceilDiv(all.variants(), Byte.SIZE));
      header.put(EACH_REF_FLAGGED).put(flags, 0, flags.length);
    }
    header.view().writeTo(pgen);
    Names.bytes(Site.END_HEADER + "#CHROM\tPOS\tID\tREF\tALT\tINFO\n").writeTo(pvar);
    writeSamples(context.create(Form.STEM + ".psam"));
  }

  private void writeSamples(OutputStream psam) throws IOException {
    People people = columns.people;
    boolean families = people.haveFamilies();
    Names.bytes((families ? "#FID\t" : "#") + "IID\tSEX\n").writeTo(psam);
    for (int column = 0; column < columns.count(); column++) {
      int row = columns.rows[column];
      String ids = (families ? people.family(row) + "\t" : "") + people.iid(row);
      if (ids.contains(" ")) {
        throw new BadInputException(
            "PLINK can't read the space in the id of sample '%s'. Give --format vcf."
                .formatted(Names.shown(ids)));
      }
      Names.bytes(ids + "\t" + columns.sex(column, all.copiesOfX) + "\n").writeTo(psam);
    }
  }

  @Override
  public void write(Site site, char[] units, BitSet haploid) throws IOException {
    byte[] bytes = record.array();
    int[] slots = columns.slotOfColumn;
    for (int i = 0; i < callBytes; i++) {
      bytes[i] = (byte) WrittenCalls.ofFour(units, slots, 4 * i);
    }
    for (int column = 0; dosages && column < slots.length; column++) {
      int own = units[slots[column]];
      record.putChar(
          callBytes + Character.BYTES * column,
          own == NO_CALL
              ? NO_DOSAGE
              : (char) ((own * STEPS_PER_COPY + UNITS_PER_COPY / 2) / UNITS_PER_COPY));
    }
    pgen.write(bytes);
    String contig = site.contig().equals("X") ? bounds.contigAt(site.position()) : site.contig();
    Names.bytes(site.cellsOn(contig) + "\t" + site.info(false) + "\n").writeTo(pvar);
  }

  @Override
  public void finish(boolean endsFiles) {}
}
