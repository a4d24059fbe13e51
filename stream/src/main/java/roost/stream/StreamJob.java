package roost.stream;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.InputFormat;
import roost.api.Job;
import roost.api.Pipeline;
import roost.api.Reducer;
import roost.api.Split;

/**
 * A job whose mapper, combiner and reducer are shell commands, as in Hadoop Streaming.
 *
 * <p>A line's key is its bytes up to the first tab. Its value is the rest, tab and newline
 * included, so a key followed by its value is the line exactly as it was written.
 */
public final class StreamJob implements Job {
  @Override
  public Pipeline<Split, Bytes, Bytes> define(List<String> args) {
    StreamSpec spec = StreamSpec.fromArgs(args);
    Pipeline<Split, Bytes, Bytes> pipeline =
        Pipeline.map(
            new Splits(spec.feed() != StreamSpec.Feed.WHOLE_FILES),
            Codec.BYTES,
            Codec.BYTES,
            context -> new CommandMapper(spec, context));
    if (spec.mapOnly()) {
      return pipeline;
    }
    if (!spec.combiner().isEmpty()) {
      pipeline = pipeline.combine(context -> new CommandCombiner(spec, context));
    }
    return pipeline.reduce(
        context ->
            spec.reducer().isEmpty()
                ? identity(context.output())
                : new CommandReducer(spec, context));
  }

  private static Reducer<Bytes, Bytes> identity(OutputStream out) {
    return (key, values) -> Lines.write(key, values, out);
  }

  /** Hands the mapper whole splits, which it passes to its command in bulk. */
  private record Splits(boolean splittable) implements InputFormat<Split> {
    @Override
    public void read(Split split, Sink<Split> records) throws IOException {
      records.accept(split);
    }
  }
}
