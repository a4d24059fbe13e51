package roost.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Refuses what the process was given that is not UTF-8. The JVM decodes such bytes as U+FFFD, which
 * is another name, so wherever that character shows, the bytes themselves are asked for.
 */
final class ProcessText {
  private static final Path SELF = Path.of("/proc/self");

  private ProcessText() {}

  static void requireUtf8(String[] args) throws IOException {
    if (Stream.of(args).anyMatch(ProcessText::isDoubtful)) {
      requireUtf8("cmdline", "", "The argument");
    }
    if (isDoubtful(String.valueOf(System.getenv("ROOST_CONF")))) {
      requireUtf8("environ", "ROOST_CONF=", "The variable");
    }
    String folder = System.getProperty("user.dir");
    if (isDoubtful(folder)
        && !Files.readSymbolicLink(SELF.resolve("cwd")).equals(Path.of(folder))) {
      throw refusal("The working folder", folder);
    }
  }

  private static void requireUtf8(String list, String prefix, String what) throws IOException {
    for (String word : Files.readString(SELF.resolve(list), ISO_8859_1).split("\0", -1)) {
      byte[] bytes = word.getBytes(ISO_8859_1);
      String text = new String(bytes, UTF_8);
      if (word.startsWith(prefix) && !Arrays.equals(text.getBytes(UTF_8), bytes)) {
        throw refusal(what, text);
      }
    }
  }

  private static boolean isDoubtful(String text) {
    return text.indexOf('\uFFFD') >= 0;
  }

  private static IllegalArgumentException refusal(String what, String text) {
    return new IllegalArgumentException(
        "%s '%s' is not UTF-8, and would be taken for another name. Nothing was done."
            .formatted(what, text));
  }
}
