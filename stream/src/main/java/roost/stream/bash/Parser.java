package roost.stream.bash;

import static roost.stream.bash.Source.require;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import roost.stream.bash.Syntax.Command;
import roost.stream.bash.Syntax.Kind;
import roost.stream.bash.Syntax.Part;
import roost.stream.bash.Syntax.Pipeline;
import roost.stream.bash.Syntax.Role;
import roost.stream.bash.Syntax.Stage;
import roost.stream.bash.Syntax.Statement;

/** Bash's grammar. It never guesses: what it can't be sure of is {@link Syntax.Unreadable}. */
final class Parser {
  private static final String WORD_END = "(?=[ \t\n;&|()<>]|\\\\\n[ \t]|\\z)";
  private static final Pattern BLANKS = Pattern.compile("(?:[ \t]|\\\\\n)*+(?:#[^\n]*)?");
  private static final Pattern LIST_END =
      Pattern.compile("\\)|;[;&]|\\z|(?:then|elif|else|fi|do|done|esac|\\})" + WORD_END);
  private static final Pattern BRANCH_END = Pattern.compile(";;&?|;&");
  private static final Pattern REDIRECTION =
      Pattern.compile("(?:\\d+|\\{\\w+\\})?(?:<<<|<<-?|<[&>]|>[>&|]|[<>](?!\\())|&>>?");
  private static final Pattern ASSIGNMENT = Pattern.compile("(?s)[A-Za-z_]\\w*(\\[.*\\])?\\+?=.*");
  private static final Pattern FUNCTION_NAME = Pattern.compile("[\\w.:@+/-]+");
  private static final Pattern PARENTHESES = Pattern.compile("[ \t]*\\([ \t]*\\)");
  private static final Pattern FUNCTION = Pattern.compile(FUNCTION_NAME + PARENTHESES.pattern());
  private static final Pattern TEST_OPERATOR = Pattern.compile("[&|()<>]");

  private final Source source;
  private final List<HereDocument> pending = new ArrayList<>();
  private int tokenEnd;

  Parser(Source source) {
    this.source = source;
  }

  List<Statement> all() {
    List<Statement> statements = list();
    require(source.atEnd() && pending.isEmpty());
    return statements;
  }

  /** Reads through the closing parenthesis. */
  List<Statement> substitution() {
    List<Statement> statements = list();
    require(source.take(")") && pending.isEmpty());
    return statements;
  }

  private List<Statement> list() {
    List<Statement> statements = new ArrayList<>();
    for (skipLines(); !source.at(LIST_END); skipLines()) {
      List<Pipeline> chain = new ArrayList<>(List.of(pipeline()));
      boolean or = false;
      while (source.at("&&") || source.at("||")) {
        or = source.at("||");
        source.take(or ? "||" : "&&");
        skipLines();
        chain.add(pipeline());
      }
      boolean background = source.take("&");
      require(background || source.at(LIST_END) || source.take(";") || source.at("\n"));
      statements.add(new Statement(chain, or, background));
    }
    return statements;
  }

  private Pipeline pipeline() {
    int start = source.offset(source.position());
    boolean negated = false;
    while (true) {
      require(!source.at("!(")); // A pattern or a subshell, as extglob has it.
      if (keyword("!")) {
        negated = !negated;
      } else if (keyword("time")) {
        keyword("-p");
        keyword("--");
        require(!source.at("-")); // In POSIX mode that makes it the program.
      } else {
        break;
      }
    }
    List<Stage> stages = new ArrayList<>();
    while (true) {
      int from = source.offset(source.position());
      Command command = command();
      boolean piped = !source.at("||") && source.take("|");
      int errorPipe = piped && source.take("&") ? source.offset(source.position() - 1) : -1;
      stages.add(new Stage(command, from, source.offset(tokenEnd), errorPipe));
      if (!piped) {
        return new Pipeline(start, negated, stages);
      }
      skipLines();
    }
  }

  private Command command() {
    int start = source.position();
    List<String> words = new ArrayList<>();
    List<Part> parts = new ArrayList<>();
    Kind kind;
    require(!keyword("coproc") && !keyword("!") && !source.at(LIST_END));
    if (compound(parts)) {
      kind = Kind.COMPOUND;
    } else if (keyword("function") || source.at(FUNCTION)) {
      kind = Kind.FUNCTION;
      words.add(function(parts));
    } else {
      kind = Kind.SIMPLE;
      simple(words, parts);
      require(source.position() > start);
    }
    return new Command(kind, source.between(start, tokenEnd), words, parts);
  }

  private String function(List<Part> parts) {
    int start = source.position();
    require(source.take(FUNCTION_NAME));
    String name = source.between(start, source.position());
    source.take(PARENTHESES);
    skipLines();
    require(compound(parts));
    return name;
  }

  private void simple(List<String> words, List<Part> parts) {
    Words reader = new Words(source, parts);
    while (true) {
      if (source.at(REDIRECTION)) {
        redirection(parts);
      } else if (reader.atWord()) {
        String word = words.isEmpty() ? reader.firstWord() : reader.word();
        endToken();
        if (!words.isEmpty() || !ASSIGNMENT.matcher(word).matches()) {
          words.add(word);
        }
      } else {
        return;
      }
    }
  }

  private void redirection(List<Part> parts) {
    int start = source.position();
    source.take(REDIRECTION);
    String operator = source.between(start, source.position());
    endToken();
    String word = word(parts);
    if (operator.contains("<<") && !operator.contains("<<<")) {
      pending.add(new HereDocument(word, operator.endsWith("-"), parts));
    }
  }

  private boolean compound(List<Part> parts) {
    if (new Words(source, parts).arithmetic()) {
      endToken();
    } else if (source.take("(")) {
      parts.add(new Part(Role.SUBSHELL, list()));
      require(source.take(")"));
      endToken();
    } else if (keyword("{")) {
      parts.add(listUpTo("}", Role.RESULT));
    } else if (keyword("if")) {
      branches(parts);
    } else if (keyword("while") || keyword("until")) {
      parts.add(listUpTo("do", Role.CONDITION));
      parts.add(listUpTo("done", Role.LOOP_BODY));
    } else if (keyword("for") || keyword("select")) {
      forLoop(parts);
    } else if (keyword("case")) {
      cases(parts);
    } else if (keyword("[[")) {
      test(parts);
    } else {
      return false;
    }
    while (source.at(REDIRECTION)) {
      redirection(parts);
    }
    return true;
  }

  private void branches(List<Part> parts) {
    do {
      parts.add(listUpTo("then", Role.CONDITION));
      parts.add(new Part(Role.RESULT, list()));
    } while (keyword("elif"));
    if (keyword("else")) {
      parts.add(new Part(Role.RESULT, list()));
    }
    require(keyword("fi"));
  }

  private void forLoop(List<Part> parts) {
    Words reader = new Words(source, parts);
    if (!reader.arithmetic()) {
      word(parts);
    }
    skipLines();
    if (keyword("in")) {
      while (reader.atWord()) {
        word(parts);
      }
    }
    source.take(";");
    skipLines();
    boolean braced = keyword("{");
    require(braced || keyword("do"));
    parts.add(listUpTo(braced ? "}" : "done", Role.LOOP_BODY));
  }

  private void cases(List<Part> parts) {
    word(parts);
    skipLines();
    require(keyword("in"));
    for (skipLines(); !keyword("esac"); skipLines()) {
      int barePattern = source.take("(") ? -1 : source.offset(source.position());
      do {
        endToken();
        word(parts);
      } while (source.take("|"));
      require(source.take(")"));
      parts.add(new Part(Role.RESULT, list(), barePattern));
      source.take(BRANCH_END);
    }
  }

  private void test(List<Part> parts) {
    for (skipLines(); !keyword("]]"); skipLines()) {
      if (keyword("=~")) {
        new Words(source, parts).regularExpression();
      } else if (new Words(source, parts).atWord()) {
        word(parts);
      } else {
        require(source.take(TEST_OPERATOR));
      }
    }
  }

  private Part listUpTo(String end, Role role) {
    Part part = new Part(role, list());
    require(keyword(end));
    return part;
  }

  private String word(List<Part> parts) {
    String word = new Words(source, parts).word();
    endToken();
    return word;
  }

  private boolean keyword(String word) {
    boolean found = source.at(word) && source.take(Pattern.compile(Pattern.quote(word) + WORD_END));
    if (found) {
      endToken();
    }
    return found;
  }

  private void endToken() {
    tokenEnd = source.position();
    source.take(BLANKS);
  }

  private void skipLines() {
    for (source.take(BLANKS); source.take("\n"); source.take(BLANKS)) {
      pending.forEach(document -> document.read(source));
      pending.clear();
    }
  }
}
