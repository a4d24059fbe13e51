package roost.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.commons.compress.archivers.ArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import roost.api.BadInputException;

/** The names in a tar or zip archive. */
public final class ArchiveMembers {
  /** The oldest form, and a volume's label, have only a checksum to be known by. */
  private static final Pattern TAR = Pattern.compile("(?s).{257}ustar|.{148}[0-7 ]{6}\\x00 ");

  /** Up to the name, with that name's length. A reader would stop at an encrypted member. */
  private static final Pattern ZIP_HEADER = Pattern.compile("(?s)PK\\x03\\x04.{22}(.)(.)..");

  private static final int CHUNK_BYTES = 1 << 20;

  /** Chunks overlap by the longest header that is taken for one. */
  private static final int OVERLAP_BYTES = 1 << 12;

  private ArchiveMembers() {}

  /**
   * Passes on every name of an archive, under any compression. Returns false if it is damaged or
   * unpacks to over so many bytes, so that more may follow.
   *
   * @param progress is run at each read
   */
  public static boolean walk(
      InputStream stored, long mostBytes, Consumer<String> names, Runnable progress)
      throws IOException {
    try (InputStream in = new Metered(unpacked(stored), mostBytes, progress)) {
      byte[] head = in.readNBytes(OVERLAP_BYTES);
      InputStream whole = new SequenceInputStream(new ByteArrayInputStream(head), in);
      if (ZIP_HEADER.matcher(new String(head, ISO_8859_1)).lookingAt()) {
        walkZip(whole, names);
      } else {
        // Only its failures to parse count as damage.
        new DecodedStream(
                whole,
                tar -> {
                  walkTar(tar, names);
                  return InputStream.nullInputStream();
                },
                "",
                "tar")
            .readAllBytes();
      }
      return true;
    } catch (BadInputException _) {
      return false;
    }
  }

  private static InputStream unpacked(InputStream stored) throws IOException {
    InputStream in = stored;
    for (int layer = 0; layer < FileStart.MOST_LAYERS; layer++) {
      in = new BufferedInputStream(in, CHUNK_BYTES);
      in.mark(OVERLAP_BYTES);
      Compression compression = Compression.toLookInto(in.readNBytes(OVERLAP_BYTES));
      in.reset();
      if (compression == null) {
        break;
      }
      in = new DecodedStream(in, compression.decoder(), "", compression.name());
    }
    return in;
  }

  private static void walkZip(InputStream in, Consumer<String> names) throws IOException {
    String rest = "";
    for (boolean more = true; more; ) {
      byte[] chunk = in.readNBytes(CHUNK_BYTES);
      more = chunk.length == CHUNK_BYTES;
      String text = rest + new String(chunk, ISO_8859_1);
      int end = text.length() - (more ? OVERLAP_BYTES : 0);
      ZIP_HEADER
          .matcher(text)
          .results()
          .filter(header -> header.start() < end)
          .map(header -> nameAfter(header, text))
          .filter(name -> name.length() < OVERLAP_BYTES)
          .forEach(names);
      rest = text.substring(end);
    }
  }

  private static final class Metered extends FilterInputStream {
    private final Runnable progress;
    private long left;

    Metered(InputStream in, long mostBytes, Runnable progress) {
      super(in);
      left = mostBytes;
      this.progress = progress;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      if (left < 0) {
        throw new BadInputException("The archive is too large to look through.");
      }
      progress.run();
      int count = in.read(into, offset, length);
      left -= count;
      return count;
    }
  }

  /** Those in its {@link FileStart start}. None if it is no such archive. */
  public static List<String> of(byte[] start) {
    String text = new String(start, ISO_8859_1);
    if (ZIP_HEADER.matcher(text).lookingAt()) {
      return ZIP_HEADER.matcher(text).results().map(header -> nameAfter(header, text)).toList();
    }
    return TAR.matcher(text).lookingAt() ? ofTar(start) : List.of();
  }

  private static String nameAfter(MatchResult header, String text) {
    int length = text.charAt(header.start(1)) | text.charAt(header.start(2)) << Byte.SIZE;
    return text.substring(header.end(), Math.min(text.length(), header.end() + length));
  }

  private static List<String> ofTar(byte[] start) {
    List<String> names = new ArrayList<>();
    try {
      walkTar(new ByteArrayInputStream(start), names::add);
    } catch (IOException ignored) {
      // The start ends within a member.
    }
    return names;
  }

  private static void walkTar(InputStream tar, Consumer<String> names) throws IOException {
    try (TarArchiveInputStream in = new TarArchiveInputStream(tar)) {
      for (ArchiveEntry member; (member = in.getNextEntry()) != null; ) {
        names.accept(member.getName());
      }
    }
  }
}
