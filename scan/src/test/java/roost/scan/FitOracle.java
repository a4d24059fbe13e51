package roost.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.commons.math3.linear.ArrayRealVector;
import org.apache.commons.math3.linear.LUDecomposition;
import org.apache.commons.math3.linear.MatrixUtils;

/** The whole-genome regression as it is defined, in doubles, with no code of the fit's. */
final class FitOracle {
  private static final double[] SHARES = {0.01, 0.25, 0.5, 0.75, 0.99};

  private final int samples;
  private final int[] folds;
  private final IntPredicate fitted;
  private final List<double[]> covariates;

  /** Each contig is one block. */
  private final List<List<double[]>> blocks;

  /**
   * @param covariates with the intercept
   * @param contigs for each variant each sample's call, or NaN
   */
  FitOracle(
      List<String> iids,
      IntPredicate fitted,
      List<double[]> covariates,
      List<List<double[]>> contigs) {
    samples = iids.size();
    folds = iids.stream().mapToInt(FitOracle::foldOf).toArray();
    this.fitted = fitted;
    this.covariates = covariates;
    blocks = contigs.stream().map(block -> block.stream().map(this::imputed).toList()).toList();
  }

  static int foldOf(String iid) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(iid.getBytes(UTF_8));
      return new BigInteger(1, hash, 0, 4).mod(BigInteger.valueOf(5)).intValue();
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }

  private double[] imputed(double[] calls) {
    double mean =
        among(fitted).mapToDouble(i -> calls[i]).filter(g -> g >= 0).average().orElseThrow();
    double[] filled = Arrays.stream(calls).map(g -> g >= 0 ? g : mean).toArray();
    return scaled(filled, fitted, covariates);
  }

  private double[] scaled(double[] y, IntPredicate used, List<double[]> x) {
    double[] explained = times(x, regress(x, y, used, 0, false, new double[samples]));
    double[] left = among(_ -> true).mapToDouble(i -> y[i] - explained[i]).toArray();
    double squares = among(used).mapToDouble(i -> left[i] * left[i]).sum();
    double spread = Math.sqrt(squares / (among(used).count() - x.size()));
    return Arrays.stream(left).map(value -> squares < 1e-12 ? 0 : value / spread).toArray();
  }

  /**
   * By line and sample.
   *
   * @param own the covariates that are not redundant among the phenotype's samples
   */
  double[][] predict(double[] y, boolean binary, List<double[]> own) {
    IntPredicate has = fitted.and(i -> !Double.isNaN(y[i]));
    double[] scaled = scaled(y, has, own);
    double[] target = among(_ -> true).mapToDouble(i -> has.test(i) ? scaled[i] : 0).toArray();
    List<double[]> columns = levelZero(target, has);
    double[] none = new double[samples];
    double[] offsets = binary ? times(own, regress(own, y, has, 0, true, none)) : none;
    double[] outcome = binary ? y : target;
    double[][] best = new double[0][];
    double least = Double.POSITIVE_INFINITY;
    for (double h : SHARES) {
      double penalty = columns.size() * (1 - h) / h * (binary ? 3 / Math.PI / Math.PI : 1);
      double[][] lines = new double[23][samples];
      for (int fold = 0; fold < 5; fold++) {
        double[] b = regress(columns, outcome, has.and(outside(fold)), penalty, binary, offsets);
        for (int i : among(outside(fold).negate()).toArray()) {
          for (int line = 0; line < lines.length; line++) {
            for (int k = 0; k < b.length; k++) {
              lines[line][i] += k / SHARES.length == line ? 0 : b[k] * columns.get(k)[i];
            }
          }
        }
      }
      double loss =
          among(has).mapToDouble(i -> loss(outcome[i], offsets[i] + lines[22][i], binary)).sum();
      best = loss < least ? lines : best;
      least = Math.min(loss, least);
    }
    return best;
  }

  private static double loss(double y, double predicted, boolean binary) {
    return binary ? Math.log1p(Math.exp((1 - 2 * y) * predicted)) : Math.pow(y - predicted, 2);
  }

  private List<double[]> levelZero(double[] target, IntPredicate has) {
    int variants = blocks.stream().mapToInt(List::size).sum();
    List<double[]> columns = new ArrayList<>();
    for (List<double[]> block : blocks) {
      for (double h : SHARES) {
        double[] column = new double[samples];
        for (int fold = 0; fold < 5; fold++) {
          IntPredicate training = fitted.and(outside(fold));
          double[] none = new double[samples];
          double[] predicted =
              times(block, regress(block, target, training, variants * (1 - h) / h, false, none));
          among(outside(fold).negate()).forEach(i -> column[i] = predicted[i]);
        }
        columns.add(scaled(column, has, covariates.subList(0, 1)));
      }
    }
    return columns;
  }

  private double[] regress(
      List<double[]> x,
      double[] y,
      IntPredicate used,
      double penalty,
      boolean logistic,
      double[] offsets) {
    double[] b = new double[x.size()];
    int[] rows = among(used).toArray();
    for (int step = 0; step < (logistic ? 12 : 1); step++) {
      double[] predicted = times(x, b);
      double[][] information = new double[b.length][b.length];
      double[] score = new double[b.length];
      for (int i : rows) {
        double mean = logistic ? 1 / (1 + Math.exp(-offsets[i] - predicted[i])) : predicted[i];
        for (int j = 0; j < b.length; j++) {
          score[j] += x.get(j)[i] * (y[i] - mean);
          double weighted = x.get(j)[i] * (logistic ? mean * (1 - mean) : 1);
          for (int k = 0; k < b.length; k++) {
            information[j][k] += weighted * x.get(k)[i];
          }
        }
      }
      for (int j = 0; j < b.length; j++) {
        information[j][j] += penalty;
        score[j] -= penalty * b[j];
      }
      b =
          new LUDecomposition(MatrixUtils.createRealMatrix(information))
              .getSolver()
              .solve(new ArrayRealVector(score))
              .add(new ArrayRealVector(b))
              .toArray();
    }
    return b;
  }

  private double[] times(List<double[]> x, double[] b) {
    double[] sums = new double[samples];
    for (int k = 0; k < b.length; k++) {
      for (int i = 0; i < samples; i++) {
        sums[i] += b[k] * x.get(k)[i];
      }
    }
    return sums;
  }

  private IntPredicate outside(int fold) {
    return i -> folds[i] != fold;
  }

  private IntStream among(IntPredicate chosen) {
    return IntStream.range(0, samples).filter(chosen);
  }
}
