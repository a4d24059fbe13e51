package roost.scan.rows;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import roost.api.Bytes;
import roost.api.TaskContext;
import roost.scan.stats.Trait;
import roost.scan.sums.BlockSums;
import roost.scan.table.TableOptions;
import roost.scan.text.ByteReader;

/**
 * Turns one reducer's variants into its part of each phenotype's table. It gathers a block of
 * variants, and tests that against one panel of phenotypes after another.
 */
public final class RowWriter {
  /** Has a folder of points for each phenotype, if {@link RowFilters#writesPoints}. */
  public static final String POINTS_FOLDER = "_summary.points";

  /** With this much of genotypes for each phenotype, a panel's rows are used many times a visit. */
  private static final long BLOCK_BYTES_PER_PHENOTYPE = 64 << 20;

  private static final int MAX_BLOCK_VARIANTS = 4096;

  private final TaskContext context;
  private final RowTally tally;
  private final List<Part> parts = new ArrayList<>();
  private final CallsBuilder calls;
  private final BlockTester tester;
  private final PanelStore.Buffer buffer = new PanelStore.Buffer();
  private final List<Variant> block = new ArrayList<>();
  private final long maxBlockBytes;
  private final int maxBlockVariants;
  private long blockBytes;
  private long tested;

  /** Opens the parts. The first reducer's get the headers. */
  public RowWriter(Study study, RowFilters filters, TaskContext context) throws IOException {
    this(study, filters, context, new RowText());
  }

  RowWriter(Study study, RowFilters filters, TaskContext context, RowText text) throws IOException {
    this.context = context;
    Budget budget = study.budget();
    List<Trait> traits = study.traits();
    tally = new RowTally(traits.size());
    calls = new CallsBuilder(study.lists());
    maxBlockBytes = Math.min(budget.block(), BLOCK_BYTES_PER_PHENOTYPE * traits.size());
    long sumBytes =
        study.groups().stream()
            .mapToLong(group -> BlockSums.bytesPerVariant(group.design().layout(), group.width()))
            .max()
            .orElseThrow();
    maxBlockVariants = Math.clamp(budget.sums() / sumBytes, 1, MAX_BLOCK_VARIANTS);
    tester = new BlockTester(study, filters, () -> progress(context));
    for (Trait trait : traits) {
      Part part =
          new Part(
              trait,
              filters,
              tally,
              text,
              traits.size() == 1 ? context.output() : context.output(trait.name()),
              filters.writesPoints() ? context.output(pointsFolder(trait)) : null);
      if (context.task() == 0) {
        part.writeHeader();
      }
      parts.add(part);
    }
  }

  /** A phenotype that is scanned alone may have any name. */
  private static String pointsFolder(Trait trait) {
    String name = trait.name().replace('/', '_');
    return POINTS_FOLDER + "/" + (TableOptions.isFolderName(name) ? name : "phenotype");
  }

  private static void progress(TaskContext context) {
    if (Thread.currentThread().isInterrupted()) {
      throw new UncheckedIOException(new InterruptedIOException("The task has been stopped"));
    }
    context.progress();
  }

  /**
   * Reads one piece of the next variant. Its pieces may come in any order, and no usable sample may
   * be in two of them.
   *
   * @param list its file's samples, as a place in the study's lists
   * @param flipped whether its REF is the variant's ALT
   */
  public void add(int list, ByteReader piece, boolean flipped) {
    calls.add(list, piece, flipped);
  }

  /**
   * Ends the variant of the pieces so far.
   *
   * @param site the cells from CHROM to A1
   * @param end where a symbolic allele ends
   * @param halved whether g counts half, as on Y and MT
   */
  public void endVariant(Bytes site, long end, boolean halved) throws IOException {
    hold(new Variant(copy(site), end, halved, false, calls.build()));
  }

  /** Adds a variant that a file repeats, and so has no pieces. */
  public void repeatedVariant(Bytes site, long end) throws IOException {
    hold(new Variant(copy(site), end, false, true, calls.build()));
  }

  private static Bytes copy(Bytes bytes) {
    return new Bytes().set(bytes.copy(), 0, bytes.length());
  }

  private void hold(Variant variant) throws IOException {
    block.add(variant);
    blockBytes += variant.site().length() + variant.calls().bytes();
    if (blockBytes >= maxBlockBytes || block.size() == maxBlockVariants) {
      testBlock();
    }
  }

  private void testBlock() throws IOException {
    tester.test(block, buffer, parts);
    tested += block.size();
    context.status("Tested " + tested + " variants");
    block.clear();
    calls.release();
    blockBytes = 0;
  }

  /** Writes the last rows. */
  public RowTally finish() throws IOException {
    if (!block.isEmpty()) {
      testBlock();
    }
    return tally;
  }
}
