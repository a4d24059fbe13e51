package roost.stream;

import java.util.List;
import java.util.regex.Pattern;

/** Decides how a command is run: whole, stage by stage, or not at all. */
final class PipeStages {
  private static final String GAP = "(?:[ \t]|\\\\\n)++";
  private static final String OPTION_NAME = GAP + "['\"]?%s['\"]?";
  private static final String LONG_OPTION = GAP + "[-+][a-zA-Z]*o[a-zA-Z]*" + OPTION_NAME;
  private static final String OPTIONS =
      "(?:" + LONG_OPTION.formatted("[a-z]+") + "|" + GAP + "[-+][a-zA-Z]+)*";
  private static final String SET = "set" + OPTIONS + LONG_OPTION.formatted("pipefail") + OPTIONS;
  private static final String SHOPT =
      "shopt +-(?:[su](?: +-)?o|o(?: +-)?[su])(?: +[a-z]+)* +pipefail(?: +[a-z]+)*";
  private static final Pattern SETS_PIPEFAIL_FIRST =
      Pattern.compile("(?:\\s|#[^\n]*+)*+(?:" + SET + "|" + SHOPT + ")[ \t]*(?:[;\n]|&&|[ \t]#)");

  private PipeStages() {}

  /**
   * Returns the texts to run, each in a bash of its own and reading the output of the one before.
   *
   * @throws IllegalArgumentException if a stage of a pipeline in it could fail unnoticed
   */
  static List<String> of(String command) {
    if (setsPipefailFirst(command)) {
      return List.of(command);
    }
    try {
      return PipelineSplitter.split(command);
    } catch (PipelineSplitter.Uncheckable e) {
      throw new IllegalArgumentException(
          """
          Roost can't check every stage of `%s`: it has %s. Write out its commands, either as one \
          plain pipeline, such as `{ cd x && a; } | b`, or with a file in place of each pipe: \
          `a >tmp.$$ || exit; b <tmp.$$ || exit`. Put the step that writes the file before any \
          condition or substitution that needs it, and not inside. Setting pipefail is no cure, \
          since bash then still ignores some failures."""
              .formatted(command, e.getMessage()),
          e);
    }
  }

  /** Whether its first command turns {@code pipefail} on or off. */
  static boolean setsPipefailFirst(String command) {
    return SETS_PIPEFAIL_FIRST.matcher(command).lookingAt();
  }
}
