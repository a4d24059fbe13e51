package roost.scan.fit;

import static roost.scan.fit.Ridge.CONTIGS;
import static roost.scan.fit.Ridge.FOLDS;
import static roost.scan.fit.Ridge.SHARES;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import roost.api.Split;

/**
 * One phenotype's two levels multiplied out, for each fold: a weight for each variant's call less
 * its mean, and for each contig a weight for each column of the {@link Recipe}.
 */
final class Weights {
  static final String SUFFIX = ".weights";

  private final int columns;
  private final float[][] ofVariants;
  private final float[][] ofCovariates;

  Weights(int variants, int columns) {
    this.columns = columns;
    ofVariants = new float[FOLDS][variants];
    ofCovariates = new float[FOLDS][CONTIGS * columns];
  }

  /**
   * @param levelZero as {@link LevelZero.Sink#weights} has them
   * @param levelOne for the block's columns
   * @param constant what centring those columns adds
   */
  void add(int fold, CallFiles.Block block, float[] levelZero, double[] levelOne, double constant) {
    int terms = (block.contig() - 1) * columns;
    ofCovariates[fold][terms] += (float) constant;
    for (int row = 0; row < block.size() + columns; row++) {
      double weight = 0;
      for (int share = 0; share < SHARES; share++) {
        weight += levelZero[row * SHARES + share] * levelOne[share];
      }
      if (row < block.size()) {
        ofVariants[fold][(int) block.first() + row] = (float) weight;
      } else {
        ofCovariates[fold][terms + row - block.size()] += (float) weight;
      }
    }
  }

  float ofVariant(int fold, int number) {
    return ofVariants[fold][number];
  }

  float ofCovariate(int fold, int contig, int column) {
    return ofCovariates[fold][(contig - 1) * columns + column];
  }

  void write(OutputStream file, Model model) throws IOException {
    try (DataOutputStream out = Binary.to(file)) {
      out.writeLong(Model.MAGIC);
      for (int fold = 0; fold < FOLDS; fold++) {
        Binary.writeFloats(ofVariants[fold], out);
        Binary.writeFloats(ofCovariates[fold], out);
      }
      out.writeLong(model.stamp());
    }
  }

  static Weights read(Split file, Model model) throws IOException {
    Weights weights = new Weights(0, model.recipe().columns());
    try (DataInputStream in = Model.open(file)) {
      for (int fold = 0; fold < FOLDS; fold++) {
        weights.ofVariants[fold] = Binary.readFloats(in);
        weights.ofCovariates[fold] = Binary.readFloats(in);
        if (weights.ofVariants[fold].length != model.variants()
            || weights.ofCovariates[fold].length != CONTIGS * weights.columns) {
          throw Model.changed(file.path());
        }
      }
      // Earlier releases wrote none.
      byte[] stamp = in.readNBytes(Long.BYTES);
      if (stamp.length > 0
          && (stamp.length < Long.BYTES || ByteBuffer.wrap(stamp).getLong() != model.stamp())) {
        throw Model.changed(file.path());
      }
    } catch (EOFException _) {
      throw Model.changed(file.path());
    }
    return weights;
  }
}
