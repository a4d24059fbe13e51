package roost.scan.fit;

import static java.util.Objects.requireNonNull;
import static roost.scan.fit.Places.STRIP;
import static roost.scan.fit.Places.TILE;
import static roost.scan.fit.Ridge.FOLDS;
import static roost.scan.fit.Ridge.SHARES;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.FloatBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.api.Reducer;
import roost.api.TaskContext;
import roost.scan.support.DoubleStore;
import roost.scan.table.Phenotype;
import roost.scan.table.PredictionList;
import roost.scan.text.ByteWriter;

/** Takes one phenotype after another through level 1, and writes its files. */
public final class PhenotypeReducer implements Reducer<Parcel, Bytes>, AutoCloseable {
  /** The columns, and the factors, may each take this share of a task's heap. */
  private static final int HEAP_SHARE = 6;

  private final TaskContext context;
  private final Fit fit;
  private final boolean withText;
  private final Places places;
  private final List<CallFiles.Block> blocks;
  private final Runnable progress;
  private final PackedTile rows = new PackedTile();
  private final ByteWriter note = new ByteWriter();
  private @Nullable Stacking current;

  /** By place, in the one reducer that gets it. */
  private double[] kinship = {};

  /**
   * @param withText whether the predictions are written as REGENIE's text too
   */
  public PhenotypeReducer(TaskContext context, Fit fit, boolean withText) {
    this.withText = withText;
    this.context = context;
    this.fit = fit;
    places = fit.cohort().places();
    blocks = fit.blocks();
    progress = Room.progressOf(context);
  }

  @Override
  public void reduce(Parcel key, Iterable<Bytes> values) throws IOException {
    Bytes value = values.iterator().next();
    if (key.phenotype() == Parcel.KINSHIP) {
      addKinship(key.part(), Parcel.floats(value));
      return;
    }
    if (current == null) {
      current = new Stacking(key.phenotype());
    }
    boolean lastBlock = key.block() == blocks.size() - 1;
    if (!key.weights()) {
      current.addColumns(key.block(), value, lastBlock);
      return;
    }
    current.addWeights(key.part(), key.block(), Parcel.floats(value));
    if (lastBlock && key.part() == FOLDS - 1) {
      current.finish();
      current = null;
    }
  }

  private void addKinship(int tile, FloatBuffer values) {
    if (kinship.length == 0) {
      kinship = new double[places.size()];
    }
    for (int i = 0; i < TILE; i++) {
      kinship[tile * TILE + i] += values.get(i);
    }
  }

  @Override
  public void finish() throws IOException {
    if (kinship.length > 0) {
      fit.writeKinship(kinship, context);
    }
    context.note(note.view().copy());
  }

  @Override
  public void close() throws IOException {
    if (current != null) {
      current.columns.close();
    }
  }

  /** For the columns, and for their curvature. The rest of each lies in a file. */
  private long roomForEach() {
    long ofSpare = context.heap().spare() / Runtime.getRuntime().availableProcessors() / 2;
    return Math.min(context.memory() / HEAP_SHARE, ofSpare);
  }

  /** One phenotype's level 1. */
  private final class Stacking {
    private final int index;
    private final Phenotype phenotype;
    private final Outcome outcome;
    private final Columns columns;
    private final Scaling scaling;
    private final float[][] tile;
    private final Weights weights;
    private LevelOne.@Nullable Fitted fitted;
    private double response;
    private double[] predictions = {};
    private final double[] takenByContig = new double[ContigSums.LINES];

    Stacking(int index) throws IOException {
      this.index = index;
      phenotype = fit.table().phenotypes().get(index);
      context.status("Fitting " + phenotype.name());
      outcome = new Outcome(fit.cohort(), phenotype, progress);
      int count = SHARES * blocks.size();
      scaling = new Scaling(count, outcome);
      tile = new float[TILE / STRIP][count * STRIP];
      weights = new Weights(fit.variants(), fit.cohort().columns().size());
      columns = new Columns(count, context.workFolder(), roomForEach());
    }

    String fileName(String suffix) {
      return PredictionList.modelsName(phenotype.name()) + suffix;
    }

    void addColumns(int block, Bytes value, boolean endsTile) throws IOException {
      rows.unpack(value, tile, block * SHARES * STRIP);
      for (int i = 0; endsTile && i < tile.length; i++) {
        scaling.add(tile[i], columns.strips() * STRIP);
        columns.add(tile[i]);
      }
      if (columns.strips() * STRIP == places.size()) {
        long matrices = 3L * Double.BYTES * columns.count() * columns.count() / 2;
        long sums = (long) Float.BYTES * (ContigSums.LINES + 4) * places.size();
        Room.with(matrices + sums, context, this::solve);
      }
    }

    private void solve() throws IOException {
      try (columns) {
        DoubleStore store = new DoubleStore(context.workFolder(), roomForEach());
        Curvature curvature = new Curvature(columns, scaling, outcome, store, progress);
        LevelOne.Fitted best =
            new LevelOne(places, columns, scaling, outcome, curvature, progress).fit();
        fitted = best;
        ContigSums sums = predict(best.weights());
        response = outcome.response(place -> sums.prediction(ContigSums.LINES, place));
        predictions = fit.writePredictions(sums, phenotype.name(), context);
        if (withText) {
          try (OutputStream out = context.create(fileName(PredictionList.MODELS_SUFFIX))) {
            fit.writeText(sums, out, context);
          }
        }
      }
    }

    private ContigSums predict(double[][] byFold) throws IOException {
      float[] all = new float[columns.count() * FOLDS];
      double[][] constants = new double[FOLDS][Ridge.CONTIGS + 1];
      int[] ends = new int[Ridge.CONTIGS + 1];
      for (int i = 0; i < columns.count(); i++) {
        int contig = blocks.get(i / SHARES).contig();
        Arrays.fill(ends, contig, ends.length, i + 1);
        for (int fold = 0; fold < FOLDS; fold++) {
          all[i * FOLDS + fold] = (float) byFold[fold][i];
          constants[fold][contig] -= byFold[fold][i] * scaling.mean(i);
        }
      }
      ContigSums sums = new ContigSums(places);
      float[] values = new float[FOLDS * STRIP];
      for (int index = 0; index < columns.strips(); index++) {
        float[] strip = columns.strip(index);
        int fold = places.foldOf(index * STRIP);
        for (int contig = 1; contig <= Ridge.CONTIGS; contig++) {
          int first = ends[contig - 1];
          Arrays.fill(values, 0);
          Kernels.add(
              all, first * FOLDS, 1, FOLDS, strip, first * STRIP, ends[contig] - first, values, 0);
          sums.add(contig, index * STRIP, values, fold * STRIP, constants[fold][contig]);
        }
        progress.run();
      }
      return sums;
    }

    void addWeights(int fold, int block, FloatBuffer values) {
      float[] levelZero = new float[values.remaining()];
      values.get(levelZero);
      int first = block * SHARES;
      double[] levelOne =
          Arrays.copyOfRange(requireNonNull(fitted).weights()[fold], first, first + SHARES);
      double constant = 0;
      for (int share = 0; share < SHARES; share++) {
        constant -= levelOne[share] * scaling.mean(first + share);
        double explained = levelZero[levelZero.length - SHARES + share];
        takenByContig[blocks.get(block).contig() - 1] += response * levelOne[share] * explained;
      }
      weights.add(fold, blocks.get(block), levelZero, levelOne, constant);
    }

    void finish() throws IOException {
      weights.write(context.create(fileName(Weights.SUFFIX)), fit.model(context), predictions);
      LevelOne.Fitted best = requireNonNull(fitted);
      new FitReport(
              index,
              Ridge.share(best.share()),
              best.gain(),
              best.passes(),
              best.converged(),
              new Shrinkage(takenByContig, (long) outcome.samples() * Probes.countFor(places)))
          .write(note);
    }
  }
}
