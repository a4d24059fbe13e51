package roost.mount.fuse;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Tells which mount a folder shows, from the kernel's table and without asking that mount. */
final class MountPoint {
  private static final Path TABLE = Path.of("/proc/self/mountinfo");
  private static final Pattern ESCAPED = Pattern.compile("[ \\t\\n\\\\]");
  private static final int DEVICE_FIELD = 2;
  private static final int FOLDER_FIELD = 4;

  private MountPoint() {}

  /** No two file systems that are in use have the same. Empty if none is known. */
  static String deviceAt(Path folder) {
    String spelled =
        ESCAPED
            .matcher(folder.toString())
            .replaceAll(
                one -> Matcher.quoteReplacement("\\%03o".formatted((int) one.group().charAt(0))));
    try {
      return new String(Files.readAllBytes(TABLE), UTF_8)
          .lines()
          .map(line -> line.split(" ", -1))
          .filter(fields -> fields.length > FOLDER_FIELD && fields[FOLDER_FIELD].equals(spelled))
          .map(fields -> fields[DEVICE_FIELD])
          .reduce("", (_, uppermost) -> uppermost);
    } catch (IOException e) {
      return "";
    }
  }
}
