package roost.scan.selection;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.Scanner;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.api.TaskContext;
import roost.scan.shuffle.Alleles;
import roost.scan.shuffle.VariantId;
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
        add(words.next(), found);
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
    hashes = found.build().toArray();
    Arrays.sort(hashes);
  }

  private static void add(String name, LongStream.Builder hashes) {
    hashes.add(Names.hash(name));
    String place = VariantNames.placeIn(name);
    if (place != null && !place.equals(name)) {
      hashes.add(Names.hash(place));
    }
  }

  public int names() {
    return names;
  }

  public boolean hasPlace(Bytes key, Alleles alleles) {
    return has(Names.hash(VariantNames.place(key, alleles.ref(), alleles.alt())));
  }

  /** Whether any of the names in a record's ID is listed. */
  public boolean hasId(String id) {
    return !id.equals(VariantId.NONE)
        && VariantId.names(id).stream().anyMatch(name -> has(Names.hash(name)));
  }

  private boolean has(long hash) {
    return Arrays.binarySearch(hashes, hash) >= 0;
  }
}
