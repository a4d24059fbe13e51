import java.io.IOException;
import java.util.List;
import roost.api.*;
import roost.formats.TextInput;

/** Writes each line's length times its argument, which is also the version of what it keeps. */
public class Lengths implements Job {
  record Format(long factor) implements ReusableFormat<Long> {
    @Override
    public void read(Split split, Sink<Long> lengths) throws IOException {
      TextInput.lines().read(split, line -> lengths.accept(factor * line.length()));
    }

    @Override
    public String version() {
      return "times " + factor;
    }

    @Override
    public Codec<Long> codec(Split split) {
      return Codec.LONG;
    }
  }

  @Override
  public Pipeline<?, ?, ?> define(List<String> args) {
    return Pipeline.<Long, Long, String>map(
        new Format(Long.parseLong(args.getFirst())),
        Codec.LONG,
        Codec.STRING,
        _ -> (length, out) -> out.emit(length, ""));
  }
}
