import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.List;
import roost.api.*;

/** Each map emits 150 MB under one key. The reducer checks that the values come in order. */
public class OneKey implements Job {
  private static final int VALUES = 150_000;

  @Override
  public Pipeline<?, ?, ?> define(List<String> args) {
    return Pipeline.<Void, String, Bytes>map((_, _) -> {}, Codec.STRING, Codec.BYTES, OneKey::mapper)
        .reduce(OneKey::reducer)
        .finish(OneKey::summarize);
  }

  private static Mapper<Void, String, Bytes> mapper(TaskContext context) {
    return new Mapper<>() {
      @Override
      public void map(Void none, Emitter<String, Bytes> out) {}

      @Override
      public void finish(Emitter<String, Bytes> out) throws IOException {
        String key = context.shared(String.class, () -> Files.readString(context.reference("key")));
        ByteBuffer value = ByteBuffer.allocate(1000);
        for (int i = 0; i < VALUES; i++) {
          out.emit(key, Bytes.of(value.putInt(0, context.task() * VALUES + i).array()));
        }
      }
    };
  }

  private static Reducer<String, Bytes> reducer(TaskContext context) {
    return (key, values) -> {
      int seen = 0;
      for (Bytes value : values) {
        if (ByteBuffer.wrap(value.array()).getInt(value.offset()) != seen++) {
          throw new BadInputException("Value " + seen + " is out of order");
        }
      }
      context.count("values", seen);
      context.note(key.getBytes());
      context.open("/key").transferTo(context.output("by-folder"));
    };
  }

  private static String summarize(TaskContext context, Finisher.Results results) throws IOException {
    try (var total = results.create("total")) {
      total.write(results.notes().getFirst());
      total.write((" " + results.counters().get("values")).getBytes());
    }
    return "all in order";
  }
}
