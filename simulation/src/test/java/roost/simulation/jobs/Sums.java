package roost.simulation.jobs;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import roost.simulation.store.Frame;
import roost.wire.proto.Boundaries;
import roost.wire.proto.JobSpec;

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

  static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();

  private Sums() {}

  public static long value(Frame record) {
    return mix(record.content() + mix(record.position()));
  }

  /** {@code salt} is 0 unless the job is fickle. */
  static ByteString key(Frame record, long salt) {
    return ByteString.copyFrom(ByteBuffer.allocate(8).putLong(0, mix(value(record) + salt)));
  }

  /** Whether a job that is not fickle gives this record to a reducer. */
  public static boolean isReduced(Frame record, JobSpec spec) {
    return spec.getKeyRangesCount() == 0
        || partOf(key(record, 0), spec.getKeyRangesList(), 0) % 2 == 1;
  }

  /** By range, or by hash if there are no boundaries. */
  static int partOf(ByteString key, List<ByteString> boundaries, int parts) {
    return boundaries == null
        ? Math.floorMod(key.asReadOnlyByteBuffer().getLong(), parts)
        : (int) boundaries.stream().filter(start -> KEY_ORDER.compare(start, key) <= 0).count();
  }

  /** The sum in each part of a clean run. The boundaries are null for a job that has none. */
  public static List<Long> parts(List<Frame> records, int parts, Boundaries boundaries) {
    List<Long> sums = new ArrayList<>(Collections.nCopies(parts, 0L));
    for (Frame record : records) {
      int part =
          partOf(key(record, 0), boundaries == null ? null : boundaries.getKeysList(), parts);
      sums.set(part, sums.get(part) + value(record));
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
