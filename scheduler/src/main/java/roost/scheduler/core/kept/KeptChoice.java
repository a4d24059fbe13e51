package roost.scheduler.core.kept;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import roost.wire.Layout;
import roost.wire.proto.Boundaries;
import roost.wire.proto.JobRecord;
import roost.wire.proto.KeptLayout;

/**
 * Picks the kept shuffle that a job reads and adds to. The job's parts never depend on it.
 * Immutable, as it waits for the sample's keys on another thread. See journal/kept-choice.md.
 *
 * @param workers how many could be homes
 * @param newId for a shuffle that the job begins, or 0 if it may keep nothing
 */
record KeptChoice(List<Candidate> candidates, long inputBytes, int workers, long newId) {
  /** A home reads its runs whole. Beyond this many times the input, mapping again is quicker. */
  private static final int MOST_COVERED_PER_INPUT = 10;

  /** How many times a worker's share of the job may lie in one partition. */
  private static final int MOST_CROWDING = 4;

  /**
   * A shuffle that some workers have.
   *
   * @param coveredBytes all the input that it has map output for
   * @param sharedBytes how much of this job's input it has, to judge by the plan's probes
   * @param crowded whether later input has filled one partition so that a new shuffle may be
   *     quicker
   */
  record Candidate(KeptLayout layout, long coveredBytes, long sharedBytes, boolean crowded) {}

  /**
   * Whether the homes' disks would share the reading, or the fullest partition would at least be
   * read before all workers could have mapped the input again.
   *
   * @param fullest its share of the output
   */
  static boolean isEvenEnough(
      double fullest, long readers, double outputBytes, double inputBytesPerWorker) {
    return fullest * readers <= MOST_CROWDING || fullest * outputBytes <= inputBytesPerWorker;
  }

  /**
   * At least so many partitions, and as many for each worker, since the fullest home ends the job.
   * A few are left as they are, or most reduces would read from two homes.
   */
  int evenlyShared(int partitions) {
    return workers == 0 || partitions < 2 * workers
        ? partitions
        : Math.ceilDiv(partitions, workers) * workers;
  }

  /** Takes a kept shuffle, or begins one with the ranges that the job's sample gave. */
  KeptLayout choose(List<ByteString> sampled, double outputPerByte) {
    return best(sampled, outputPerByte)
        .orElse(KeptLayout.newBuilder().setId(newId).addAllKeys(sampled).build());
  }

  /** Whether one may have three quarters of the input, as on a later night. */
  boolean coversMostOfTheInput() {
    return candidates.stream().anyMatch(each -> each.sharedBytes >= inputBytes / 4 * 3);
  }

  /** One that has all the input and little else. No sample could tell more about it. */
  Optional<KeptLayout> ofTheSameInput(int partitions) {
    return candidates.stream()
        .filter(each -> each.sharedBytes >= inputBytes && each.coveredBytes / 2 <= inputBytes)
        .filter(each -> hasEnoughPartitions(each, partitions) && !each.crowded)
        .min(Comparator.comparingLong(Candidate::coveredBytes))
        .map(Candidate::layout);
  }

  private boolean hasEnoughPartitions(Candidate kept, int wanted) {
    return 2 * (kept.layout.getKeysCount() + 1) >= Math.min(wanted, workers);
  }

  Optional<KeptLayout> best(List<ByteString> sampled, double outputPerByte) {
    Boundaries parts = Boundaries.newBuilder().addAllKeys(sampled).build();
    return candidates.stream()
        .filter(each -> each.sharedBytes > 0)
        .filter(each -> each.coveredBytes / MOST_COVERED_PER_INPUT <= inputBytes)
        .filter(each -> spreads(each, parts, outputPerByte * inputBytes))
        .max(
            Comparator.comparingLong(Candidate::sharedBytes)
                .thenComparingLong(each -> -each.coveredBytes))
        .map(Candidate::layout);
  }

  private boolean spreads(Candidate kept, Boundaries parts, double outputBytes) {
    int reduces = parts.getKeysCount() + 1;
    long busy = Math.min(reduces, workers);
    JobRecord job =
        JobRecord.newBuilder().setBoundaries(parts.toBuilder().setKept(kept.layout)).build();
    Layout layout = new Layout(job, reduces);
    int[] partsWithin = new int[layout.notices()];
    for (int reduce = 0; reduce < reduces; reduce++) {
      List<Integer> partitions = layout.partitionsOf(reduce);
      if (partitions.size() == 1) {
        partsWithin[partitions.getFirst()]++;
      }
    }
    int most = Arrays.stream(partsWithin).max().orElseThrow();
    return hasEnoughPartitions(kept, reduces)
        && isEvenEnough(
            (double) most / reduces, busy, outputBytes, (double) kept.sharedBytes / workers);
  }
}
