package roost.scan;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.api.FileId;
import roost.api.TaskContext;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/**
 * The pairs of files that hold one usable sample and variant. Reducers find them and the finisher
 * names them, so that one run names them all.
 */
final class Conflicts {
  private static final int MOST_KEPT = 1000;

  private record Pair(FileId first, FileId second) {}

  /** The first sample and variant that each pair shares, in words. */
  private final Map<Pair, String> examples = new LinkedHashMap<>();

  void add(FileId one, FileId other, Supplier<String> example) {
    if (examples.size() < MOST_KEPT) {
      Pair pair = one.compareTo(other) < 0 ? new Pair(one, other) : new Pair(other, one);
      examples.computeIfAbsent(pair, _ -> example.get());
    }
  }

  boolean isEmpty() {
    return examples.isEmpty();
  }

  void write(ByteWriter out) {
    out.putVarint(examples.size());
    examples.forEach(
        (pair, example) -> {
          out.putLong(pair.first().block()).putLong(pair.first().offset());
          out.putLong(pair.second().block()).putLong(pair.second().offset());
          out.putSized(Bytes.of(example));
        });
  }

  void addWritten(ByteReader in) {
    for (int left = in.getCount(); left > 0; left--) {
      FileId first = new FileId(in.getLong(), in.getLong());
      FileId second = new FileId(in.getLong(), in.getLong());
      add(first, second, in.getSized(new Bytes())::toString);
    }
  }

  void refuseAny(TaskContext context) throws IOException {
    if (examples.isEmpty()) {
      return;
    }
    List<String> lines =
        Lookups.each(
            examples.keySet().stream().limit(BadFiles.MOST_NAMED).toList(),
            pair -> describe(pair, context));
    lines.sort(null);
    throw new BadInputException(
        "Samples would be counted twice, in %s%d pair%s of files. Remove the sample or the variant from one file of each, or use --exclude, then scan again.\n  %s"
            .formatted(
                examples.size() == MOST_KEPT ? "at least " : "",
                examples.size(),
                examples.size() == 1 ? "" : "s",
                String.join("\n  ", lines)));
  }

  private String describe(Pair pair, TaskContext context) throws IOException {
    String one = context.inputFile(pair.first()).path();
    String other = context.inputFile(pair.second()).path();
    boolean ordered = one.compareTo(other) < 0;
    return "%s in both %s and %s"
        .formatted(examples.get(pair), ordered ? one : other, ordered ? other : one);
  }
}
