package roost.scan.genes;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import roost.api.Bytes;
import roost.api.TaskContext;
import roost.scan.cells.SixDigits;
import roost.scan.rows.RowFilters;
import roost.scan.rows.RowTally;
import roost.scan.rows.RowTally.Count;
import roost.scan.rows.RowWriter;
import roost.scan.stats.Result.Outcome;
import roost.scan.support.FolderNames;
import roost.scan.text.ByteWriter;

/** Writes one reducer's part of each phenotype's table of genes, and counts the rows. */
public final class GeneText {
  public static final String HEADER =
      "#CHROM\tPOS\tSET\tMASK\tMAX_AAF\tOBS_CT\tVARIANT_CT\tCARRIER_CT\tFILLED\tBETA\tSE\tP_BURDEN\tP_SKAT\tP_ACATV\tP\tNOTE";

  private static final Bytes NA = Bytes.of("NA");
  private static final Bytes ALL = Bytes.of(Masks.ALL + "\tNA");
  private static final Bytes BEFORE_P = Bytes.of("\tNA".repeat(8));

  private final GeneStudy study;
  private final RowFilters filters;
  private final RowTally tally;
  private final List<OutputStream> parts = new ArrayList<>();
  private final List<OutputStream> points = new ArrayList<>();
  private final ByteWriter text = new ByteWriter();

  GeneText(GeneStudy study, RowFilters filters, boolean inFolders, TaskContext context)
      throws IOException {
    this.study = study;
    this.filters = filters;
    tally = new RowTally(study.traits().size());
    for (int i = 0; i < study.traits().size(); i++) {
      String name = study.traits().get(i).name();
      parts.add(inFolders ? context.output(FolderNames.of(name)) : context.output());
      if (context.task() == 0) {
        Bytes.of(HEADER + "\n").writeTo(parts.getLast());
      }
      if (filters.writesPoints()) {
        points.add(context.output(RowWriter.pointsFolder(name)));
      }
    }
  }

  void write(Gene gene, NullFit model, GeneTester.Tested tested) throws IOException {
    int samples = tested.fit().samples;
    boolean redundant = tested.hasRedundantCovariates();
    Cauchy all = new Cauchy();
    text.clear();
    for (int i = 0; i < gene.rows().size(); i++) {
      Gene.Row row = gene.rows().get(i);
      RowResult result = tested.rows().get(i);
      tally.count(model.index, result.outcome());
      String note = result.outcome().note(result.skewed(), redundant);
      if (result.outcome() == Outcome.TESTED) {
        all.add(result.combined());
        tally.count(model.index, Count.SKEWED, result.skewed() ? 1 : 0);
        tally.count(model.index, Count.REDUNDANT_COVARIATES, redundant ? 1 : 0);
      }
      if (admits(model, result.combined())) {
        double cells = (double) samples * row.variants();
        start(gene, row.label(), samples);
        text.put('\t').putDecimal(row.variants()).put('\t').putDecimal(result.carriers());
        putNumber((cells - (double) row.calls()[study.traits().get(model.index).usable()]) / cells);
        double scale = study.traits().get(model.index).scales().onContig(gene.contig());
        scale *= model.leak == null ? 1 : model.leak.effectScale();
        putNumber(scale * result.beta());
        putNumber(scale * result.standardError());
        putP(result.burden());
        putP(result.skat());
        putP(result.acatV());
        end(result.combined(), note);
      }
    }
    tally.count(model.index, Count.OWN_STRATA, tested.hasOwnStrata() ? 1 : 0);
    // It must not pass for a gene without carriers.
    boolean doubtful = tested.rows().getFirst().outcome() == Outcome.UNEVEN_CALLS;
    if (doubtful || !all.isEmpty()) {
      double log10P = doubtful ? Double.NaN : all.log10P();
      if (admits(model, log10P)) {
        start(gene, ALL, samples).put(BEFORE_P);
        end(log10P, doubtful ? Outcome.UNEVEN_CALLS.name() : ".");
      }
    }
    text.view().writeTo(parts.get(model.index));
    if (!all.isEmpty() && !points.isEmpty()) {
      String cells = gene.cells().toString();
      text.clear().put(Bytes.of(cells.substring(0, cells.lastIndexOf('\t'))));
      putP(all.log10P());
      text.put('\n').view().writeTo(points.get(model.index));
    }
  }

  private boolean admits(NullFit model, double log10P) {
    boolean admitted = filters.maxP() == 1 || log10P <= filters.maxLog10P();
    tally.count(model.index, admitted ? Count.WRITTEN : Count.MAX_P, 1);
    return admitted;
  }

  private ByteWriter start(Gene gene, Bytes label, int samples) {
    return text.put(gene.cells()).put('\t').put(label).put('\t').putDecimal(samples);
  }

  private void end(double log10P, String note) {
    putP(log10P);
    text.put('\t').put(Bytes.of(note)).put('\n');
  }

  private void putNumber(double number) {
    if (Double.isFinite(number)) {
      SixDigits.print(number, text.put('\t'));
    } else {
      text.put('\t').put(NA);
    }
  }

  private void putP(double log10P) {
    if (Double.isNaN(log10P)) {
      text.put('\t').put(NA);
    } else {
      SixDigits.printFromLog10(log10P, text.put('\t'));
    }
  }

  RowTally tally() {
    return tally;
  }
}
