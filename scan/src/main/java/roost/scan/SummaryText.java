package roost.scan;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import roost.api.Bytes;
import roost.api.Finisher;
import roost.api.TaskContext;

/**
 * Lays out the summary, and makes each of its counts a counter of the job, for scripts. A job's
 * report is of limited size, so with very many phenotypes the later ones are only in the file.
 */
final class SummaryText {
  private static final int LINE_WIDTH = 72;
  private static final int MOST_COUNTERS = 900;
  private static final int MOST_CHARS = 1 << 18;
  private static final int MOST_NAME_CHARS = 200;

  private final TaskContext context;
  private final StringBuilder text = new StringBuilder();
  private final List<String> phenotypeWarnings = new ArrayList<>();
  private String indent = "";
  private String prefix = "";
  private int counters;
  private int reportedChars = MOST_CHARS;

  SummaryText(TaskContext context) {
    this.context = context;
  }

  void startPhenotype(String name, String test) {
    if (counters > MOST_COUNTERS) {
      reportedChars = Math.min(reportedChars, text.length());
    }
    indent = "  ";
    prefix = name.substring(0, Math.min(name.length(), MOST_NAME_CHARS)) + ": ";
    text.append('\n').append(name).append(": ").append(test).append('\n');
  }

  /** Shows a counter that the tasks kept, and makes sure that the report has it even if it is 0. */
  void counted(String counter, String remark, long count) {
    report(counter, 0);
    line(Character.toUpperCase(counter.charAt(0)) + counter.substring(1) + remark, count);
  }

  /** Shows a count that is not yet a counter. */
  void count(String label, long count) {
    String name = label.strip();
    boolean isAcronym = Character.isUpperCase(name.charAt(1));
    report(
        prefix + (isAcronym ? name : Character.toLowerCase(name.charAt(0)) + name.substring(1)),
        count);
    line(indent + label, count);
  }

  private void report(String counter, long amount) {
    if (text.length() < reportedChars) {
      counters++;
      context.count(counter, amount);
    }
  }

  /** Shows a ratio, whose counter is in thousandths. */
  void thousandths(String label, double ratio) {
    long rounded = Math.round(1000 * ratio);
    report(prefix + label.toLowerCase(Locale.ROOT) + " in thousandths", rounded);
    line(indent + label, String.format(Locale.ROOT, "%.3f", rounded / 1000.0));
  }

  void line(String label, long count) {
    line(label, Long.toString(count));
  }

  private void line(String label, String number) {
    text.append(label).repeat(' ', Math.max(1, LINE_WIDTH - label.length() - number.length()));
    text.append(number).append('\n');
  }

  void note(String note) {
    if (note.startsWith(Finisher.WARNING) && !prefix.isEmpty()) {
      phenotypeWarnings.add(Finisher.WARNING + prefix + note.substring(Finisher.WARNING.length()));
    }
    text.append(indent).append(note).append('\n');
  }

  String whole() {
    return text.toString();
  }

  /** Writes the file, and returns what to print. */
  String save(Finisher.Results results) throws IOException {
    return save(results, "");
  }

  /** The same for a result whose readers check that no part is missing. */
  String saveWithParts(Finisher.Results results) throws IOException {
    return save(results, SummaryFile.endOf(results.parts()));
  }

  private String save(Finisher.Results results, String end) throws IOException {
    try (OutputStream out = results.create(SummaryFile.NAME)) {
      Bytes.of(whole() + end).writeTo(out);
    }
    return shortened();
  }

  /** Ends with the phenotypes' warnings and any that were cut, for the job's report to list. */
  String shortened() {
    int end =
        text.length() <= reportedChars
            ? text.length()
            : text.lastIndexOf("\n", reportedChars - 1) + 1;
    StringBuilder shown = new StringBuilder(text.substring(0, end));
    if (end < text.length()) {
      shown.append("\nThe rest is in %s.\n".formatted(SummaryFile.NAME));
    }
    List<String> warnings =
        Stream.concat(
                text.substring(end).lines().filter(line -> line.startsWith(Finisher.WARNING)),
                phenotypeWarnings.stream())
            .toList();
    shown.append(warnings.isEmpty() ? "" : "\n");
    int listed = 0;
    while (listed < warnings.size() && shown.length() < end + MOST_CHARS) {
      shown.append(warnings.get(listed++)).append('\n');
    }
    if (listed < warnings.size()) {
      shown.append(
          "%s%d more warnings are in %s\n"
              .formatted(Finisher.WARNING, warnings.size() - listed, SummaryFile.NAME));
    }
    return shown.toString();
  }
}
