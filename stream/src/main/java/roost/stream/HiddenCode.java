package roost.stream;

import java.util.List;
import java.util.regex.Pattern;
import roost.stream.PipelineSplitter.Uncheckable;

/** Rejects a simple command that would run a pipeline which it was given as text. */
final class HiddenCode {
  private static final Pattern BEFORE_NAME =
      Pattern.compile("(?s)\\w+\\+?=.*|\\d+|-.*|command|builtin|exec|env");
  private static final Pattern SHELL =
      Pattern.compile("(?:.*/)?(?:ba|da|k|z)?sh|\\$(?:BASH|SHELL)");
  private static final Pattern OPTION = Pattern.compile("[-+][-\\w]*|\\d");
  private static final Pattern TAKES_VALUE = Pattern.compile("[-+][a-zA-Z]*[oO][a-zA-Z]*");

  /** All that {@link ShellWords#word} leaves of a word that is made of expansions. */
  private static final Pattern UNKNOWN_TEXT = Pattern.compile("(?:\\$(?:\\w++|[@*])|\\s)*+");

  private HiddenCode() {}

  /** Takes one command's words, and the text that they are from. */
  static void reject(List<String> words, String text) {
    List<String> command = words.stream().dropWhile(BEFORE_NAME.asMatchPredicate()).toList();
    String name = command.isEmpty() ? "" : command.getFirst();
    if (name.equals("eval")) {
      throw new Uncheckable("`eval`, which can run any pipeline");
    }
    for (int i = 0; i < command.size(); i++) {
      if (i > 0 && (name.equals("trap") || name.equals("alias"))) {
        PipelineSplitter.rejectPipeline(
            command.get(i), "a pipeline in an argument of `" + name + "`");
      } else if (SHELL.matcher(command.get(i)).matches()) {
        rejectInShell(
            command.subList(i + 1, command.size()), i == 0 && text.replace("||", "").contains("|"));
      }
    }
  }

  private static void rejectInShell(List<String> arguments, boolean inputMayHavePipe) {
    int first = 0;
    while (first < arguments.size() && OPTION.matcher(arguments.get(first)).matches()) {
      first += TAKES_VALUE.matcher(arguments.get(first)).matches() ? 2 : 1;
    }
    List<String> options = arguments.subList(0, Math.min(first, arguments.size()));
    if (options.contains("pipefail")) {
      return;
    }
    if (first < arguments.size() && has(options, 'c')) {
      rejectCode(arguments.get(first));
    } else if (inputMayHavePipe && (first >= arguments.size() || has(options, 's'))) {
      throw new Uncheckable("an inner shell that runs its input");
    }
  }

  private static void rejectCode(String code) {
    if (UNKNOWN_TEXT.matcher(code).matches()) {
      throw new Uncheckable("an inner shell that runs a variable's text");
    }
    if (!PipeStages.setsPipefailFirst(code)) {
      PipelineSplitter.rejectPipeline(code, "a pipeline in an inner shell");
    }
  }

  private static boolean has(List<String> options, char letter) {
    return options.stream()
        .anyMatch(option -> !option.startsWith("--") && option.indexOf(letter) > 0);
  }
}
