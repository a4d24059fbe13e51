package roost.scan.joined;

import java.io.IOException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.api.TaskContext;
import roost.scan.ploidy.Ploidy;
import roost.scan.rows.RowFilters;
import roost.scan.rows.VariantSink;
import roost.scan.rows.WholeCalls;
import roost.scan.sums.Carriers;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/** Filters one reducer's variants, notes their {@link Contents}, and may write them. */
public final class JoinedVariants implements VariantSink {
  public static final String FILTERED = "variants left out by a filter";

  private final TaskContext context;
  private final RowFilters filters;
  private final Form.@Nullable Writer writer;

  /** Null if neither a filter nor a writer needs the calls. */
  private final @Nullable WholeCalls calls;

  private final Contents contents = new Contents();
  private final char[] units;
  private final BitSet haploid = new BitSet();
  private boolean refKnown;

  private JoinedVariants(
      TaskContext context, Columns columns, RowFilters filters, Form.@Nullable Writer writer) {
    this.context = context;
    this.filters = filters;
    this.writer = writer;
    calls =
        writer == null && filters.equals(RowFilters.NONE)
            ? null
            : new WholeCalls(columns.slots.lists(), filters.quality(), context);
    units = new char[columns.count() + Carriers.OVERRUN];
  }

  public static VariantSink counting(TaskContext context, Columns columns, RowFilters filters) {
    return new JoinedVariants(context, columns, filters, null);
  }

  /**
   * One that writes a reducer's share of the files.
   *
   * @param all what the counting reducers found
   */
  public static VariantSink writing(
      TaskContext context,
      Columns columns,
      RowFilters filters,
      Form form,
      boolean dosages,
      Contents all)
      throws IOException {
    Form.Writer writer = form.open(context, columns, dosages);
    if (context.task() == 0) {
      writer.writeHeaders(all);
    }
    return new JoinedVariants(context, columns, filters, writer);
  }

  @Override
  public void goTo(int contig) {}

  @Override
  public void setRefKnown(boolean known) {
    refKnown = known;
  }

  @Override
  public void setPloidy(Ploidy ploidy) {
    if (calls != null) {
      calls.setPloidy(ploidy);
    }
  }

  @Override
  public void add(int list, ByteReader piece, boolean flipped) {
    if (calls != null) {
      calls.add(list, piece, flipped);
    }
  }

  @Override
  public void endVariant(Bytes cells, long end, boolean halved) throws IOException {
    if (calls != null && !calls.endBySlot(halved, filters, units, haploid)) {
      context.count(FILTERED, 1);
      return;
    }
    Site site = Site.of(cells, end, !refKnown);
    contents.add(site);
    if (writer != null) {
      writer.write(site, units, haploid);
    }
  }

  /** It has no calls to write, and the summary counts it. */
  @Override
  public void repeatedVariant(Bytes site, long end) {}

  @Override
  public void finish(ByteWriter note) throws IOException {
    if (writer != null) {
      writer.finish(context.task() == context.tasks() - 1);
    }
    contents.write(note);
  }
}
