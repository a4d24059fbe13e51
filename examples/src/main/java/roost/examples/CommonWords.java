package roost.examples;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.List;
import java.util.Locale;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Emitter;
import roost.api.Finisher;
import roost.api.Partitioner;
import roost.api.Pipeline;
import roost.api.Reducer;
import roost.api.Stage;
import roost.api.StagedJob;
import roost.api.TaskContext;
import roost.formats.TextInput;

/**
 * A job with two shuffles. It counts words, and then sorts them by their counts, into lines of
 * {@code word TAB count TAB share}.
 */
public final class CommonWords implements StagedJob {
  private static final String WORDS = "words";
  private static final String DIFFERENT = "different words";
  private static final String TOTAL = "total";
  private static final long LINES_IN_A_PART = 1_000_000;

  @Override
  public List<Stage> stages(List<String> args) {
    return List.of(
        new Stage(
            "count",
            new WordCount().define(args).reduce(CommonWords::count).finish(CommonWords::handOn)),
        new Stage(
            "rank",
            Pipeline.map(TextInput.lines(), Codec.LONG, Codec.BYTES, _ -> CommonWords::byCount)
                .partition(new Partitioner.ByRange<>())
                .reduce(CommonWords::rank)));
  }

  private static Reducer<Bytes, Long> count(TaskContext context) throws IOException {
    OutputStream part = context.output();
    return (word, counts) -> {
      long count = WordCount.sum(counts);
      context.count(WORDS, count);
      context.count(DIFFERENT, 1);
      part.write((count + "\t").getBytes(ISO_8859_1));
      word.writeTo(part);
      part.write('\n');
    };
  }

  /** The file becomes a reference of the next stage. */
  private static String handOn(TaskContext context, Finisher.Results results) throws IOException {
    try (OutputStream total = results.create(TOTAL)) {
      total.write(results.counters().getOrDefault(WORDS, 0L).toString().getBytes(ISO_8859_1));
    }
    long lines = results.counters().getOrDefault(DIFFERENT, 0L);
    results.sizeNextStage(0, (int) (1 + lines / LINES_IN_A_PART));
    return "";
  }

  private static void byCount(Bytes line, Emitter<Long, Bytes> out) throws IOException {
    String text = new String(line.copy(), ISO_8859_1);
    int tab = text.indexOf('\t');
    out.emit(
        -Long.parseLong(text.substring(0, tab)),
        Bytes.of(text.substring(tab + 1).getBytes(ISO_8859_1)));
  }

  private static Reducer<Long, Bytes> rank(TaskContext context) throws IOException {
    double total = Long.parseLong(Files.readString(context.reference(TOTAL)));
    OutputStream part = context.output();
    return (negated, words) -> {
      String figures = String.format(Locale.ROOT, "\t%d\t%.6f\n", -negated, -negated / total);
      for (Bytes word : words) {
        word.writeTo(part);
        part.write(figures.getBytes(ISO_8859_1));
      }
    };
  }
}
