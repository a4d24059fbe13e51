package roost.scan.joined;

import java.io.IOException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.api.TaskContext;
import roost.scan.ploidy.Ploidy;
import roost.scan.ploidy.Zone;
import roost.scan.rows.RowFilters;
import roost.scan.rows.VariantSink;
import roost.scan.rows.WholeCalls;
import roost.scan.sums.Carriers;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/** Filters one reducer's variants, notes their {@link Contents}, and may write them. */
public final class JoinedVariants implements VariantSink {
  public static final String FILTERED = "variants left out by a filter";

  /** A .pgen can give them no contig of their own, since that would split X. */
  public static final String AMID_X = "variants of XY that lie amid X";

  private final TaskContext context;
  private final Columns columns;
  private final RowFilters filters;
  private final Form.@Nullable Writer writer;

  private final boolean weighsX;
  private final WholeCalls calls;
  private final Likeness.@Nullable Tally namesakes;

  private final Contents contents = new Contents();
  private final char[] units;
  private final BitSet haploid = new BitSet();
  private final BitSet lists = new BitSet();
  private boolean refKnown;
  private boolean needsCalls;

  private JoinedVariants(
      TaskContext context,
      Columns columns,
      RowFilters filters,
      Form.@Nullable Writer writer,
      boolean weighsX) {
    this.weighsX = weighsX;
    this.context = context;
    this.columns = columns;
    this.filters = filters;
    this.writer = writer;
    calls = new WholeCalls(columns.slots.lists(), filters.quality(), context);
    namesakes =
        writer == null && columns.likeness.isNeeded() ? columns.likeness.new Tally(context) : null;
    units = new char[columns.count() + Carriers.OVERRUN];
  }

  public static VariantSink counting(
      TaskContext context, Columns columns, RowFilters filters, Form form) {
    return new JoinedVariants(context, columns, filters, null, form == Form.PGEN);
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
    Form.Writer writer = form.open(context, columns, dosages, all);
    if (context.task() == 0) {
      writer.writeHeaders();
    }
    return new JoinedVariants(context, columns, filters, writer, false);
  }

  @Override
  public void goTo(int contig) {}

  @Override
  public void setRefKnown(boolean known) {
    refKnown = known;
  }

  @Override
  public void setPloidy(Ploidy ploidy) {
    calls.setPloidy(ploidy);
    if (namesakes != null) {
      namesakes.setPloidy(ploidy);
    }
    needsCalls =
        writer != null || !filters.equals(RowFilters.NONE) || (weighsX && ploidy.zone().isOnX());
  }

  @Override
  public void add(int list, ByteReader piece, boolean flipped) {
    lists.set(list);
    if (namesakes != null) {
      namesakes.add(list, piece, flipped);
    }
    if (needsCalls) {
      calls.add(list, piece, flipped);
    }
  }

  @Override
  public void endVariant(Bytes cells, long end, boolean halved) throws IOException {
    columns.meetings.note(lists, contents.settled);
    lists.clear();
    if (namesakes != null) {
      namesakes.endVariant();
    }
    Zone zone = calls.zone();
    if (needsCalls && !calls.endBySlot(halved, filters, units, haploid)) {
      context.count(FILTERED, 1);
      return;
    }
    Site site = Site.of(cells, end, !refKnown);
    contents.add(site);
    if (weighsX && zone.isOnX()) {
      contents.copiesOfX.add(site.position(), zone, units, columns.count(), haploid);
    }
    if (zone == Zone.PSEUDOAUTOSOMAL && !Zone.isNearAnEndOfX(site.position())) {
      context.count(AMID_X, 1);
    }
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
    if (namesakes != null) {
      contents.leads = namesakes.leads;
    }
    contents.write(note);
  }
}
