package roost.stream.bash;

import java.util.List;
import java.util.TreeMap;
import roost.stream.bash.Syntax.Pipeline;
import roost.stream.bash.Syntax.Stage;

/**
 * The text that hands statuses to {@code watch.sh}. It has no newline, backslash or single quote,
 * so it fits in anywhere and moves no here-document. It names functions through variables, since
 * another shell that is handed one of the command's functions has neither.
 */
final class Reporters {
  private final StringBuilder text;
  private final TreeMap<Integer, String> insertions = new TreeMap<>();

  Reporters(String command) {
    text = new StringBuilder(command);
  }

  /**
   * Checks a pipeline when it has ended.
   *
   * @param allowed the highest status that its last stage may have
   * @param chained whether it stands beside {@code &&} or {@code ||}
   */
  void checkAfterwards(Pipeline pipeline, int allowed, boolean chained) {
    // The subshell ends with the pipeline's status, and the && keeps `set -e` and ERR traps from
    // acting on that again. No case or loop: bash runs its own print of a substitution and shows
    // its print of a job, and prints those unbalanced or on several lines.
    // No space parts words inside an expansion, since IFS may have none. It ends in a brace, since
    // a `done` or the like may follow without a semicolon.
    String close =
        """
        ; ("${roost_judge-exit}" "$?" ${roost_judge+"%d"} ${roost_judge+"${PIPESTATUS[@]}"}) \
        && { : "${_-}"; } %s\
        """
            .formatted(allowed, chained ? "; } " : "");
    surround(pipeline.start(), pipeline.stages().getLast().end(), chained ? " { " : "", close);
  }

  /** Bash keeps no statuses for a background pipeline, so a stage gets a shell that waits. */
  void giveAParent(Stage stage, int allowed) {
    String close = " <&0"; // Or the added `&` would take its input away.
    if (stage.errorPipe() >= 0) {
      text.setCharAt(stage.errorPipe(), ' ');
      close += " 2>&1";
    }
    close += " & \"${roost_await-wait}\" \"$!\" ${roost_await+\"" + allowed + "\"}; } ";
    // After a `|`, time is a program. Quotes keep it from becoming the keyword after the brace.
    boolean timed =
        stage.command().text().startsWith("time") && stage.command().name().equals("time");
    surround(stage.start(), stage.end(), timed ? " { \"\"" : " { ", close);
  }

  /** Joins a check to an eval's only word, which is repeated and so must be free of effects. */
  void checkAfterEvaluated(int wordEnd, String word) {
    String check = "\"$(\"${roost_follow-exit}\" \"$?\" ${roost_follow+%s})\"".formatted(word);
    surround(wordEnd, wordEnd, "", check);
  }

  /** The command with all that was added, given the offsets of its case patterns without a "(". */
  String text(List<Integer> barePatterns) {
    // Before 5.2, bash finds the end of a $(...) by a guess that a brace before a case misleads.
    if (!insertions.isEmpty()) {
      barePatterns.forEach(offset -> insertions.put(offset, "("));
    }
    insertions.descendingMap().forEach((offset, added) -> text.insert(offset.intValue(), added));
    return text.toString();
  }

  /** Called for the outer of two ranges first. */
  private void surround(int start, int end, String open, String close) {
    insertions.merge(start, open, String::concat);
    insertions.merge(end, close, (outer, inner) -> inner + outer);
  }
}
