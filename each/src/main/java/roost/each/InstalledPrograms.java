package roost.each;

import static java.nio.charset.StandardCharsets.UTF_8;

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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The worker's programs that a job may name. No language's syntax is assumed: the disk says where a
 * path ends. And since a script can join a path from variables in any way, every name in the job's
 * texts is looked for in every folder in them. A word that only looks like a program does no harm.
 *
 * <p>It can wait for ever for a share that the job never uses. See {@link ProgramVersions}.
 */
final class InstalledPrograms {
  private static final String LETTERS = "\\w.+\\P{ASCII}";
  private static final Pattern WORD = Pattern.compile("[" + LETTERS + "-]+");
  private static final Pattern WORDS_END = Pattern.compile("[^" + LETTERS + "-]|\\z");

  /** It may follow a dash, as in ${TOOLS:-/opt/tools}. */
  private static final Pattern PATHS_START = Pattern.compile("(?<![" + LETTERS + "/])/");

  /** Other programs run these, so they need no x bit. */
  private static final Pattern CODE =
      Pattern.compile(
          "(?i).*\\.(jar|py|pyz|r|pl|pm|rb|jl|js|lua|tcl|awk|sh|bash|sif|smk|nf|mk)|(make|snake)file");

  private static final Pattern PROGRAMS_START = Pattern.compile("#!|\\x7fELF");
  private static final File ROOT = new File("/");

  private static final int MOST_SCRIPT_BYTES = 1 << 20;
  private static final int LONGEST_NAME = 255;
  private static final int ENTRIES_WORTH_LISTING = 10_000;

  private final Runnable step;
  private final Set<String> words = new TreeSet<>();
  private final Set<File> spelledOut = new TreeSet<>();

  private InstalledPrograms(Runnable step) {
    this.step = step;
  }

  /**
   * Finds them.
   *
   * @param texts the command's words and the values of its variables, {@code PATH} among them
   * @param shipped searched too, if they are code or a searched text names them
   * @param step runs between look-ups
   */
  static NavigableSet<Path> namedIn(List<String> texts, Collection<Path> shipped, Runnable step)
      throws IOException {
    InstalledPrograms job = new InstalledPrograms(step);
    texts.forEach(job::read);
    job.readScripts(shipped);
    return job.programs();
  }

  private void read(String text) {
    wordsOf(text).filter(word -> !word.matches("\\.+")).forEach(words::add);
    String unescaped = text.replaceAll("\\\\(?=\\W)", "");
    PATHS_START.matcher(unescaped).results().forEach(slash -> follow(unescaped, slash.end()));
  }

  private static Stream<String> wordsOf(String text) {
    return WORD.matcher(text).results().map(MatchResult::group);
  }

  /** A path may end after any word, and goes on for as long as it leads through folders. */
  private void follow(String text, int firstName) {
    File folder = ROOT;
    int name = firstName;
    Matcher end = WORDS_END.matcher(text).region(name, text.length());
    while (end.find() && end.start() - name <= LONGEST_NAME) {
      step.run();
      File file = new File(folder, text.substring(name, end.start()));
      if (end.group().equals("/")) {
        if (!file.isDirectory()) {
          return;
        }
        folder = file;
        name = end.end();
      } else if (!file.equals(ROOT) && file.exists()) {
        spelledOut.add(file);
      }
      if (end.group().equals("\n")) {
        return;
      }
    }
  }

  private void readScripts(Collection<Path> shipped) throws IOException {
    List<Path> unread = new ArrayList<>();
    for (Path file : shipped) {
      if (CODE.matcher(nameOf(file)).matches() || startOf(file, 2).equals("#!")) {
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
        if (isNamed(nameOf(file))) {
          files.remove();
          read(startOf(file, MOST_SCRIPT_BYTES));
        }
      }
    }
  }

  /** However the rest of the name is quoted. */
  private boolean isNamed(String name) {
    return wordsOf(name).allMatch(words::contains);
  }

  private static String nameOf(Path file) {
    return String.valueOf(file.getFileName());
  }

  /** Up to any binary data, whose chance words would only cost look-ups. */
  private String startOf(Path file, int bytes) throws IOException {
    step.run();
    try (InputStream in = Files.newInputStream(file)) {
      String start = new String(in.readNBytes(bytes), UTF_8);
      int end = start.indexOf('\0');
      return end < 0 ? start : start.substring(0, end);
    }
  }

  private NavigableSet<Path> programs() throws IOException {
    NavigableSet<Path> programs = new TreeSet<>();
    Set<String> entered = new HashSet<>();
    Deque<File> found = new ArrayDeque<>(spelledOut);
    for (File file = found.poll(); file != null; file = found.poll()) {
      step.run();
      if (file.isFile()) {
        if (file.canRead() && isProgram(file)) {
          programs.add(file.toPath());
        }
      } else if (file.isDirectory() && isWorthEntering(file.getCanonicalPath(), entered)) {
        for (String name : namesToTryIn(file)) {
          step.run();
          File entry = new File(file, name);
          if (entry.exists()) {
            found.add(entry);
          }
        }
      }
    }
    return programs;
  }

  /** Some disks give every file an x bit. */
  private boolean isProgram(File file) throws IOException {
    return CODE.matcher(file.getName()).matches()
        || (file.canExecute()
            && (!file.getName().contains(".")
                || PROGRAMS_START.matcher(startOf(file.toPath(), 4)).lookingAt()));
  }

  /** A folder may have an entry for each sample, and a shipped list a word for each. */
  private Collection<String> namesToTryIn(File folder) {
    int most = Math.max(words.size(), ENTRIES_WORTH_LISTING);
    try (Stream<Path> entries = Files.list(folder.toPath())) {
      List<String> listed = entries.limit(most).map(InstalledPrograms::nameOf).toList();
      return listed.size() < most ? listed.stream().filter(this::isNamed).sorted().toList() : words;
    } catch (IOException | UncheckedIOException mayOnlyBeEntered) {
      return words;
    }
  }

  /** What these two show differs from process to process. */
  private static boolean isWorthEntering(String folder, Set<String> entered) {
    return !folder.matches("/(proc|dev)(/.*)?") && entered.add(folder);
  }
}
