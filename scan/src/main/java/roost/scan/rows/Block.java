package roost.scan.rows;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.scan.added.Leak;
import roost.scan.casecontrol.VariantFacts;
import roost.scan.cells.Row;
import roost.scan.output.RowOutput;
import roost.scan.stats.Result;
import roost.scan.stats.Result.Outcome;
import roost.scan.stats.Trait;
import roost.scan.sums.BlockSums;

/**
 * Some of one reducer's variants, and their rows. Cores fill those in, each for other phenotypes,
 * and only the reducer's own thread writes them out.
 */
final class Block implements Passes.Load<Block> {
  /** The heap that a row takes until it is written. */
  private static final int ROW_BYTES = 96;

  private static final int MOST_IN_A_PASS = 4096;

  /**
   * The heap of one pass.
   *
   * @param bytes for its sums, for those of its spans, and for the copies of its lists: for each
   * @param each what a variant's sums take
   * @param unlessRare what they may take beyond that
   */
  record Room(long bytes, long each, long unlessRare, long ofSpans) {}

  /** One variant. */
  final class Entry {
    final Variant variant;
    final VariantFacts facts;
    private final @Nullable Row[] rows = new Row[parts.size()];

    private Entry(Variant variant) {
      this.variant = variant;
      facts = new VariantFacts(variant.calls());
    }

    Block block() {
      return Block.this;
    }

    boolean isWanted() {
      return !closed;
    }

    /** Whether a row is to be tested. Call it once for each. */
    boolean admits(Trait trait, Alleles alleles) {
      return isWanted() && parts.get(trait.index()).admits(alleles);
    }

    void set(Trait trait, Alleles alleles, Outcome outcome, Result result, Leak.Reader leaks) {
      if (outcome == Outcome.TESTED) {
        models.leaks().correct(trait, variant.calls(), result, leaks);
      }
      take(trait, alleles, outcome, result);
    }

    private void take(Trait trait, Alleles alleles, Outcome outcome, Result result) {
      rows[trait.index()] = parts.get(trait.index()).take(variant, alleles, outcome, result);
    }

    void setRepeated(Trait trait) {
      if (admits(trait, Alleles.NONE)) {
        take(trait, Alleles.NONE, Outcome.REPEATED, new Result());
      }
    }
  }

  private final Models models;
  private final RowFilters filters;
  private final List<Part> parts;
  private final Work work;
  private final Room room;
  private final int inAPass;
  private final long mostRows;
  private final List<Entry> entries = new ArrayList<>();
  private final PathCosts costs = new PathCosts();
  private long sumsBytes;
  private long spansBytes;
  private long copiedBytes;
  private volatile boolean closed;

  /** Takes how many such blocks one pass is to hold. */
  Block(Models models, RowFilters filters, List<Part> parts, int inAPass, Work work) {
    this.models = models;
    this.filters = filters;
    this.parts = parts;
    this.inAPass = inAPass;
    room = models.room(work);
    this.work = work;
    mostRows = work.rows() / ROW_BYTES;
  }

  /** Cuts a pass over like blocks into its shares. */
  static List<Cores.Work<Core>> plan(List<Block> blocks, Runnable progress) {
    Block first = blocks.getFirst();
    List<Entry> all = blocks.stream().flatMap(block -> block.entries.stream()).toList();
    Core.Task task = new Core.Task(first.models, first.filters, first.work, all, progress);
    return first.models.shares().stream()
        .<Cores.Work<Core>>map(share -> core -> core.test(task, share))
        .toList();
  }

  void add(Variant variant) {
    entries.add(new Entry(variant));
    sumsBytes += room.each() + (models.isRare(variant.calls()) ? 0 : room.unlessRare());
    spansBytes += variant.calls().spans() == null ? 0 : room.ofSpans();
    copiedBytes += BlockSums.copiedBytes(variant.calls());
  }

  /** For its genotypes. */
  long mostBytes() {
    return work.block();
  }

  @Override
  public int size() {
    return entries.size();
  }

  /** Whether one more variant like its others would be too many. */
  boolean isFull() {
    return weight() * inAPass * (size() + 1) > size()
        || (long) (size() + 1) * parts.size() > mostRows;
  }

  @Override
  public double weight() {
    return Math.max(
        (double) size() / MOST_IN_A_PASS,
        (double) Math.max(sumsBytes, Math.max(spansBytes, copiedBytes)) / room.bytes());
  }

  @Override
  public boolean isLike(Block other) {
    return models.equals(other.models) && filters.equals(other.filters);
  }

  /** A pass that still has it then leaves its rows out. */
  void close() {
    closed = true;
  }

  /** Any core may call it. */
  synchronized void charge(PathCosts more) {
    costs.add(more);
  }

  synchronized void addCostsTo(PathCosts total) {
    total.add(costs);
  }

  void writeTo(RowOutput output) throws IOException {
    for (Entry entry : entries) {
      for (int phenotype = 0; phenotype < entry.rows.length; phenotype++) {
        Row row = entry.rows[phenotype];
        if (row != null) {
          parts.get(phenotype).write(row, output);
        }
      }
      output.endVariant();
    }
  }
}
