package roost.runner.imports;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Finisher;
import roost.api.InputFormat;
import roost.api.Job;
import roost.api.Pipeline;
import roost.api.Stage;
import roost.runner.attempt.Attempt;
import roost.wire.JobProblems;

/**
 * Copies a bucket, or a folder that all workers mount. One map lists it, and each reduce copies a
 * share of the new files. Reduces commit those files themselves; the job's output only lists the
 * problems.
 */
public final class ImportJob implements Job {
  static final String FILES_FOUND = "files found";
  static final String FILES_NEW = "files new";
  static final String FILES_CHANGED = "files changed";
  static final String FILES_REMOVED = "files removed";
  static final String BYTES_NEW = "bytes new";
  static final int PROBLEMS_SHOWN = 20;

  /** With two, a lost worker's files go to two others, and no share waits for a slot. */
  static final int SHARES_PER_WORKER = 2;

  @Override
  public Pipeline<Bytes, Bytes, Finding> define(List<String> args) {
    return copying(ImportOrder.of(args)).finish((_, results) -> summarize(results));
  }

  @Override
  public List<Stage> stages(List<String> args) {
    ImportOrder order = ImportOrder.of(args);
    if (!order.has(ImportOrder.Flag.DELETE)) {
      return List.of(new Stage("", define(args), order.reduces()).maps(1));
    }
    Pipeline<Finding, Bytes, Bytes> removal =
        Pipeline.<Finding, Bytes, Bytes>map(
                new FindingFiles(),
                Codec.BYTES,
                Codec.BYTES,
                context -> new Removal(order, Attempt.of(context)))
            .finish((_, results) -> summarize(results));
    return List.of(
        new Stage("copy", copying(order), order.reduces()).reading(Stage.Input.NOTHING).maps(1),
        new Stage("remove", removal).maps(order.reduces()));
  }

  private static Pipeline<Bytes, Bytes, Finding> copying(ImportOrder order) {
    InputFormat<Bytes> nothing = (_, _) -> {};
    return Pipeline.<Bytes, Bytes, Finding>map(
            nothing, Codec.BYTES, Finding.CODEC, context -> new Deal(order, Attempt.of(context)))
        .reduce(context -> new Copy(order, Attempt.of(context)));
  }

  private static String summarize(Finisher.Results results) {
    Map<String, Long> totals = results.counters();
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "Found %,d files, of which %,d (%,.1f MB) were new.",
            totals.getOrDefault(FILES_FOUND, 0L),
            totals.getOrDefault(FILES_NEW, 0L),
            totals.getOrDefault(BYTES_NEW, 0L) / 1e6));
    long changed = totals.getOrDefault(FILES_CHANGED, 0L);
    long removed = totals.getOrDefault(FILES_REMOVED, 0L);
    if (changed + removed > 0) {
      lines.add(
          String.format(
              Locale.ROOT,
              "Replaced %,d that had changed, and removed %,d that had vanished. The trash has the old ones.",
              changed,
              removed));
    }
    long problems = totals.getOrDefault(JobProblems.COUNTER, 0L);
    if (problems > 0) {
      List<String> shown =
          results.notes().stream()
              .flatMap(note -> new String(note, UTF_8).lines())
              .limit(PROBLEMS_SHOWN)
              .toList();
      lines.add(String.format(Locale.ROOT, "All are stored but %,d:", problems));
      shown.stream().sorted().forEach(problem -> lines.add("  " + problem));
      if (shown.size() < problems) {
        lines.add("  ... and more. --report PATH lists them all.");
      }
    }
    return String.join("\n", lines);
  }
}
