package roost.scan.exact;

import static jdk.incubator.vector.FloatVector.broadcast;
import static jdk.incubator.vector.FloatVector.fromArray;
import static jdk.incubator.vector.VectorOperators.GT;
import static roost.scan.exact.Patches.COLUMNS;
import static roost.scan.exact.Patches.ROWS;
import static roost.scan.exact.Strips.FLOATS;
import static roost.scan.exact.Strips.LANES;
import static roost.scan.exact.Strips.STRIP;
import static roost.scan.exact.Tiles.STRETCH;
import static roost.scan.exact.Tiles.TILE;

import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorMask;
import roost.scan.exact.Pass.Largest;
import roost.scan.exact.Pass.Sum;
import roost.scan.stats.Equations;
import roost.scan.sums.Design;
import roost.scan.sums.Layout;

/** Makes passes over the samples. Not thread-safe. */
@SuppressWarnings("EnumOrdinal") // As in Pass.
final class Sweeper {
  private static final float SLIGHT_LEVERAGE = 0.05f;

  private static final int SUMS = Sum.values().length;
  private static final int SCORE = Sum.SCORE.ordinal() * STRIP;
  private static final int SQUARES = Sum.SQUARES.ordinal() * STRIP;
  private static final int SKEW = Sum.SKEW.ordinal() * STRIP;
  private static final int CUBES = Sum.CUBES.ordinal() * STRIP;
  private static final int FOURTHS = Sum.FOURTHS.ordinal() * STRIP;
  private static final int WEIGHTED_FOURTHS = Sum.WEIGHTED_FOURTHS.ordinal() * STRIP;
  private static final int LEVERED = Sum.LEVERED.ordinal() * STRIP;
  private static final int HEAVILY_LEVERED = Sum.HEAVILY_LEVERED.ordinal() * STRIP;

  private final Tiles tiles;
  private final Design design;
  private final int slopes;
  private final Runnable progress;

  private final float[] step;
  private final float[] regression;
  private boolean hasSlopes;

  /** For the slots of one tile. */
  private final float[] moves = new float[TILE];

  private final float[] fitted = new float[TILE];
  private final float[] odds = new float[TILE];
  private final float[] weights = new float[TILE];
  private final float[] spreads = new float[TILE];
  private final float[] rows = new float[ROWS * TILE];
  private final float[] centred;

  /** A stretch's. */
  private final float[] rough = new float[STRETCH * TILE];

  /** Partial sums, in strips. The first row of patches is for the vectors. */
  private final float[] patches;

  private final int patchesInRow;
  private final float[] sums = new float[SUMS * STRIP];
  private final float[] largest = new float[Largest.values().length * STRIP];
  private final float[] room = new float[STRIP];

  Sweeper(Tiles tiles, Runnable progress) {
    this.tiles = tiles;
    this.progress = progress;
    design = tiles.design;
    slopes = tiles.slopes;
    step = new float[slopes];
    regression = new float[slopes];
    centred = new float[slopes * TILE];
    patchesInRow = Math.ceilDiv(slopes, COLUMNS);
    patches = new float[(1 + Math.ceilDiv(slopes, ROWS)) * patchesInRow * Patches.SIZE];
  }

  /** The covariates come from memory once for all of them. */
  void run(List<Pass> passes) {
    progress.run();
    passes.forEach(Pass::clearSums);
    for (int first = 0; first < tiles.count; first += STRETCH) {
      for (Pass pass : passes) {
        hasSlopes = false;
        for (int j = 0; j < slopes; j++) {
          step[j] = (float) pass.step[j];
          regression[j] = (float) pass.regression[j];
          hasSlopes |= step[j] != 0 || regression[j] != 0;
        }
        if (pass.roughSpreads != null) {
          int from = first * TILE;
          pass.roughSpreads.read(from, Math.min(rough.length, design.slots() - from), rough);
        }
        for (int tile = first; tile < Math.min(tiles.count, first + STRETCH); tile++) {
          visit(pass, tile);
        }
        flush(pass);
      }
    }
  }

  private void visit(Pass pass, int tile) {
    FitSamples samples = pass.samples;
    int first = tile * TILE;
    fillByLevel(tile, pass.step, moves);
    fillByLevel(tile, pass.regression, fitted);
    if (hasSlopes) {
      Patches.predict(tiles.values, tiles.start(tile), step, regression, moves, fitted);
    }
    adjust(samples, first, (float) pass.effectStep);
    if (pass.isTrial) {
      return;
    }
    move(samples, first);
    Strips.exp(odds, TILE, 0);
    if (pass.whitener != null) {
      setSpreads(tile, pass.whitener);
    } else if (pass.roughSpreads != null) {
      System.arraycopy(rough, tile % STRETCH * TILE, spreads, 0, TILE);
    } else {
      Arrays.fill(spreads, (float) pass.evenSpread);
    }
    if (pass.keepsSpreads) {
      System.arraycopy(spreads, 0, samples.adjusted, first, TILE);
      return;
    }
    weigh(samples, first);
    addMoments();
    if (pass.whitener != null) {
      addLeverages();
      listLevered(pass, first);
    }
    multiplyRows(tile, 0, slopes);
    addLevelSums(pass, tile);
    for (int row = 0; pass.sumsMatrix && row < slopes; row += ROWS) {
      addMatrixRows(pass, tile, row);
    }
  }

  private void fillByLevel(int tile, double[] vector, float[] into) {
    for (int from = tile * TILE; from < tiles.end(tile); from = tiles.endOfRun(from)) {
      Arrays.fill(into, from % TILE, TILE, (float) vector[slopes + design.level(from)]);
    }
  }

  /** Leaves the new adjusted genotypes in place of the fitted ones, and completes the moves. */
  private void adjust(FitSamples samples, int first, float effectStep) {
    for (int i = 0; i < TILE; i += LANES) {
      VectorMask<Float> fixed =
          fromArray(FLOATS, samples.logOdds, first + i).abs().compare(GT, Strips.FIXED / 2);
      FloatVector a =
          fromArray(FLOATS, samples.adjusted, first + i).sub(fromArray(FLOATS, fitted, i));
      a.intoArray(fitted, i);
      a.fma(broadcast(FLOATS, effectStep), fromArray(FLOATS, moves, i))
          .blend(0, fixed)
          .intoArray(moves, i);
      a.blend(0, fixed).intoArray(weights, i);
    }
    noteLargest(moves, Largest.MOVE);
    noteLargest(weights, Largest.ADJUSTED);
  }

  /** Sizes sort as their bits do, with NaN last. */
  private void noteLargest(float[] values, Largest size) {
    int at = size.ordinal() * STRIP;
    var most = fromArray(FLOATS, largest, at).reinterpretAsInts();
    for (int i = 0; i < TILE; i += LANES) {
      most = fromArray(FLOATS, values, i).reinterpretAsInts().and(Integer.MAX_VALUE).max(most);
    }
    fromArray(FLOATS, largest, at)
        .reinterpretAsInts()
        .max(most)
        .reinterpretAsFloats()
        .intoArray(largest, at);
  }

  /** Takes the step, and gives the log odds of each sample's less likely outcome. */
  private void move(FitSamples samples, int first) {
    for (int i = 0; i < TILE; i += LANES) {
      FloatVector moved =
          fromArray(FLOATS, samples.logOdds, first + i).add(fromArray(FLOATS, moves, i));
      moved.intoArray(samples.logOdds, first + i);
      moved.abs().neg().intoArray(odds, i);
      fromArray(FLOATS, fitted, i).intoArray(samples.adjusted, first + i);
    }
  }

  private void setSpreads(int tile, Whitener whitener) {
    Equations equations = whitener.equations;
    for (int from = tile * TILE; from < tiles.end(tile); from = tiles.endOfRun(from)) {
      Arrays.fill(spreads, from % TILE, TILE, (float) equations.spreadOf(design.level(from)));
    }
    for (int from = tile * TILE; from < tiles.end(tile); from = tiles.endOfRun(from)) {
      int to = tiles.endOfRun(from) == tiles.end(tile) ? TILE : tiles.endOfRun(from) % TILE;
      centre(tile, from % TILE, to, equations, design.level(from));
    }
    Patches.addSquares(whitener.rows, slopes, centred, 0, spreads);
  }

  private void centre(int tile, int from, int to, Equations equations, int level) {
    float[] x = tiles.values;
    int start = tiles.start(tile);
    for (int j = 0; j < slopes; j++) {
      float mean = (float) equations.mean(level, j);
      int i = j * TILE + from;
      for (; i <= j * TILE + to - LANES; i += LANES) {
        fromArray(FLOATS, x, start + i).sub(mean).intoArray(centred, i);
      }
      for (; i < j * TILE + to; i++) {
        centred[i] = x[start + i] - mean;
      }
    }
  }

  /** Sets the weights, and a row for each {@link Pass.Product}. Remote samples have no weight. */
  private void weigh(FitSamples samples, int first) {
    for (int i = 0; i < TILE; i += LANES) {
      FloatVector logOdds = fromArray(FLOATS, samples.logOdds, first + i);
      FloatVector own =
          fromArray(FLOATS, odds, i).blend(0, logOdds.abs().compare(GT, Strips.LIMIT));
      FloatVector more = broadcast(FLOATS, 1).div(own.add(1));
      FloatVector less = own.mul(more);
      VectorMask<Float> likely = logOdds.compare(GT, 0);
      FloatVector ofCase = less.blend(more, likely);
      FloatVector residual =
          ofCase
              .neg()
              .blend(
                  more.blend(less, likely),
                  fromArray(FLOATS, samples.marks, first + i).compare(GT, 0));
      FloatVector weight = less.mul(more);
      FloatVector pull = broadcast(FLOATS, 0.5f).sub(ofCase).mul(weight);
      FloatVector a = fromArray(FLOATS, fitted, i);
      weight.intoArray(weights, i);
      pull.fma(fromArray(FLOATS, spreads, i), residual).intoArray(rows, i);
      weight.mul(a).intoArray(rows, TILE + i);
      pull.mul(a).mul(a).intoArray(rows, 2 * TILE + i);
    }
  }

  private void addMoments() {
    for (int lane = 0; lane < STRIP; lane += LANES) {
      addMoments(lane);
    }
  }

  private void addMoments(int lane) {
    FloatVector score = FloatVector.zero(FLOATS);
    FloatVector squares = score;
    FloatVector skew = score;
    FloatVector cubes = score;
    FloatVector fourths = score;
    FloatVector weighted = score;
    for (int i = lane; i < TILE; i += STRIP) {
      FloatVector a = fromArray(FLOATS, fitted, i);
      FloatVector square = fromArray(FLOATS, rows, TILE + i).mul(a);
      score = a.fma(fromArray(FLOATS, rows, i), score);
      squares = square.add(squares);
      skew = a.fma(fromArray(FLOATS, rows, 2 * TILE + i), skew);
      cubes = square.fma(a.abs(), cubes);
      fourths = square.fma(a.mul(a), fourths);
      weighted = square.fma(square, weighted);
    }
    fromArray(FLOATS, sums, SCORE + lane).add(score).intoArray(sums, SCORE + lane);
    fromArray(FLOATS, sums, SQUARES + lane).add(squares).intoArray(sums, SQUARES + lane);
    fromArray(FLOATS, sums, SKEW + lane).add(skew).intoArray(sums, SKEW + lane);
    fromArray(FLOATS, sums, CUBES + lane).add(cubes).intoArray(sums, CUBES + lane);
    fromArray(FLOATS, sums, FOURTHS + lane).add(fourths).intoArray(sums, FOURTHS + lane);
    fromArray(FLOATS, sums, WEIGHTED_FOURTHS + lane)
        .add(weighted)
        .intoArray(sums, WEIGHTED_FOURTHS + lane);
  }

  /** Leaves the leverages in place of the moves. */
  private void addLeverages() {
    for (int i = 0; i < TILE; i += LANES) {
      FloatVector weight = fromArray(FLOATS, weights, i);
      FloatVector spread = fromArray(FLOATS, spreads, i).blend(0, weight.eq(0));
      FloatVector leverage = weight.mul(spread);
      FloatVector levered = leverage.mul(fromArray(FLOATS, fitted, i).abs());
      int lane = i & (STRIP - 1);
      levered.add(fromArray(FLOATS, sums, LEVERED + lane)).intoArray(sums, LEVERED + lane);
      levered
          .fma(leverage, fromArray(FLOATS, sums, HEAVILY_LEVERED + lane))
          .intoArray(sums, HEAVILY_LEVERED + lane);
      spread.intoArray(spreads, i);
      leverage.intoArray(moves, i);
    }
    noteLargest(spreads, Largest.SPREAD);
  }

  private void listLevered(Pass pass, int first) {
    for (int from = 0; from < TILE; from += LANES) {
      if (fromArray(FLOATS, moves, from).compare(GT, SLIGHT_LEVERAGE).anyTrue()) {
        for (int i = from; i < from + LANES; i++) {
          if (moves[i] > SLIGHT_LEVERAGE) {
            pass.levered.add(new Pass.Levered(first + i, moves[i] * weights[i]));
          }
        }
      }
    }
  }

  private void multiplyRows(int tile, int patchRow, int columns) {
    tiles.multiply(rows, tile, columns, patches, patchRow * patchesInRow * Patches.SIZE);
  }

  private void addLevelSums(Pass pass, int tile) {
    for (int row = 0; row < ROWS; row++) {
      tiles.addByLevel(tile, rows, row * TILE, room, pass.products[row]);
    }
    for (int slot = tile * TILE;
        pass.sumsMatrix && slot < tiles.end(tile);
        slot = tiles.endOfRun(slot)) {
      pass.matrix[design.layout().weights(design.level(slot))] +=
          Strips.sum(weights, slot % TILE, tiles.endOfRun(slot) - tile * TILE, room);
    }
  }

  private void addMatrixRows(Pass pass, int tile, int first) {
    int end = Math.min(slopes, first + ROWS);
    for (int j = first; j < end; j++) {
      weighColumn(tiles.start(tile) + j * TILE, (j - first) * TILE);
    }
    multiplyRows(tile, 1 + first / ROWS, end);
    for (int slot = tile * TILE; slot < tiles.end(tile); slot = tiles.endOfRun(slot)) {
      int at = design.layout().weights(design.level(slot)) + 1;
      int from = slot % TILE;
      int to = tiles.endOfRun(slot) - tile * TILE;
      for (int j = first, row = 0; j < end; j++, row += TILE) {
        pass.matrix[at + j] += Strips.sum(rows, row + from, row + to, room);
      }
    }
  }

  private void weighColumn(int from, int to) {
    for (int i = 0; i < TILE; i += LANES) {
      fromArray(FLOATS, tiles.values, from + i)
          .mul(fromArray(FLOATS, weights, i))
          .intoArray(rows, to + i);
    }
  }

  private void flush(Pass pass) {
    for (int i = 0; i < SUMS; i++) {
      pass.sums[i] += Strips.total(sums, i * STRIP);
    }
    for (int i = 0; i < pass.largest.length; i++) {
      pass.largest[i] =
          Math.max(pass.largest[i], Strips.largestSize(largest, i * STRIP, (i + 1) * STRIP));
    }
    for (int row = 0; row < ROWS; row++) {
      flushRow(row, slopes, pass.products[row], 0);
    }
    for (int j = 0; pass.sumsMatrix && j < slopes; j++) {
      flushRow(ROWS + j, j + 1, pass.matrix, Layout.TRIANGLE + j * (j + 1) / 2);
    }
    Arrays.fill(sums, 0);
    Arrays.fill(largest, 0);
    Arrays.fill(patches, 0, pass.sumsMatrix ? patches.length : patchesInRow * Patches.SIZE, 0);
  }

  private void flushRow(int row, int columns, double[] into, int to) {
    Patches.addRow(
        patches, row / ROWS * patchesInRow * Patches.SIZE, row % ROWS, columns, into, to);
  }
}
