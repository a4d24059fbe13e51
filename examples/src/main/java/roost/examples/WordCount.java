package roost.examples;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Emitter;
import roost.api.Job;
import roost.api.Pipeline;
import roost.api.Reducer;
import roost.formats.TextInput;

/** Counts the words in text files, and writes {@code word TAB count} lines. */
public final class WordCount implements Job {
  @Override
  public Pipeline<Bytes, Bytes, Long> define(List<String> args) {
    return Pipeline.map(TextInput.lines(), Codec.BYTES, Codec.LONG, _ -> WordCount::split)
        .combine(_ -> (word, counts, out) -> out.emit(word, sum(counts)))
        .reduce(context -> writeTotals(context.output()));
  }

  private static void split(Bytes line, Emitter<Bytes, Long> out) throws IOException {
    Bytes word = new Bytes();
    byte[] text = line.array();
    int end = line.offset() + line.length();
    int start = line.offset();
    for (int at = start; at <= end; at++) {
      if (at == end || isSpace(text[at])) {
        if (at > start) {
          out.emit(word.set(text, start, at - start), 1L);
        }
        start = at + 1;
      }
    }
  }

  private static boolean isSpace(byte value) {
    return value == ' ' || (value >= '\t' && value <= '\r');
  }

  private static Reducer<Bytes, Long> writeTotals(OutputStream part) {
    return (word, counts) -> {
      word.writeTo(part);
      part.write(("\t" + sum(counts) + "\n").getBytes(US_ASCII));
    };
  }

  static long sum(Iterable<Long> counts) {
    long sum = 0;
    for (long count : counts) {
      sum += count;
    }
    return sum;
  }
}
