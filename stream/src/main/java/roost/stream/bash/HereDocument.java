package roost.stream.bash;

import static roost.stream.bash.Source.require;

import java.util.List;
import java.util.regex.Pattern;
import roost.stream.bash.Syntax.Part;

/**
 * A here-document whose body is still to come.
 *
 * @param word its delimiter as written
 * @param found takes the commands in its body
 */
record HereDocument(String word, boolean stripsTabs, List<Part> found) {
  private static final Pattern PLAIN_DELIMITER =
      Pattern.compile("\\\\?[^'\"\\\\$`]+|'[^'\"\\\\]*'|\"[^'\"\\\\]*\"");
  private static final Pattern TABS = Pattern.compile("\t+");
  private static final Pattern OPERATOR = Pattern.compile("(?<!<)<<(?!<)");

  static boolean mayBeIn(String text) {
    return OPERATOR.matcher(text).find();
  }

  void read(Source source) {
    require(PLAIN_DELIMITER.matcher(word).matches());
    String delimiter = word.replaceAll("['\"\\\\]", "");
    boolean expands = delimiter.equals(word);
    int start = source.position();
    int end = start;
    while (!line(source, expands).equals(delimiter)) {
      end = source.position();
    }
    if (expands) {
      new Words(source.piece(start, end, ""), found).hereDocument();
    }
  }

  private String line(Source source, boolean expands) {
    require(!source.atEnd());
    if (stripsTabs) {
      source.take(TABS);
    }
    StringBuilder line = new StringBuilder();
    while (!source.atEnd() && !source.take("\n")) {
      if (expands && source.take("\\\\")) {
        line.append("\\\\");
      } else if (!expands || !source.take("\\\n")) {
        line.append(source.next());
      }
    }
    return line.toString();
  }
}
