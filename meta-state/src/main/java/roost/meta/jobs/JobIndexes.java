package roost.meta.jobs;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import roost.consensus.Transaction;
import roost.consensus.View;
import roost.meta.stored.JobIndex;
import roost.meta.tables.Table;
import roost.meta.tables.Values;

/**
 * Reads and writes the index of running jobs. Nearly every request about a job reads it, often
 * several times, and parsing 1,000 jobs takes far longer than comparing their bytes. So the last
 * few are remembered, by their bytes. Thread-safe.
 */
final class JobIndexes {
  /** Rehearsals and older snapshots read other versions than the log does. */
  private static final int REMEMBERED = 4;

  private static final class Parsed {
    final byte[] bytes;
    final JobIndex index;

    Parsed(byte[] bytes, JobIndex index) {
      this.bytes = bytes;
      this.index = index;
    }
  }

  private static volatile List<Parsed> latest = List.of();

  private JobIndexes() {}

  static JobIndex read(View view) {
    byte[] bytes = view.get(Table.JOB_INDEX.key());
    if (bytes == null) {
      return JobIndex.getDefaultInstance();
    }
    for (Parsed known : latest) {
      if (Arrays.equals(known.bytes, bytes)) {
        return known.index;
      }
    }
    JobIndex index = Values.parse(JobIndex.parser(), bytes);
    remember(bytes, index);
    return index;
  }

  static void write(Transaction store, JobIndex index) {
    byte[] bytes = index.toByteArray();
    store.put(Table.JOB_INDEX.key(), bytes);
    remember(bytes, index);
  }

  private static void remember(byte[] bytes, JobIndex index) {
    latest =
        Stream.concat(Stream.of(new Parsed(bytes, index)), latest.stream())
            .limit(REMEMBERED)
            .toList();
  }
}
