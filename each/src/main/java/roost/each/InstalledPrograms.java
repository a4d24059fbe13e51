package roost.each;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The worker's programs that a job may name. A script can join a path from variables in any way, so
 * every name in the job's texts is looked for in every folder in them. A word that only looks like
 * a program does no harm.
 */
final class InstalledPrograms {
  private static final Pattern WORD = Pattern.compile("[\\w./+-]+");
  private static final Pattern NAME = Pattern.compile("\\.*[^./][^/]*");

  /** Other programs run these, so they need no x bit. */
  private static final Pattern CODE =
      Pattern.compile("(?i).*\\.(jar|py|pyz|r|pl|rb|jl|js|awk|sh|bash|sif)");

  private static final Pattern PROGRAMS_START = Pattern.compile("#!|\\x7fELF");

  private static final int MOST_SCRIPT_BYTES = 1 << 20;

  private final Set<String> names = new TreeSet<>();
  private final NavigableSet<String> absolutePaths = new TreeSet<>();

  private InstalledPrograms() {}

  /**
   * Finds them.
   *
   * @param texts the command's words and the values of its variables, {@code PATH} among them
   * @param shipped searched too, if they start with {@code #!} or a searched text names them
   */
  static NavigableSet<Path> namedIn(List<String> texts, Collection<Path> shipped)
      throws IOException {
    InstalledPrograms job = new InstalledPrograms();
    for (String text : texts) {
      job.read(text);
      // Unlike a script's, these texts need no guess at where a path ends.
      Stream.of(text.split(":", -1))
          .filter(path -> path.length() > 1 && path.startsWith("/"))
          .forEach(job.absolutePaths::add);
    }
    job.readScripts(shipped);
    return job.programs();
  }

  private void read(String text) {
    for (String word : WORD.matcher(text).results().map(MatchResult::group).toList()) {
      // As in ${TOOLS:-/opt/tools}.
      String path = word.startsWith("-/") ? word.substring(1) : word;
      List<String> parts = NAME.matcher(path).results().map(MatchResult::group).toList();
      names.addAll(parts);
      if (path.startsWith("/") && !parts.isEmpty()) {
        absolutePaths.add(path);
      }
    }
  }

  private void readScripts(Collection<Path> shipped) throws IOException {
    List<Path> unread = new ArrayList<>();
    for (Path file : shipped) {
      if (startOf(file, 2).equals("#!")) {
        read(startOf(file, MOST_SCRIPT_BYTES));
      } else {
        unread.add(file);
      }
    }
    // One script may run another.
    for (int before = -1; before != unread.size(); ) {
      before = unread.size();
      for (var files = unread.iterator(); files.hasNext(); ) {
        Path file = files.next();
        if (names.contains(String.valueOf(file.getFileName()))) {
          files.remove();
          read(startOf(file, MOST_SCRIPT_BYTES));
        }
      }
    }
  }

  /** Up to any binary data, whose chance words would only cost look-ups. */
  private static String startOf(Path file, int bytes) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      String start = new String(in.readNBytes(bytes), ISO_8859_1);
      int end = start.indexOf('\0');
      return end < 0 ? start : start.substring(0, end);
    }
  }

  private NavigableSet<Path> programs() throws IOException {
    NavigableSet<Path> programs = new TreeSet<>();
    Set<String> entered = new HashSet<>();
    Deque<File> found = new ArrayDeque<>(absolutePaths.stream().map(File::new).toList());
    for (File file = found.poll(); file != null; file = found.poll()) {
      if (file.isFile()) {
        if (file.canRead() && isProgram(file)) {
          programs.add(file.toPath());
        }
      } else if (file.isDirectory() && isWorthEntering(file.getCanonicalPath(), entered)) {
        found.addAll(namedEntriesOf(file));
      }
    }
    return programs;
  }

  /** Some disks give every file an x bit. */
  private static boolean isProgram(File file) throws IOException {
    return CODE.matcher(file.getName()).matches()
        || (file.canExecute()
            && (!file.getName().contains(".")
                || PROGRAMS_START.matcher(startOf(file.toPath(), 4)).lookingAt()));
  }

  /** Goes through the folder or the names, whichever are fewer. A list of samples has many. */
  private List<File> namedEntriesOf(File folder) {
    Collection<String> candidates;
    try (Stream<Path> entries = Files.list(folder.toPath())) {
      List<String> listed =
          entries.limit(names.size()).map(entry -> String.valueOf(entry.getFileName())).toList();
      candidates = listed.size() < names.size() ? new TreeSet<>(listed) : names;
    } catch (IOException | UncheckedIOException mayOnlyBeEntered) {
      candidates = names;
    }
    return candidates.stream()
        .filter(names::contains)
        .map(name -> new File(folder, name))
        .filter(File::exists)
        .toList();
  }

  /** What these two show differs from process to process. */
  private static boolean isWorthEntering(String folder, Set<String> entered) {
    return !folder.matches("/(proc|dev)(/.*)?") && entered.add(folder);
  }
}
