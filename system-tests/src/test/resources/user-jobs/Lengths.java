import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Job;
import roost.api.Partitioner;
import roost.api.Pipeline;
import roost.formats.TextInput;

/**
 * Writes the lines' lengths times its first argument, which is also the version of what it keeps.
 * The mapper adds one for each further argument that it sees. The reducer obeys --plus.
 */
public class Lengths implements Job {
  @Override
  public Pipeline<?, ?, ?> define(List<String> args) {
    long factor = Long.parseLong(args.getFirst());
    String sign = args.contains("--plus") ? "+" : "";
    return Pipeline.<Bytes, Long, String>map(
            TextInput.lines(),
            Codec.LONG,
            Codec.STRING,
            _ -> (line, out) -> out.emit(factor * line.length() + args.size() - 1, ""))
        .partition(new Partitioner.ByRange<>())
        .reduce(context -> (length, _) -> context.output().write((sign + length + "\n").getBytes(UTF_8)))
        .keep("times " + factor);
  }

  @Override
  public List<String> keptArgs(List<String> args) {
    return args.stream().filter(arg -> !arg.equals("--plus")).toList();
  }
}
