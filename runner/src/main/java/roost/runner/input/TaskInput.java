package roost.runner.input;

import java.io.IOException;
import java.util.List;
import roost.api.InputFormat;
import roost.api.ReusableFormat;
import roost.api.Split;
import roost.runner.attempt.Attempt;
import roost.wire.proto.InputSplit;

/** A map's splits, and the way to their records. Read each once, in order. */
public interface TaskInput<R> {
  static <R> TaskInput<R> of(Attempt attempt, InputFormat<R> format) {
    return format instanceof ReusableFormat<R> reusable
        ? new ReusingInput<>(attempt, reusable)
        : new Plain<>(attempt.splits(), format);
  }

  List<InputSplit> splits();

  /** Whether a split's stored bytes are worth reading ahead. */
  default boolean needsBytes(int index) {
    return true;
  }

  void read(int index, Split split, InputFormat.Sink<R> records) throws IOException;

  /** For a format that keeps nothing. */
  record Plain<R>(List<InputSplit> splits, InputFormat<R> format) implements TaskInput<R> {
    @Override
    public void read(int index, Split split, InputFormat.Sink<R> records) throws IOException {
      format.read(split, records);
    }
  }
}
