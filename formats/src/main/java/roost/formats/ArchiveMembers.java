package roost.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.apache.commons.compress.archivers.ArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;

/** The names in the {@link FileStart start} of a tar or zip archive. */
public final class ArchiveMembers {
  /** The oldest form, and a volume's label, have only a checksum to be known by. */
  private static final Pattern TAR = Pattern.compile("(?s).{257}ustar|.{148}[0-7 ]{6}\\x00 ");

  /** Up to the name, with that name's length. A reader would stop at an encrypted member. */
  private static final Pattern ZIP_HEADER = Pattern.compile("(?s)PK\\x03\\x04.{22}(.)(.)..");

  private ArchiveMembers() {}

  /** None if it is no such archive. */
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
    try (TarArchiveInputStream in = new TarArchiveInputStream(new ByteArrayInputStream(start))) {
      for (ArchiveEntry member; (member = in.getNextEntry()) != null; ) {
        names.add(member.getName());
      }
    } catch (IOException ignored) {
      // The start ends within a member.
    }
    return names;
  }
}
