import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Job;
import roost.api.KeyRange;
import roost.api.Partitioner;
import roost.api.Pipeline;
import roost.api.ReduceCost;
import roost.api.Reducer;
import roost.api.Split;
import roost.api.TaskContext;
import roost.formats.TextInput;

/**
 * Sorts numbers in pieces. The one with 0 waits for the stored file that the first argument names.
 * The other arguments are ranges, such as 5-9.
 */
public class Numbers implements Job {
  @Override
  public Pipeline<?, ?, ?> define(List<String> args) {
    return Pipeline.<Bytes, Long, String>map(
            TextInput.lines(),
            Codec.LONG,
            Codec.STRING,
            _ -> (line, out) -> out.emit(Long.valueOf(line.toString()), "v".repeat(200)))
        .partition(new Partitioner.ByRange<>())
        .reduce(context -> reducer(context, args.getFirst()))
        .keep("1")
        .inPieces(_ -> new ReduceCost(Duration.ZERO, 10_000, 2))
        .trailer(Numbers::countLines)
        .suffix(".txt")
        .only(args.stream().skip(1).map(Numbers::range).toList());
  }

  private static KeyRange<Long> range(String text) {
    String[] ends = text.split("-");
    return new KeyRange<>(Long.valueOf(ends[0]), Long.valueOf(ends[1]));
  }

  private static Reducer<Long, String> reducer(TaskContext context, String gate)
      throws IOException {
    if (gate.equals("/gate")) {
      context.create("note-" + context.task()).write('\n');
    }
    if (context.startsPart()) {
      context.output().write("start\n".getBytes(UTF_8));
    }
    return new Reducer<>() {
      @Override
      public void reduce(Long number, Iterable<String> values) throws IOException {
        while (number == 0 && !exists(context, gate)) {
          context.status("at the gate");
          LockSupport.parkNanos(Duration.ofMillis(50).toNanos());
        }
        context.output().write((number + "\n").getBytes(UTF_8));
        context.output("copy").write((number + "\n").getBytes(UTF_8));
      }

      @Override
      public void finish() throws IOException {
        context.count("ended after the gate", exists(context, gate) ? 1 : 0);
      }
    };
  }

  private static boolean exists(TaskContext context, String path) throws IOException {
    try {
      context.open(path).close();
      return true;
    } catch (FileNotFoundException e) {
      return false;
    }
  }

  private static void countLines(TaskContext context, List<Split> pieces, OutputStream out)
      throws IOException {
    long lines = 0;
    for (Split piece : pieces) {
      byte[] bytes = new byte[(int) piece.fileSize()];
      piece.read(0, bytes, 0, bytes.length);
      lines += new String(bytes, UTF_8).lines().count();
    }
    out.write((lines + " lines\n").getBytes(UTF_8));
  }
}
