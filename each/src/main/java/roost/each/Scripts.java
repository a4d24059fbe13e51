package roost.each;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the words of a command line that will be parsed as code, whatever program comes first. */
final class Scripts {
  private static final Pattern SHELL = Pattern.compile("(.*/)?(r?ba|da|a|m?k|z|t?c|fi)?sh");
  private static final Pattern COMMAND_FLAG = Pattern.compile("[-+][A-Za-z]*c[A-Za-z]*|--command");
  private static final Pattern SHELL_OPTION_WITH_VALUE =
      Pattern.compile("[-+][A-Za-z]*[oO][A-Za-z]*|--rcfile|--init-file");

  /** As of flock, su, env, python, perl and R. Other programs may mean anything by them. */
  private static final Pattern CODE_FLAG = Pattern.compile("-[a-z]*[ce]|-S|--command");

  private static final Pattern LOOKS_LIKE_CODE = Pattern.compile("[\\s'\"();<>|&]");

  private Scripts() {}

  static Stream<String> in(List<String> words) {
    Stream.Builder<String> scripts = Stream.builder();
    for (int at = 0; at + 1 < words.size(); at++) {
      String next = words.get(at + 1);
      if (SHELL.matcher(words.get(at)).matches()) {
        int script = scriptOfShell(words, at);
        if (script >= 0) {
          // The rest are the script's arguments.
          return scripts.add(words.get(script)).build();
        }
      } else if (CODE_FLAG.matcher(words.get(at)).matches()
          && LOOKS_LIKE_CODE.matcher(next).find()) {
        scripts.add(next);
      }
    }
    return scripts.build();
  }

  /** The first word after a shell's options if {@code -c} is among them, and otherwise -1. */
  private static int scriptOfShell(List<String> words, int shell) {
    boolean takesScript = false;
    for (int at = shell + 1; at < words.size(); at++) {
      String word = words.get(at);
      if (!word.startsWith("-") && !word.startsWith("+")) {
        return takesScript ? at : -1;
      }
      takesScript |= COMMAND_FLAG.matcher(word).matches();
      at += SHELL_OPTION_WITH_VALUE.matcher(word).matches() ? 1 : 0;
    }
    return -1;
  }
}
