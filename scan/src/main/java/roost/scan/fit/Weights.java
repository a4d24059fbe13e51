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
import java.util.Arrays;
import java.util.OptionalLong;
import roost.api.BadInputException;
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

  /**
   * Where they were read, and the digest of the predictions that their fit made, if they have it.
   */
  private String path = "";

  private OptionalLong ofPredictions = OptionalLong.empty();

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

  private static long digestOf(double[] predictions) {
    return Arrays.stream(predictions)
        .mapToLong(value -> Math.round(value * 1e4))
        .reduce(0, (digest, value) -> 1_000_003 * digest + value);
  }

  /** Refuses another fit's or phenotype's. Takes the model's predictions from all contigs. */
  void requireOf(double[] predictions) throws BadInputException {
    if (ofPredictions.isPresent() && ofPredictions.getAsLong() != digestOf(predictions)) {
      throw Model.changed(path);
    }
  }

  void write(OutputStream file, Model model, double[] predictions) throws IOException {
    try (DataOutputStream out = Binary.to(file)) {
      out.writeLong(Model.MAGIC);
      for (int fold = 0; fold < FOLDS; fold++) {
        Binary.writeFloats(ofVariants[fold], out);
        Binary.writeFloats(ofCovariates[fold], out);
      }
      out.writeLong(model.stamp());
      out.writeLong(digestOf(predictions));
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
      // Earlier releases wrote only the stamp, or neither.
      byte[] stamp = in.readNBytes(Long.BYTES);
      if (stamp.length > 0
          && (stamp.length < Long.BYTES || ByteBuffer.wrap(stamp).getLong() != model.stamp())) {
        throw Model.changed(file.path());
      }
      byte[] digest = in.readNBytes(Long.BYTES);
      if (digest.length == Long.BYTES) {
        weights.path = file.path();
        weights.ofPredictions = OptionalLong.of(ByteBuffer.wrap(digest).getLong());
      }
    } catch (EOFException _) {
      throw Model.changed(file.path());
    }
    return weights;
  }
}
