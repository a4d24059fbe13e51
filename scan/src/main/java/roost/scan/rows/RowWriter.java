package roost.scan.rows;

import static roost.scan.vcf.Variant.NO_END;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.api.TaskContext;
import roost.scan.cells.RowText;
import roost.scan.cells.Site;
import roost.scan.cells.Tested;
import roost.scan.genotype.Coding;
import roost.scan.output.RowOutput;
import roost.scan.ploidy.Ploidy;
import roost.scan.stats.Trait;
import roost.scan.sums.Calls;
import roost.scan.support.FolderNames;
import roost.scan.table.EffectScales;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/**
 * Turns one reducer's variants into its part of each phenotype's table. It gathers a block of
 * variants, and has the machine's {@link Passes} test that against all phenotypes.
 */
public final class RowWriter implements VariantSink {
  /** Has a folder of points for each phenotype, if {@link RowFilters#writesPoints}. */
  public static final String POINTS_FOLDER = "_summary.points";

  /** With this much of genotypes for each phenotype, a panel's rows are used many times a visit. */
  private static final long BLOCK_BYTES_PER_PHENOTYPE = 128 << 20;

  /** Fewer samples need less for that, and every reducer pays to clear its own room. */
  private static final long BLOCK_BYTES_PER_SLOT = 270;

  private static final long LEAST_BLOCK_BYTES = 16 << 20;

  /**
   * A phenotype without any call is an error, so --min-mac skips no variant until each has had one.
   * So many variants mostly show that, and are looked at before their block is tested.
   */
  private static final int FIRST_VARIANTS = 16;

  private final TaskContext context;
  private final Study study;
  private final RowTally tally;
  private final RowOutput output;
  private final List<Part> parts = new ArrayList<>();
  private final CallsBuilder calls;
  private final HeldPieces pieces;
  private final @Nullable RecodedCalls recoded;
  private final RowFilters filters;
  private final QualityCheck quality;
  private final long maxBlockBytes;
  private final long turn;
  private final PathCosts costs = new PathCosts();
  private Site.Ref ref = Site.Ref.GUESSED;
  private int line;
  private Residents<Models>.@Nullable Lease lease;

  /** Null while no variant waits. */
  private @Nullable Block block;

  private long blockBytes;
  private long held;
  private long tooRare;

  /** For the additive test. */
  public RowWriter(Study study, RowFilters filters, RowOutput.Opener format, TaskContext context)
      throws IOException {
    this(study, filters, RowContent.USUAL, format, context);
  }

  /** Opens the parts. */
  public RowWriter(
      Study study,
      RowFilters filters,
      RowContent content,
      RowOutput.Opener format,
      TaskContext context)
      throws IOException {
    this.context = context;
    this.study = study;
    List<Trait> traits = study.traits();
    tally = new RowTally(traits.size());
    List<Tested> shown =
        traits.stream()
            .map(trait -> new Tested(trait.name(), trait.linear(), content.info()))
            .toList();
    output = format.open(shown, study.table().hasFolders(), context);
    quality = new QualityCheck(filters.quality(), content.info(), study.lists(), context);
    calls = new CallsBuilder(study, quality.zygosities());
    pieces = new HeldPieces(study.lists(), calls);
    recoded =
        content.coding() == Coding.ADDITIVE ? null : new RecodedCalls(content.coding(), study);
    if (recoded != null && !study.hasSexCovariate()) {
      calls.findSexes();
    }
    this.filters = filters;

    long bytesEach =
        Math.clamp(
            BLOCK_BYTES_PER_SLOT * study.lists().slots(),
            LEAST_BLOCK_BYTES,
            BLOCK_BYTES_PER_PHENOTYPE);
    maxBlockBytes = bytesEach * traits.size();
    turn = study.passes().newTurn();
    RowText text = new RowText();
    for (Trait trait : traits) {
      OutputStream points =
          filters.writesPoints() ? context.output(pointsFolder(trait.name())) : null;
      parts.add(new Part(trait, shown.get(trait.index()), filters, tally, text, points));
    }
  }

  /** A phenotype that is scanned alone may have any name. */
  public static String pointsFolder(String phenotype) {
    return POINTS_FOLDER
        + "/"
        + (FolderNames.canName(phenotype) ? FolderNames.of(phenotype) : "phenotype");
  }

  /** Reports progress, and ends a task that has been stopped. */
  public static void progress(TaskContext context) {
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
      close();
      for (Part part : parts) {
        part.scaleEffectsBy(
            EffectScales.of(study.table().phenotypes().get(part.trait().index())).onContig(contig));
      }
    }
  }

  @Override
  public void setPloidy(Ploidy ploidy) {
    calls.ploidies().set(ploidy);
  }

  @Override
  public void add(int list, ByteReader piece, boolean flipped) {
    if (recoded != null) {
      recoded.add(list, piece, flipped);
    }
    pieces.add(list, piece, flipped);
  }

  @Override
  public void endVariant(Bytes site, long end, boolean halved) throws IOException {
    Calls built = pieces.endVariant();
    if (built == null) {
      tooRare++;
    } else {
      judge(built, site, end, halved);
    }
    if (recoded != null) {
      recoded.clear();
    }
  }

  private void judge(Calls built, Bytes site, long end, boolean halved) throws IOException {
    Haploids haploids = calls.takeHaploids();
    QualityCheck.Verdict verdict = quality.judge(built, haploids, halved, filters.minMac());
    if (verdict == QualityCheck.Verdict.SOUND) {
      Variant additive =
          new Variant(
              site(site, end, quality.info()),
              halved,
              false,
              built,
              haploids,
              calls.ploidies().lacking(),
              null);
      Variant tested = recoded == null ? additive : recoded.recode(additive, calls.sexes());
      if (tested != null) {
        hold(tested);
        return;
      }
    }
    tooRare += verdict == QualityCheck.Verdict.LEFT_OUT ? 0 : 1;
    blockBytes += built.bytes(); // Its room comes back only with the block's.
    if (block == null) {
      calls.release();
      blockBytes = 0;
    } else if (fills(block)) {
      testBlock();
    }
  }

  @Override
  public void repeatedVariant(Bytes site, long end) throws IOException {
    hold(
        new Variant(
            site(site, end, Double.NaN), false, true, calls.build(false), null, null, null));
  }

  @Override
  public void setRefKnown(boolean known) {
    ref = known ? Site.Ref.KNOWN : Site.Ref.GUESSED;
  }

  private Site site(Bytes cells, long end, double info) {
    return new Site(
        Bytes.of(cells.copy()),
        end == NO_END ? OptionalLong.empty() : OptionalLong.of(end),
        ref,
        info);
  }

  private Block newBlock() throws IOException {
    if (lease == null) {
      lease = context.settingUp(() -> study.models(line, context));
    }
    int inAPass = study.passes().blocksInEach(lease.holders());
    return new Block(lease.models(), filters, parts, inAPass, study.work());
  }

  /** Leaves its contig. */
  @Override
  public void close() {
    if (lease != null) {
      lease.close();
      lease = null;
    }
  }

  private void hold(Variant variant) throws IOException {
    if (block == null) {
      block = newBlock();
    }
    block.add(variant);
    blockBytes += variant.bytes();
    boolean isFull = fills(block) || block.isFull();
    if (++held <= FIRST_VARIANTS && filters.minMac() > 0) {
      noteCalls(variant);
    }
    if (isFull) {
      testBlock();
    }
  }

  private boolean fills(Block waiting) {
    return blockBytes >= Math.min(maxBlockBytes, waiting.mostBytes());
  }

  private void noteCalls(Variant variant) {
    int[] uncalled = uncalled().toArray();
    if (uncalled.length > 0) {
      BitSet called = study.rowsOf(variant.calls().calledSlots(study.lists()));
      Arrays.stream(uncalled)
          .filter(index -> study.table().phenotypes().get(index).usable().intersects(called))
          .forEach(tally::noteCall);
    }
    demandCopiesOnceAllAreCalled();
  }

  private IntStream uncalled() {
    return study.traits().stream()
        .filter(trait -> trait.usable() > 0 && !tally.hasCall(trait.index()))
        .mapToInt(Trait::index);
  }

  private void demandCopiesOnceAllAreCalled() {
    if (uncalled().findAny().isEmpty()) {
      pieces.demand(filters.minMac());
      if (recoded != null) {
        recoded.demand(filters.minMac());
      }
    }
  }

  private void testBlock() throws IOException {
    Block full = block;
    if (full == null) {
      return;
    }
    block = null;
    context.status("Testing variants %d to %d".formatted(held - full.size() + 1, held));
    try {
      study.passes().test(turn, full, context::progress);
    } finally {
      full.close();
    }
    progress(context); // A pass that had ended before the wait for it hides an interrupt.
    full.writeTo(output);
    full.addCostsTo(costs);
    calls.release();
    if (recoded != null) {
      recoded.release();
    }
    blockBytes = 0;
    demandCopiesOnceAllAreCalled();
  }

  @Override
  public void finish(ByteWriter note) throws IOException {
    testBlock();
    close();
    parts.forEach(part -> tally.count(part.trait().index(), RowTally.Count.MIN_MAC, tooRare));
    output.finish();
    tally.write(note);
    parts.forEach(part -> part.addRowsTo(costs));
    costs.count(context::count);
  }
}
