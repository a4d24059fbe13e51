package roost.cohort;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Consecutive samples that share their files. */
record Batch(int index, int firstSample, int samples) {
  static List<Batch> of(Shape shape, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Batch> batches = new ArrayList<>();
    for (int first = 0; first < shape.samples(); first += batches.getLast().samples) {
      int drawn = random.nextInt(shape.smallestBatch(), shape.largestBatch() + 1);
      batches.add(new Batch(batches.size(), first, Math.min(drawn, shape.samples() - first)));
    }
    return batches;
  }

  static String sampleName(int sample) {
    return "K" + (1_000_000 + sample);
  }
}
