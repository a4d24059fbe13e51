package roost.scan.selection;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.Locale;
import java.util.Scanner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.api.TaskContext;
import roost.scan.shuffle.Alleles;
import roost.scan.shuffle.LocusKey;
import roost.scan.shuffle.VariantId;
import roost.scan.table.TableFile;
import roost.scan.text.ByteWriter;
import roost.scan.text.Names;
import roost.scan.vcf.Variant;

/** The variants that --extract lists, as hashes, so that millions fit. Immutable. */
public final class ListedVariants {
  private static final Pattern BETWEEN_NAMES = Pattern.compile("[\\s,;\"]+");

  /** A contig's name may hold colons, and so may a symbolic ALT. */
  private static final Pattern PLACE = Pattern.compile("(.+):(\\d{1,12}):([A-Za-z]+):(.+)");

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
    Matcher place = PLACE.matcher(name);
    if (place.matches()) {
      Variant variant =
          Variant.shortest(Long.parseLong(place.group(2)), place.group(3), place.group(4));
      Bytes key =
          LocusKey.encode(Names.bytes(place.group(1)), variant.position(), new ByteWriter());
      hashes.add(hashOfPlace(key, raw(variant.ref()), raw(variant.alt())));
    }
  }

  private static long hashOfPlace(Bytes key, String ref, String alt) {
    return Names.hash(raw(key) + (" " + ref + " " + alt).toUpperCase(Locale.ROOT));
  }

  private static String raw(Bytes bytes) {
    return Names.raw(bytes.array(), bytes.offset(), bytes.offset() + bytes.length());
  }

  public int names() {
    return names;
  }

  public boolean hasPlace(Bytes key, Alleles alleles) {
    return has(hashOfPlace(key, alleles.ref(), alleles.alt()));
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
