package roost.runner.imports;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Finisher;
import roost.api.InputFormat;
import roost.api.Job;
import roost.api.Pipeline;
import roost.runner.attempt.Attempt;

/**
 * Copies a folder that all workers mount. One map lists it, and each reduce copies a share of the
 * new files. Reduces commit those files themselves; the job's output only lists the problems.
 */
public final class ImportJob implements Job {
  /** Counts the files that were left out, or differ from what is stored. */
  public static final String PROBLEMS = "problems";

  static final String FILES_FOUND = "files found";
  static final String FILES_NEW = "files new";
  static final String BYTES_NEW = "bytes new";
  static final int PROBLEMS_SHOWN = 20;

  /** With two, a lost worker's files go to two others, and no share waits for a slot. */
  static final int SHARES_PER_WORKER = 2;

  /**
   * The job's arguments.
   *
   * @param workers how many to spread the files over
   * @param excluded files and folders to pass over, relative to the source
   * @param unfinished files that were open for writing at the submission, named in the same way
   */
  public record Order(
      Path source,
      String path,
      int workers,
      List<Path> excluded,
      List<Path> unfinished,
      boolean withPurged) {
    /** It stands among the exclusions, which are relative. */
    private static final String WITH_PURGED = "/with-purged";

    private static final Path UNFINISHED = Path.of("/unfinished");

    public List<String> toArgs() {
      return Stream.of(
              List.of(source, path, workers),
              excluded,
              unfinished.stream().map(UNFINISHED::resolve).toList(),
              withPurged ? List.of(WITH_PURGED) : List.of())
          .flatMap(List::stream)
          .map(String::valueOf)
          .toList();
    }

    public int reduces() {
      return SHARES_PER_WORKER * workers;
    }

    /** An empty mount point would pass for a source with nothing new. */
    void checkMounted() throws IOException {
      if (Files.isDirectory(source)) {
        try (DirectoryStream<Path> names = Files.newDirectoryStream(source)) {
          if (names.iterator().hasNext()) {
            return;
          }
        }
      }
      throw new IOException(
          source + " is empty or is not a folder on this worker. Mount it on every worker.");
    }

    /** A slip in a name would let in what it is meant to keep out. */
    void checkExclusions() throws BadInputException {
      List<String> absent =
          excluded.stream()
              .filter(path -> !Files.exists(source.resolve(path), LinkOption.NOFOLLOW_LINKS))
              .map(Path::toString)
              .toList();
      if (!absent.isEmpty()) {
        throw new BadInputException(
            "Excluded, but not in %s: %s. Nothing was copied. Correct or drop each exclusion."
                .formatted(source, String.join(", ", absent)));
      }
    }
  }

  @Override
  public Pipeline<Bytes, Bytes, Finding> define(List<String> args) {
    List<String> rest = new ArrayList<>(args.subList(3, args.size()));
    boolean withPurged = rest.remove(Order.WITH_PURGED);
    Order order =
        new Order(
            Path.of(args.get(0)),
            args.get(1),
            Integer.parseInt(args.get(2)),
            rest.stream().map(Path::of).filter(path -> !path.isAbsolute()).toList(),
            rest.stream()
                .map(Path::of)
                .filter(Path::isAbsolute)
                .map(Order.UNFINISHED::relativize)
                .toList(),
            withPurged);
    InputFormat<Bytes> nothing = (_, _) -> {};
    return Pipeline.<Bytes, Bytes, Finding>map(
            nothing, Codec.BYTES, Finding.CODEC, context -> new Deal(order, Attempt.of(context)))
        .reduce(context -> new Copy(order, Attempt.of(context)))
        .finish((_, results) -> summarize(results));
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
    long problems = totals.getOrDefault(PROBLEMS, 0L);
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
