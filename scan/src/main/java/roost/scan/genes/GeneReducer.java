package roost.scan.genes;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.api.Reducer;
import roost.api.TaskContext;
import roost.scan.rows.RowFilters;
import roost.scan.support.DoubleStore;
import roost.scan.table.TableOptions;
import roost.scan.text.ByteWriter;

/**
 * The second stage: tests each set whole. It gathers a block of sets, and tests that against one
 * panel of phenotypes after another, so that a model which lies in a file is read once a block.
 */
public final class GeneReducer implements Reducer<Bytes, Bytes> {
  private final TaskContext context;
  private final GeneStudy study;
  private final GeneBuilder builder;
  private final GeneTester tester;
  private final GeneText text;
  private final List<Gene> block = new ArrayList<>();
  private final List<DoubleStore.Buffer> buffers = new ArrayList<>();
  private final DoubleStore.Buffer spare = new DoubleStore.Buffer();
  private final NullFits fits;
  private NullFits.@Nullable Line models;
  private long blockBytes;
  private long sets;

  public GeneReducer(
      GeneStudy study,
      GeneOptions options,
      RowFilters filters,
      TableOptions table,
      TaskContext context)
      throws IOException {
    this.context = context;
    this.study = study;
    fits = context.shared(NullFits.class, () -> new NullFits(study));
    builder =
        new GeneBuilder(study, Masks.of(context, options), options.sums(), context.workFolder());
    tester = new GeneTester(study, context::progress);
    text = new GeneText(study, filters, table.hasFolders(study.traits().size()), context);
    long width = study.taskRoom() / 8 / Float.BYTES / Math.max(1, study.lists().slots());
    for (int i = 0; i < Math.clamp(width, 1, study.traits().size()); i++) {
      buffers.add(new DoubleStore.Buffer());
    }
  }

  @Override
  public void reduce(Bytes key, Iterable<Bytes> members) throws IOException {
    Gene gene = builder.build(key, members);
    if (gene == null) {
      return;
    }
    int line = study.modelOf(gene.contig());
    if (models == null || models.number() != line) {
      testBlock();
      models = null; // Those of the last contig may give way.
      models = fits.fetch(line, context);
    }
    block.add(gene);
    blockBytes += gene.bytes();
    if (blockBytes >= study.taskRoom() / 8 || builder.usesFile()) {
      testBlock();
    }
  }

  private void testBlock() throws IOException {
    int count = study.traits().size();
    for (int first = 0; first < count && !block.isEmpty(); first += buffers.size()) {
      List<Model> panel = new ArrayList<>();
      for (int i = 0; i < Math.min(buffers.size(), count - first); i++) {
        panel.add(requireNonNull(models).get(first + i, buffers.get(i)));
      }
      testPanel(panel);
    }
    sets += block.size();
    context.status("Tested " + sets + " sets");
    block.clear();
    blockBytes = 0;
  }

  private void testPanel(List<Model> panel) throws IOException {
    NullFits.Line line = requireNonNull(models);
    for (Gene gene : block) {
      for (Model model : panel) {
        if (Thread.currentThread().isInterrupted()) {
          throw new InterruptedIOException("The task has been stopped");
        }
        text.write(
            gene,
            model.fit(),
            tester.test(gene, model, () -> line.sloped(model.fit().index, spare)));
        context.progress();
      }
      tester.endGene();
    }
    tester.endPanel();
  }

  @Override
  public void finish() throws IOException {
    testBlock();
    builder.finish();
    context.count(GeneCount.NAMES_FOUND.counter(), builder.counts().get(GeneCount.NAMES_FOUND));
    GeneCount.REASONS.forEach(
        reason -> context.count(reason.counter(), builder.counts().get(reason)));
    context.count(GeneCount.SETS_TESTED.counter(), sets);
    ByteWriter note = new ByteWriter();
    text.tally().write(note);
    context.note(note.view().copy());
  }
}
