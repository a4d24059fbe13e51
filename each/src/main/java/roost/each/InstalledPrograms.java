package roost.each;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The worker's programs that a job names. A word that only looks like one does no harm. */
final class InstalledPrograms {
  private static final Pattern WORD = Pattern.compile("[\\w./+-]+");
  private static final int MOST_SCRIPT_BYTES = 1 << 20;

  private InstalledPrograms() {}

  /**
   * By the words that name them.
   *
   * @param shipped the scripts among these are searched too
   */
  static Map<String, Path> namedIn(List<String> command, Collection<Path> shipped, String path)
      throws IOException {
    List<String> texts = new ArrayList<>(command);
    for (Path file : shipped) {
      try (InputStream in = Files.newInputStream(file)) {
        boolean isRun = command.contains(String.valueOf(file.getFileName()));
        String start = new String(in.readNBytes(2), ISO_8859_1);
        if (isRun || start.equals("#!")) {
          texts.add(start + new String(in.readNBytes(MOST_SCRIPT_BYTES), ISO_8859_1));
        }
      }
    }
    Map<String, Path> programs = new TreeMap<>();
    texts.stream()
        .flatMap(text -> WORD.matcher(text).results())
        .map(MatchResult::group)
        .distinct()
        .forEach(
            word ->
                placesOf(word, path)
                    .filter(file -> file.isAbsolute() && file.isFile())
                    .filter(file -> file.canExecute() && file.canRead())
                    .findFirst()
                    .ifPresent(file -> programs.put(word, file.toPath())));
    return programs;
  }

  private static Stream<File> placesOf(String word, String path) {
    return word.contains("/")
        ? Stream.of(new File(word))
        : Stream.of(path.split(":", -1)).map(folder -> new File(folder, word));
  }
}
