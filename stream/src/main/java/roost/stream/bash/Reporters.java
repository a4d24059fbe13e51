package roost.stream.bash;

import java.util.List;
import java.util.TreeMap;
import java.util.regex.Pattern;
import roost.stream.bash.StatusFlow.Use;
import roost.stream.bash.Syntax.Kind;
import roost.stream.bash.Syntax.Pipeline;
import roost.stream.bash.Syntax.Stage;

/**
 * The text around a pipeline that hands its statuses to {@code watch.sh}. It has no newline,
 * backslash or single quote, so it fits in anywhere and moves no here-document. It names functions
 * through variables, since another bash that is handed one of the command's functions has neither.
 */
final class Reporters {
  private static final Pattern SHARES_FUNCTIONS =
      Pattern.compile("(export|declare|typeset) +-\\w*f|set +-\\w*a|allexport");

  private final StringBuilder text;
  private final boolean mayKillElsewhere;
  private final boolean listsJobs;
  private final TreeMap<Integer, String> insertions = new TreeMap<>();

  Reporters(String command) {
    text = new StringBuilder(command);
    listsJobs = command.contains("jobs");
    // In another bash, a stage's parent would not hand signals on.
    mayKillElsewhere = command.contains("kill") && SHARES_FUNCTIONS.matcher(command).find();
  }

  String addTo(StatusFlow flow) {
    // Before 5.2, bash finds the end of a $(...) by a guess that a brace before a case misleads.
    flow.barePatterns().forEach(offset -> insertions.put(offset, "("));
    for (Use use : flow.pipelines()) {
      String last = use.tested().getAsBoolean() ? "tested" : "untested";
      List<Stage> stages = use.pipeline().stages();
      if (!use.background()) {
        checkAfterwards(use.pipeline(), last);
      } else if (!mayKillElsewhere) {
        for (int i = 0; i < stages.size(); i++) {
          giveAParent(stages.get(i), i == stages.size() - 1 ? last : "untested");
        }
      }
    }
    insertions.descendingMap().forEach((offset, added) -> text.insert(offset.intValue(), added));
    return text.toString();
  }

  /**
   * After the check, a pipeline of exits brings back {@code $?} and PIPESTATUS. It stands only in
   * conditions, so that {@code set -e} and an ERR trap don't act a second time.
   */
  private void checkAfterwards(Pipeline pipeline, String last) {
    StringBuilder replay = new StringBuilder(pipeline.negated() ? "! " : "");
    for (int i = 0; i < pipeline.stages().size() - 1; i++) {
      replay.append("(builtin exit \"${roost_ended[").append(i).append("]}\") | ");
    }
    replay.append("(builtin exit \"${roost_ended[-2]}\")");
    String check =
        """
        roost_ended=("${PIPESTATUS[@]}" "$_"); "${roost_judge-:}" %s "${roost_ended[@]}"; \
        %s && { %s || :; }\
        """
            .formatted(last, replay, replay);
    // A loop over no statuses leaves all as it was, at no cost. But `jobs` prints it as several
    // lines, which commands count.
    if (!pipeline.negated() && !listsJobs) {
      check = "for roost_status in ${PIPESTATUS[@]#0}; do " + check + "; done";
    }
    surround(pipeline.start(), pipeline.stages().getLast().end(), "{ ", "; " + check + "; } ");
  }

  /** Bash keeps no statuses for a background pipeline, so each stage gets a shell that waits. */
  private void giveAParent(Stage stage, String status) {
    if (stage.command().name().equals("jobs") || stage.command().text().contains("PIPESTATUS")) {
      return; // It would see the parent's state, not that of the command's shell.
    }
    String open = "{ \"${roost_adopt-:}\" \"$_\" && : \"$_\"; ";
    String close = "";
    if (stage.errorPipe() >= 0) {
      text.setCharAt(stage.errorPipe(), ' ');
      close = " 2>&1";
    }
    // Without a redirection, the added `&` would take its input away.
    if (stage.command().kind() == Kind.SIMPLE) {
      open += "<&0 ";
    } else {
      open += "{ ";
      close += "; } <&0";
    }
    close += " & roost_stage=" + status + " \"${roost_await-wait}\" \"$!\"; } ";
    surround(stage.start(), stage.end(), open, close);
  }

  /** Called for the outer of two ranges first. */
  private void surround(int start, int end, String open, String close) {
    insertions.merge(start, open, String::concat);
    insertions.merge(end, close, (outer, inner) -> inner + outer);
  }
}
