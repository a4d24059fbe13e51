package roost.stream.bash;

import java.util.List;

/** As much of a command's structure as decides where its statuses go. */
final class Syntax {
  private Syntax() {}

  /** Pipelines joined by {@code &&} and {@code ||}. */
  record Statement(List<Pipeline> chain, boolean endsWithOr, boolean background) {}

  /** It starts at its {@code !} or {@code time}, and may have just one stage. */
  record Pipeline(int start, boolean negated, List<Stage> stages) {
    Command lastCommand() {
      return stages.getLast().command();
    }
  }

  /**
   * A command at its offsets in the user's text.
   *
   * @param errorPipe the offset of the ampersand of a {@code |&} after it, or -1
   */
  record Stage(Command command, int start, int end, int errorPipe) {}

  /**
   * A command of any kind.
   *
   * @param words a simple command's name and arguments as written, or a function's name
   * @param parts the lists in it, those of its substitutions and here-documents included
   */
  record Command(Kind kind, String text, List<String> words, List<Part> parts) {
    String name() {
      return words.isEmpty() ? "" : words.getFirst();
    }
  }

  enum Kind {
    SIMPLE,
    COMPOUND,
    FUNCTION
  }

  /**
   * A list in a command.
   *
   * @param barePattern the offset of its case pattern, if that has no opening parenthesis, or -1
   */
  record Part(Role role, List<Statement> statements, int barePattern) {
    Part(Role role, List<Statement> statements) {
      this(role, statements, -1);
    }
  }

  /** What a list is to its command. */
  enum Role {
    CONDITION,
    LOOP_BODY,
    /** Its status becomes that of the command. */
    RESULT,
    SUBSHELL,
    /** {@code $(...)} or backquotes. */
    SUBSTITUTION,
    /** {@code <(...)} or {@code >(...)}. */
    PROCESS,
    /** No list, but a {@code $?}. */
    STATUS,
    /** Nothing may be added to it. */
    UNTOUCHABLE
  }

  /** The text is no valid bash, or its meaning depends on the shell's state. */
  static final class Unreadable extends RuntimeException {
    private static final long serialVersionUID = 1;
  }
}
