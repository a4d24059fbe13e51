package roost.scan.fit;

import static roost.scan.fit.Places.STRIP;
import static roost.scan.fit.Ridge.CONTIGS;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import roost.api.TaskContext;
import roost.scan.fit.Places.Chunk;

/** Predicts {@link NewSamples} from their folds' weights. A machine's tasks share it. */
final class Scorer {
  /** So many phenotypes share a pass over the calls. */
  static final int AT_ONCE = Kernels.FLOAT_ROWS;

  private final CallFiles calls;
  private final BitSet present;
  private final Places places;
  private final List<String> names;
  private final double[][] covariates;

  Scorer(TaskContext context, Model model) throws IOException {
    try (DataInputStream in =
        Binary.from(Files.newInputStream(context.reference(NewSamples.FILE)))) {
      calls = CallFiles.read(in);
      present = BitSet.valueOf(Binary.readBytes(in));
      places = new Places(new int[0], Binary.readInts(in));
      names = Binary.readTexts(in);
      covariates = new double[model.recipe().columns()][];
      for (int k = 0; k < covariates.length; k++) {
        covariates[k] = Binary.readDoubles(in);
      }
    }
  }

  /** Whether the scan's files have one of the model's own samples. */
  boolean isPresent(int sample) {
    return present.get(sample);
  }

  List<String> names() {
    return names;
  }

  Places places() {
    return places;
  }

  /** Takes up to {@link #AT_ONCE} phenotypes. */
  List<ContigSums> predict(List<Weights> weights, TaskContext context) throws IOException {
    List<ContigSums> sums = new ArrayList<>();
    weights.forEach(each -> sums.add(fromCovariates(each)));
    context.lookUp(List.of(), calls.parts());
    CallBlock block = new CallBlock(places, Ridge.BLOCK);
    float[] strip = new float[Ridge.BLOCK * STRIP];
    float[] factors = new float[Ridge.BLOCK * AT_ONCE];
    float[] values = new float[AT_ONCE * STRIP];
    Runnable progress = Room.progressOf(context);
    for (CallFiles.Block stored : calls.blocks()) {
      int[] numbers = calls.load(stored, places, block, context);
      for (int c = 0; c < places.chunks().size(); c++) {
        Chunk chunk = places.chunks().get(c);
        gather(weights, chunk.fold(), numbers, factors);
        int end = places.foldStart(chunk.fold()) + places.foldSize(chunk.fold()) - chunk.from();
        for (int offset = 0; offset < Math.min(end, chunk.length()); offset += STRIP) {
          block.expand(c, offset, strip);
          Arrays.fill(values, 0);
          Kernels.add(factors, 0, 1, AT_ONCE, strip, 0, numbers.length, values, 0);
          for (int i = 0; i < sums.size(); i++) {
            sums.get(i).add(stored.contig(), chunk.from() + offset, values, i * STRIP, 0);
          }
        }
        progress.run();
      }
    }
    return sums;
  }

  private static void gather(List<Weights> weights, int fold, int[] numbers, float[] into) {
    for (int i = 0; i < weights.size(); i++) {
      for (int variant = 0; variant < numbers.length; variant++) {
        into[variant * AT_ONCE + i] = weights.get(i).ofVariant(fold, numbers[variant]);
      }
    }
  }

  private static void addScaled(double factor, double[] column, int from, double[] into) {
    for (int i = 0; i < into.length; i++) {
      into[i] += factor * column[from + i];
    }
  }

  private ContigSums fromCovariates(Weights weights) {
    ContigSums sums = new ContigSums(places);
    for (Chunk chunk : places.chunks()) {
      double[] own = new double[chunk.length()];
      for (int contig = 1; contig <= CONTIGS; contig++) {
        Arrays.fill(own, 0);
        for (int k = 0; k < covariates.length; k++) {
          addScaled(weights.ofCovariate(chunk.fold(), contig, k), covariates[k], chunk.from(), own);
        }
        for (int i = 0; i < own.length; i++) {
          sums.add(contig, chunk.from() + i, own[i]);
        }
      }
    }
    return sums;
  }
}
