package roost.stream;

import static roost.stream.ShellWords.require;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a plain pipeline, {@code a | b | c}, into its stages, and rejects a pipeline in any other
 * place. It knows only enough of bash to tell pipes from other bars, and rejects when in doubt.
 */
final class PipelineSplitter {
  private static final String END = "";
  private static final String NESTED = "a pipeline inside a substitution, group, loop or condition";
  private static final Pattern BLANKS = Pattern.compile("(?:[ \t]|\\\\\n)++");
  private static final Pattern COMMENT = Pattern.compile("#[^\n]*+");
  private static final Pattern REDIRECTION = Pattern.compile("<<<|&>>?|>[>|&]|<[>&]|[<>](?![(<])");
  private static final Pattern END_OF_BRANCH = Pattern.compile(";;&?|;&");
  private static final Pattern TEST_OPERATOR = Pattern.compile("[\\s|&()]|[<>](?!\\()");
  private static final Pattern KEYWORD =
      Pattern.compile(
          "(?:[{}!]|\\[\\[|if|then|elif|else|fi|for|select|while|until|do|done|case|esac|time|coproc|function)"
              + "(?![^ \t\n;&|()<>])");
  private static final Pattern END_OF_TEST = Pattern.compile("]](?![^ \t\n;&|()<>])");
  private static final Pattern END_OF_CASE = Pattern.compile("esac(?![^ \t\n;&|()<>])");
  private static final Pattern SHELL_PID = Pattern.compile("\\$\\{?\\$");

  /** Its message says what the command has. */
  static final class Uncheckable extends RuntimeException {
    private static final long serialVersionUID = 1;

    Uncheckable(String what) {
      super(what);
    }
  }

  private record HereDocument(Pattern lastLine, boolean expands) {}

  private final String text;
  private final ShellWords in;
  private final List<String> stages = new ArrayList<>();
  private final List<HereDocument> dueDocuments = new ArrayList<>();
  private int stageStart;
  private boolean stageIsEmpty = true;
  private boolean commandHasEnded;

  /** Why the stages, if there are several, would not do alone what they do together. */
  private @Nullable String obstacle;

  private PipelineSplitter(String text) {
    this.text = text;
    in = new ShellWords(text, () -> nested(")"), code -> rejectPipeline(code, NESTED));
  }

  /** A command without a pipeline is its own only stage. */
  static List<String> split(String command) {
    try {
      return new PipelineSplitter(command).findStages();
    } catch (ShellWords.Unreadable _) {
      if (command.replace("||", "").contains("|") || command.contains("eval ")) {
        throw new Uncheckable("an unclosed quote or bracket, or syntax that Roost doesn't know");
      }
      return List.of(command);
    }
  }

  static void rejectPipeline(String code, String what) {
    if (split(code).size() > 1) {
      throw new Uncheckable(what);
    }
  }

  private List<String> findStages() {
    require(commands(true).equals(END));
    if (stages.isEmpty()) {
      return List.of(text);
    }
    endStage(text.substring(stageStart));
    if (stages.stream().filter(SHELL_PID.asPredicate()).count() > 1) {
      obstacle = "`$$` in several stages";
    }
    if (obstacle != null) {
      throw new Uncheckable("a pipeline together with " + obstacle);
    }
    return List.copyOf(stages);
  }

  private void nested(String closer) {
    require(commands(false).equals(closer));
  }

  /** Moves past commands and the token that closes them, which it returns. */
  private String commands(boolean outermost) {
    List<String> words = new ArrayList<>();
    String closer = commands(outermost, words);
    endCommand(words);
    return closer;
  }

  private String commands(boolean outermost, List<String> words) {
    while (!in.atEnd()) {
      int start = in.position();
      if (in.take(BLANKS) || in.take(COMMENT)) {
        continue;
      } else if (in.take(")")) {
        return ")";
      } else if (in.take(END_OF_BRANCH)) {
        return ";;";
      } else if (in.take(REDIRECTION)) {
        in.take(BLANKS);
        in.word();
      } else if (takeSeparator(outermost)) {
        endCommand(words);
        continue;
      } else if (in.take("<<")) {
        announceDocument();
      } else if (in.take("(")) {
        if (!in.takeArithmetic()) {
          nested(")");
        }
        endCommand(words);
      } else if (words.isEmpty() && in.take(KEYWORD)) {
        String keyword = text.substring(start, in.position());
        if (Set.of("}", "fi", "done", "esac").contains(keyword)) {
          return keyword;
        }
        afterKeyword(keyword, outermost);
      } else {
        words.add(in.word());
      }
      if (outermost) {
        stageIsEmpty = false;
        obstacle = commandHasEnded ? "other commands" : obstacle;
      }
    }
    return END;
  }

  private boolean takeSeparator(boolean outermost) {
    int start = in.position();
    if (takeNewline()) {
      commandHasEnded |= outermost && !stageIsEmpty;
    } else if (in.take(";") || in.take("&&") || in.take("||")) {
      commandHasEnded |= outermost;
    } else if (in.take("&")) {
      // In a stage it gets the stage's input, but in a bash of its own it would get none.
      obstacle = "a background command";
    } else if (in.take("|")) {
      if (!outermost) {
        throw new Uncheckable(NESTED);
      }
      obstacle = dueDocuments.isEmpty() ? obstacle : "a here-document";
      // Bash defines `|&` as short for `2>&1 |`.
      endStage(text.substring(stageStart, start) + (in.take("&") ? " 2>&1" : ""));
    }
    return in.position() > start;
  }

  private void endStage(String stage) {
    if (stageIsEmpty) {
      throw new Uncheckable("a `|` with no command on one side");
    }
    stages.add(stage);
    stageStart = in.position();
    stageIsEmpty = true;
  }

  private void afterKeyword(String keyword, boolean outermost) {
    switch (keyword) {
      case "{" -> nested("}");
      case "if" -> nested("fi");
      case "for", "select", "while", "until" -> nested("done");
      case "function" -> {
        in.take(BLANKS);
        in.word();
      }
      case "case" -> branches();
      case "[[" -> {
        while (!in.take(END_OF_TEST)) {
          if (!in.take(BLANKS) && !in.take(TEST_OPERATOR)) {
            in.word();
          }
        }
      }
      case "!", "time", "coproc" -> obstacle = outermost ? "`" + keyword + "`" : obstacle;
      default -> {}
    }
  }

  /** Moves past the rest of a {@code case}, whose patterns are separated by bars. */
  private void branches() {
    while (!in.take(END_OF_CASE)) {
      if (in.take(")")) {
        String closer = commands(false);
        if (closer.equals("esac")) {
          return;
        }
        require(closer.equals(";;"));
      } else if (!(in.take(BLANKS)
          || in.take(COMMENT)
          || takeNewline()
          || in.take("|")
          || in.take("("))) {
        in.word();
      }
    }
  }

  private void endCommand(List<String> words) {
    HiddenCode.reject(words, text);
    words.clear();
  }

  private void announceDocument() {
    String indent = in.take("-") ? "\t*" : "";
    in.take(BLANKS);
    int start = in.position();
    String delimiter = in.word();
    String written = text.substring(start, in.position());
    require(written.replaceAll("['\"\\\\]", "").equals(delimiter));
    Pattern lastLine = Pattern.compile(indent + Pattern.quote(delimiter) + "(?:\n|\\z)");
    dueDocuments.add(new HereDocument(lastLine, written.equals(delimiter)));
  }

  /** Also moves past the here-documents that the line announced. */
  private boolean takeNewline() {
    if (!in.take("\n")) {
      return false;
    }
    List<HereDocument> documents = List.copyOf(dueDocuments);
    dueDocuments.clear();
    for (HereDocument document : documents) {
      while (!in.take(document.lastLine())) {
        in.skipLine(document.expands());
      }
    }
    return true;
  }
}
