package roost.scan.rows;

import static roost.scan.vcf.Variant.NO_END;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.api.TaskContext;
import roost.scan.output.RowOutput;
import roost.scan.stats.Trait;
import roost.scan.sums.Calls;
import roost.scan.table.TableOptions;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;
import roost.scan.text.RowText;
import roost.scan.text.Site;

/**
 * Turns one reducer's variants into its part of each phenotype's table. It gathers a block of
 * variants, and tests that against one panel of phenotypes after another.
 */
public final class RowWriter implements VariantSink {
  /** Has a folder of points for each phenotype, if {@link RowFilters#writesPoints}. */
  public static final String POINTS_FOLDER = "_summary.points";

  /** With this much of genotypes for each phenotype, a panel's rows are used many times a visit. */
  private static final long BLOCK_BYTES_PER_PHENOTYPE = 128 << 20;

  private static final int MAX_BLOCK_VARIANTS = 4096;

  /**
   * A phenotype without any call is an error, so --min-mac skips no variant until each has had one.
   * A first block of so many mostly shows that.
   */
  private static final int FIRST_BLOCK = 16;

  private final TaskContext context;
  private final Study study;
  private final RowTally tally;
  private final RowOutput output;
  private final List<Part> parts = new ArrayList<>();
  private final CallsBuilder calls;
  private final HeldPieces pieces;
  private final RowFilters filters;
  private final QualityCheck quality;
  private final List<Variant> block = new ArrayList<>();
  private final long maxBlockBytes;
  private int line;
  private @Nullable ContigTester tester;
  private int maxBlockVariants;
  private long blockBytes;
  private long tested;
  private long tooRare;

  /** Opens the parts. */
  public RowWriter(Study study, RowFilters filters, RowOutput.Opener format, TaskContext context)
      throws IOException {
    this.context = context;
    this.study = study;
    Budget budget = study.budget();
    List<Trait> traits = study.traits();
    tally = new RowTally(traits.size());
    output = format.open(traits.stream().map(Part::shown).toList(), context);
    calls = new CallsBuilder(study.lists());
    pieces = new HeldPieces(study.lists(), calls);
    this.filters = filters;
    quality = new QualityCheck(filters.quality(), study.lists(), context);
    maxBlockBytes = Math.min(budget.block(), BLOCK_BYTES_PER_PHENOTYPE * traits.size());
    RowText text = new RowText();
    for (Trait trait : traits) {
      OutputStream points =
          filters.writesPoints() ? context.output(pointsFolder(trait.name())) : null;
      parts.add(new Part(trait, filters, tally, text, output, points));
    }
  }

  /** A phenotype that is scanned alone may have any name. */
  public static String pointsFolder(String phenotype) {
    String name = phenotype.replace('/', '_');
    return POINTS_FOLDER + "/" + (TableOptions.isFolderName(name) ? name : "phenotype");
  }

  private static void progress(TaskContext context) {
    if (Thread.currentThread().isInterrupted()) {
      throw new UncheckedIOException(new InterruptedIOException("The task has been stopped"));
    }
    context.progress();
  }

  @Override
  public void goTo(int contig) throws IOException {
    if (study.lineOf(contig) != line) {
      testBlock();
      line = study.lineOf(contig);
      tester = null;
    }
  }

  @Override
  public void add(int list, ByteReader piece, boolean flipped) {
    pieces.add(list, piece, flipped);
  }

  @Override
  public void endVariant(Bytes site, long end, boolean halved) throws IOException {
    Calls built = pieces.endVariant();
    if (built == null) {
      tooRare++;
      return;
    }

    Haploids haploids = calls.takeHaploids(built);
    QualityCheck.Verdict verdict = quality.judge(built, haploids, halved, filters.minMac());
    if (verdict == QualityCheck.Verdict.SOUND) {
      hold(new Variant(site(site, end), halved, false, built, haploids));
      return;
    }
    tooRare += verdict == QualityCheck.Verdict.TOO_RARE ? 1 : 0;
    blockBytes += built.bytes(); // Its room comes back only with the block's.
    if (block.isEmpty()) {
      calls.release();
      blockBytes = 0;
    } else if (blockBytes >= maxBlockBytes) {
      testBlock();
    }
  }

  @Override
  public void repeatedVariant(Bytes site, long end) throws IOException {
    hold(new Variant(site(site, end), false, true, calls.build(false), null));
  }

  private static Site site(Bytes cells, long end) {
    return new Site(
        Bytes.of(cells.copy()), end == NO_END ? OptionalLong.empty() : OptionalLong.of(end));
  }

  private ContigTester tester() throws IOException {
    if (tester == null) {
      tester =
          new ContigTester(study, study.models(line, context), filters, () -> progress(context));
    }
    return tester;
  }

  private void hold(Variant variant) throws IOException {
    if (block.isEmpty()) {
      long bytes = Math.max(tester().bytesPerVariant(), output.bytesPerVariant());
      maxBlockVariants = Math.clamp(study.budget().sums() / bytes, 1, MAX_BLOCK_VARIANTS);
    }
    block.add(variant);
    blockBytes += variant.bytes();
    if (blockBytes >= maxBlockBytes
        || block.size() == maxBlockVariants
        || (filters.minMac() > 0 && tested == 0 && block.size() == FIRST_BLOCK)) {
      testBlock();
    }
  }

  private void testBlock() throws IOException {
    if (block.isEmpty()) {
      return;
    }
    tester().test(block, parts);
    output.endBlock(block.stream().map(Variant::site).toList());
    tested += block.size();
    context.status("Tested " + tested + " variants");
    block.clear();
    calls.release();
    blockBytes = 0;
    if (parts.stream()
        .map(Part::trait)
        .allMatch(trait -> trait.usable() == 0 || tally.calls(trait.index()) > 0)) {
      pieces.demand(filters.minMac());
    }
  }

  @Override
  public void finish(ByteWriter note) throws IOException {
    testBlock();
    parts.forEach(part -> tally.count(part.trait().index(), RowTally.Count.MIN_MAC, tooRare));
    output.finish();
    tally.write(note);
  }
}
