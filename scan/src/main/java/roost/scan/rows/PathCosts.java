package roost.scan.rows;

import java.util.Map;
import java.util.function.ObjLongConsumer;

/**
 * The rows and the time of each {@link RowPath}. They travel as counters, which a job's report
 * shows apart, since they differ from run to run. Not thread-safe.
 */
@SuppressWarnings("EnumOrdinal") // An EnumMap would box a number for each row.
public final class PathCosts {
  private static final String PREFIX = "row paths: ";

  /** Counters can only add, so each task counts one for its dearest row's microseconds. */
  private static final String DEAREST = PREFIX + "dearest ";

  private final long[] rows = new long[RowPath.values().length];
  private final long[] nanos = new long[rows.length];
  private long dearestNanos;

  /** Whether it is one of these. */
  public static boolean isCounter(String name) {
    return name.startsWith(PREFIX);
  }

  /** From a job's counters. */
  public static PathCosts of(Map<String, Long> counters) {
    PathCosts costs = new PathCosts();
    for (RowPath path : RowPath.values()) {
      costs.add(
          path,
          counters.getOrDefault(rowsCounter(path), 0L),
          1000 * counters.getOrDefault(timeCounter(path), 0L));
    }
    for (String name : counters.keySet()) {
      if (name.matches(DEAREST + "[0-9]{1,15}")) {
        costs.noteRow(1000 * Long.parseLong(name.substring(DEAREST.length())));
      }
    }
    return costs;
  }

  private static String rowsCounter(RowPath path) {
    return PREFIX + path.word();
  }

  private static String timeCounter(RowPath path) {
    return PREFIX + path.word() + " us";
  }

  void add(RowPath path, long moreRows, long moreNanos) {
    rows[path.ordinal()] += moreRows;
    nanos[path.ordinal()] += moreNanos;
  }

  /** For one row that took the path. */
  void addRow(RowPath path, long itsNanos) {
    add(path, 1, itsNanos);
    noteRow(itsNanos);
  }

  private void noteRow(long itsNanos) {
    dearestNanos = Math.max(dearestNanos, itsNanos);
  }

  void add(PathCosts others) {
    for (RowPath path : RowPath.values()) {
      add(path, others.rows(path), others.nanos[path.ordinal()]);
    }
    noteRow(others.dearestNanos);
  }

  public long rows(RowPath path) {
    return rows[path.ordinal()];
  }

  public double seconds(RowPath path) {
    return nanos[path.ordinal()] / 1e9;
  }

  /** On any one path. It is rounded up to one digit once it has been a counter. */
  public double dearestSeconds() {
    return dearestNanos / 1e9;
  }

  void count(ObjLongConsumer<String> counters) {
    for (RowPath path : RowPath.values()) {
      if (rows(path) > 0) {
        counters.accept(rowsCounter(path), rows(path));
        counters.accept(timeCounter(path), nanos[path.ordinal()] / 1000);
      }
    }
    if (dearestNanos > 0) {
      long micros = Math.ceilDiv(dearestNanos, 1000);
      long digit = Math.powExact(10L, Long.toString(micros).length() - 1);
      counters.accept(DEAREST + Math.ceilDiv(micros, digit) * digit, 1);
    }
  }
}
