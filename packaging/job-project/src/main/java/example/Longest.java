package example;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Job;
import roost.api.Pipeline;
import roost.formats.TextInput;

/** Finds the length of the longest line for each first letter. */
public final class Longest implements Job {
  @Override
  public Pipeline<Bytes, String, Long> define(List<String> args) {
    return Pipeline.<Bytes, String, Long>map(
            TextInput.lines(),
            Codec.STRING,
            Codec.LONG,
            context ->
                (line, out) -> {
                  String text = line.toString();
                  if (!text.isEmpty()) {
                    out.emit(Character.toString(text.codePointAt(0)), (long) text.length());
                  }
                })
        .reduce(
            context ->
                (letter, lengths) -> {
                  long longest = 0;
                  for (long length : lengths) {
                    longest = Math.max(longest, length);
                  }
                  context.output().write((letter + "\t" + longest + "\n").getBytes(UTF_8));
                });
  }
}
