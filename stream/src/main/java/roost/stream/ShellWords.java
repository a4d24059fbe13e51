package roost.stream;

import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A position in bash text, which moves over words with their quotes and expansions. */
final class ShellWords {
  private static final String WORD_ENDS = " \t\n;&|()<>";
  private static final Pattern BRACED_NAME = Pattern.compile("\\$\\{\\w++}");
  private static final Pattern LINE = Pattern.compile("[^\n]*+\n");
  private static final Pattern SINGLE_QUOTED = Pattern.compile("[^']*+'");
  private static final Pattern ANSI_QUOTED = Pattern.compile("(?s)(?:[^'\\\\]++|\\\\.)*+'");
  private static final Pattern BACKTICKED = Pattern.compile("(?s)(?:[^`\\\\]++|\\\\.)*+`");

  /** The text is not valid bash, or uses syntax that is not known here. */
  static final class Unreadable extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final String text;
  private final Runnable substitution;
  private final Consumer<String> backticks;
  private int position;

  /**
   * Starts at the text's beginning.
   *
   * @param substitution moves past the commands after {@code $(} and their closing parenthesis
   * @param backticks takes the commands between two backticks
   */
  ShellWords(String text, Runnable substitution, Consumer<String> backticks) {
    this.text = text;
    this.substitution = substitution;
    this.backticks = backticks;
  }

  int position() {
    return position;
  }

  boolean atEnd() {
    return position == text.length();
  }

  boolean take(String expected) {
    boolean found = text.startsWith(expected, position);
    position += found ? expected.length() : 0;
    return found;
  }

  boolean take(Pattern expected) {
    Matcher matcher = expected.matcher(text).region(position, text.length());
    boolean found = matcher.lookingAt();
    position = found ? matcher.end() : position;
    return found;
  }

  /**
   * Moves past a word, and returns it without its quotes and bracketed expansions, but for plain
   * variables.
   */
  String word() {
    int start = position;
    StringBuilder value = new StringBuilder();
    while (!atEnd()) {
      if (take("'")) {
        value.append(quoted(SINGLE_QUOTED));
      } else if (take("$'")) {
        value.append(quoted(ANSI_QUOTED));
      } else if (take("\"")) {
        while (!take("\"")) {
          value.append(piece(true));
        }
      } else if (take("<(") || take(">(")) {
        substitution.run();
      } else if (WORD_ENDS.indexOf(text.charAt(position)) < 0) {
        value.append(piece(false));
      } else {
        break;
      }
    }
    require(position > start);
    return value.toString();
  }

  /** Moves past a line of a here-document. */
  void skipLine(boolean expands) {
    if (expands) {
      skipExpandingTo("\n");
    } else {
      require(take(LINE));
    }
  }

  private void skipExpandingTo(String closer) {
    while (!take(closer)) {
      piece(true);
    }
  }

  /** Moves past one character, escape or expansion, and returns its literal text. */
  private String piece(boolean inQuotes) {
    require(!atEnd());
    if (take("$$")) {
      return "$$";
    } else if (take("`")) {
      backticks.accept(
          quoted(BACKTICKED).replaceAll(inQuotes ? "\\\\([$`\\\\\"])" : "\\\\([$`\\\\])", "$1"));
    } else if (take("$(")) {
      if (!takeArithmetic()) {
        substitution.run();
      }
    } else if (take(BRACED_NAME)) {
      return "$" + text.substring(text.lastIndexOf('{', position - 1) + 1, position - 1);
    } else if (take("${")) {
      require(!(take(" ") || take("\t") || take("\n") || take("|"))); // Commands, from bash 5.3.
      skipTo("}");
    } else if (take("$[") || take("$\\\n")) {
      throw new Unreadable();
    } else if (!take("\\\n")) {
      position += text.charAt(position) == '\\' && position + 1 < text.length() ? 2 : 1;
      return text.substring(position - 1, position);
    }
    return "";
  }

  /** After a parenthesis, moves past the rest of {@code ((...))} unless those are two subshells. */
  boolean takeArithmetic() {
    int start = position;
    if (take("(")) {
      skipTo(")");
      if (take(")")) {
        return true;
      }
    }
    position = start;
    return false;
  }

  private void skipTo(String closer) {
    while (!take(closer)) {
      if (closer.equals(")") && take("(")) {
        skipTo(")");
      } else if (take("\"")) {
        skipExpandingTo("\"");
      } else if (take("$'")) {
        quoted(ANSI_QUOTED);
      } else if (take("'")) {
        // Whether single quotes stop an expansion here depends on the operator and outer quotes.
        String inside = quoted(SINGLE_QUOTED);
        require(!inside.contains("$(") && !inside.contains("`"));
      } else {
        piece(false);
      }
    }
  }

  private String quoted(Pattern throughClosingQuote) {
    int start = position;
    require(take(throughClosingQuote));
    return text.substring(start, position - 1);
  }

  static void require(boolean understood) {
    if (!understood) {
      throw new Unreadable();
    }
  }
}
