package roost.runner.imports;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import roost.api.TaskContext;
import roost.wire.JobProblems;

/** A last stage's problems: a line of its part for each, and the first few for the summary. */
final class Report {
  private static final int MOST_NOTE_BYTES = 4 << 10;

  private final TaskContext context;
  private final ByteArrayOutputStream first = new ByteArrayOutputStream();

  Report(TaskContext context) {
    this.context = context;
  }

  synchronized void add(String problem) throws IOException {
    byte[] line = (problem.replace("\n", "\\n").replace("\r", "\\r") + "\n").getBytes(UTF_8);
    context.output().write(line);
    context.count(JobProblems.COUNTER, 1);
    if (first.size() < MOST_NOTE_BYTES) {
      first.write(line);
    }
  }

  synchronized void leaveNote() {
    context.note(first.toByteArray());
  }
}
