package roost.scan.selection;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Scanner;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import roost.api.BadInputException;
import roost.api.TaskContext;
import roost.scan.table.TableFile;
import roost.scan.text.Names;

/** The variants that --extract lists, as hashes, so that millions fit. Immutable. */
public final class ListedVariants {
  private static final Pattern BETWEEN_NAMES = Pattern.compile("[\\s,;\"]+");

  /** While the hashes are collected and sorted. */
  private static final int BYTES_PER_NAME = 64;

  private final long[] hashes;
  private int names;

  /** Reads the job's reference with this path, once on each machine. */
  public static ListedVariants of(TaskContext context, String path) throws IOException {
    return context.shared(ListedVariants.class, () -> new ListedVariants(context, path));
  }

  private ListedVariants(TaskContext context, String path) throws IOException {
    LongStream.Builder found = LongStream.builder();
    String reference = path.substring(path.lastIndexOf('/') + 1);
    try (BufferedReader text = TableFile.readerOf(context.reference(reference), path);
        Scanner words = new Scanner(text).useDelimiter(BETWEEN_NAMES)) {
      while (words.hasNext()) {
        found.add(Names.hash(VariantNames.usual(words.next())));
        if (++names > context.memory() / BYTES_PER_NAME) {
          throw new BadInputException(
              "%s lists more than the %d variants that fit in a task's memory. Split it, or use --region."
                  .formatted(path, names - 1));
        }
      }
      if (words.ioException() != null) {
        throw words.ioException();
      }
    }
    if (names == 0) {
      throw new BadInputException(path + " lists no variant, so --extract would leave none.");
    }
    long[] sorted = found.build().sorted().toArray();
    hashes =
        IntStream.range(0, sorted.length)
            .filter(i -> i == 0 || sorted[i] != sorted[i - 1])
            .mapToLong(i -> sorted[i])
            .toArray();
  }

  public int names() {
    return names;
  }

  public int distinctNames() {
    return hashes.length;
  }

  /** Whether any of a variant's names is listed. Notes those that are. */
  public boolean hasAny(List<Name> names, MatchedNames matched) {
    boolean found = false;
    for (Name name : names) {
      int number = Arrays.binarySearch(hashes, Names.hash(name.text()));
      if (number >= 0) {
        matched.add(number);
        found = true;
      }
    }
    return found;
  }
}
