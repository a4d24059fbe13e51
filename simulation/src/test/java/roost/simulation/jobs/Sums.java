package roost.simulation.jobs;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import roost.simulation.store.Frame;
import roost.wire.proto.Boundaries;

/**
 * The job that the simulation runs. Each frame of the input is a record with a 64-bit value, and
 * each part holds the sum of its partition. So a record that is lost or counted twice shows.
 */
public final class Sums {
  /** An argument: each attempt of a map deals its records out in another way. */
  public static final String FICKLE = "fickle";

  /** An argument: every map fails. */
  public static final String DOOMED = "doomed";

  public static final String RECORDS = "records";
  public static final String SUMMARY = "summary";

  private Sums() {}

  public static long value(Frame record) {
    return mix(record.content() + mix(record.position()));
  }

  /** The sum for each partition. {@code salt} is 0 unless the job is fickle. */
  public static List<Long> map(
      List<Frame> records, int partitions, Boundaries boundaries, long salt) {
    List<Long> sums = new ArrayList<>(Collections.nCopies(partitions, 0L));
    long dealing = salt + boundaries.getKeysList().hashCode();
    for (Frame record : records) {
      int partition = Math.floorMod(mix(value(record) + dealing), partitions);
      sums.set(partition, sums.get(partition) + value(record));
    }
    return sums;
  }

  /** Depends on every number, and on their order. */
  public static long hash(List<Long> numbers) {
    return numbers.stream().reduce(1L, (hash, number) -> mix(hash) + number);
  }

  public static String partName(int task) {
    return "part-%05d".formatted(task);
  }

  private static long mix(long number) {
    return new SplittableRandom(number).nextLong();
  }
}
