package roost.faults.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import roost.faults.history.Op.Kind;
import roost.faults.history.Op.Outcome;
import roost.faults.history.Result;

/** Sums up a job's output in a string, which is equal for all correct runs of that job. */
final class Outputs {
  private Outputs() {}

  static boolean isOutput(String path) {
    return Arrays.stream(JobKind.values()).anyMatch(kind -> path.startsWith(kind.label()));
  }

  /** Reads an output, and records its summary. */
  static Result look(Session session, String path) {
    return session.history().record(Kind.READ, path, "", () -> summarize(session, path));
  }

  static Result summarize(Session session, String path) throws IOException {
    String folder = session.base() + path;
    boolean anyPart = path.startsWith(JobKind.KEYS.label());
    List<String> files = session.files(folder);
    List<String> parts = new ArrayList<>();
    List<String> lines = new ArrayList<>();
    for (String file : files) {
      byte[] bytes;
      try {
        bytes = session.bytes(file);
      } catch (IOException e) {
        if (Result.of(e).outcome() == Outcome.NOT_FOUND) {
          return Result.ok("listed, but not found: " + file);
        }
        throw e;
      }
      if (anyPart) {
        new String(bytes, UTF_8).lines().forEach(lines::add);
      } else {
        parts.add(file.substring(folder.length()) + "=" + Content.of(bytes));
      }
    }
    return Result.ok(files.size() + " files, " + unordered(anyPart ? lines : parts));
  }

  static String unordered(List<String> lines) {
    String sorted = String.join("\n", lines.stream().sorted().toList());
    return lines.size() + " entries, " + Content.of(sorted.getBytes(UTF_8));
  }
}
