import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import roost.api.*;
import roost.formats.TextInput;

/** Its shared value never comes where a reducer's worker builds it ahead, by running the check. */
public class StalledCheck implements Job {
  @Override
  public Pipeline<?, ?, ?> define(List<String> args) {
    return Pipeline.<Bytes, Bytes, String>map(
            TextInput.lines(),
            Codec.BYTES,
            Codec.STRING,
            context ->
                (line, out) -> {
                  pause(Duration.ofMillis(5));
                  out.emit(line, "");
                })
        .partition(new Partitioner.ByRange<>())
        .reduce(
            context -> {
              context.shared(String.class, StalledCheck::build);
              return (key, values) -> {};
            })
        .check(context -> context.shared(String.class, StalledCheck::build));
  }

  private static String build() throws IOException {
    if (Thread.currentThread().getName().startsWith("prepare")) {
      pause(Duration.ofDays(1));
    }
    return "built";
  }

  private static void pause(Duration time) throws IOException {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      throw new InterruptedIOException();
    }
  }
}
