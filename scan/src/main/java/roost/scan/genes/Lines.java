package roost.scan.genes;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringTokenizer;
import roost.api.BadInputException;
import roost.api.TaskContext;
import roost.scan.table.TableFile;

/** Reads one of REGENIE's files: words between white space, as many on each line. */
final class Lines {
  @FunctionalInterface
  interface Taker {
    void take(List<String> words) throws BadInputException;
  }

  private static final int LINES_PER_PROGRESS = 1 << 12;

  private final TaskContext context;
  private final String path;
  private long number;

  Lines(TaskContext context, String path) {
    this.context = context;
    this.path = path;
  }

  /** Takes the words of a line as a manual shows them. Blank lines and comments are passed over. */
  void read(String form, Taker taker) throws IOException {
    int columns = form.split(" ", -1).length;
    List<String> words = new ArrayList<>();
    String reference = path.substring(path.lastIndexOf('/') + 1);
    try (BufferedReader in = TableFile.readerOf(context.reference(reference), path)) {
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        if (++number % LINES_PER_PROGRESS == 0) {
          context.progress();
        }
        words.clear();
        for (StringTokenizer rest = new StringTokenizer(line); rest.hasMoreTokens(); ) {
          words.add(rest.nextToken());
        }
        if (words.isEmpty() || words.getFirst().startsWith("#")) {
          continue;
        }
        if (words.size() != columns) {
          throw error(
              "it has %d columns. Give the %d of '%s'".formatted(words.size(), columns, form));
        }
        taker.take(words);
      }
    }
  }

  BadInputException error(String cause) {
    return new BadInputException("%s, line %d: %s.".formatted(path, number, cause));
  }

  static List<String> items(String commaSeparated) {
    List<String> items = new ArrayList<>();
    for (StringTokenizer rest = new StringTokenizer(commaSeparated, ","); rest.hasMoreTokens(); ) {
      items.add(rest.nextToken());
    }
    return items;
  }
}
