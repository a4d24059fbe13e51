package roost.stream.bash;

import java.util.List;
import java.util.regex.Pattern;
import roost.stream.bash.StatusFlow.Trait;
import roost.stream.bash.StatusFlow.Traits;
import roost.stream.bash.StatusFlow.Use;
import roost.stream.bash.Syntax.Command;
import roost.stream.bash.Syntax.Kind;
import roost.stream.bash.Syntax.Role;
import roost.stream.bash.Syntax.Stage;

/**
 * Adds checks to the pipelines that the traps of {@code watch.sh} can't see, and to no others.
 * Where the command could notice a check, it gets none: changing a sound command is worse than
 * missing a failure.
 */
final class Checks {
  private static final int ANY_STATUS = 255;
  private static final Pattern QUESTION =
      Pattern.compile("(?s)(\\S*/)?(\\w*grep|rg|diff|cmp|test|read|\\[|\\[\\[)(\\s.*)?|\\(\\(.*");
  private static final Pattern BEFORE_PROGRAM =
      Pattern.compile(
          "(\\S*/)?(command|env|exec|nice|nohup|stdbuf|time|timeout)|-.*|\\d[\\d.]*[smhd]?|\\w+=.*");
  private static final Pattern SHARES_FUNCTIONS =
      Pattern.compile(
          "(?<![\\w./-])((export|declare|typeset)( +-\\w+)* +-\\w*f|set +-\\w*a|allexport|type +\\w)");
  private static final Pattern CONTROLS_JOBS =
      Pattern.compile(
          "\\bp?kill(all)?\\b(?! +-0)|(?<![\\w./-])(wait|jobs|disown|fg|bg)\\b[^;&|\n]*[ \t][\"']?%");
  private static final Pattern LISTS_CHILDREN =
      Pattern.compile(
          "\\bpgrep\\b[^;&|\n]*\\s(-\\w*P|--parent)|--ppid\\b|\\bpstree\\b|/task/\\S*/children");
  private static final Pattern JOBS = StatusFlow.wholeWord("jobs");
  private static final Pattern TRAP = StatusFlow.wholeWord("trap");
  private static final Pattern NAMES_LAST_STAGE = Pattern.compile("(?<!wait \"?)\\$!|\\$\\{!\\}");

  private final String command;
  private final StatusFlow flow;
  private final Reporters reporters;
  private final boolean sharesFunctions;
  private final boolean mayControlJobs;
  private final boolean mayTrapReturn;

  Checks(String command) {
    this.command = command;
    flow = new StatusFlow(new Parser(new Source(command)).all());
    reporters = new Reporters(command);
    sharesFunctions = mayRun(SHARES_FUNCTIONS);
    mayControlJobs = mayRun(CONTROLS_JOBS) || mayRun(LISTS_CHILDREN) || flow.sourcesAFile();
    mayTrapReturn = flow.mayTrapReturn(command);
  }

  /** Quoted text counts too, since a trap, a variable or another shell may run it. */
  private boolean mayRun(Pattern code) {
    return code.matcher(command).results().count() > flow.countInData(code);
  }

  WatchedCommand add() {
    if (flow.calls("alias")) {
      return WatchedCommand.asWritten(command); // An alias can stand for any syntax.
    }
    boolean needsChildTrap = flow.mayRunUnreadText();
    for (Use use : flow.pipelines()) {
      if (use.isAJob()) {
        watchInBackground(use);
      } else if (escapesTheTraps(use) && couldNoticeACheck(use)) {
        needsChildTrap = true;
      } else if (escapesTheTraps(use)) {
        boolean chained = use.statement().chain().size() > 1;
        reporters.checkAfterwards(use.pipeline(), allowedStatus(use), chained);
      }
    }
    boolean waitsForJobs = flow.hasJobs() && command.contains("wait");
    return new WatchedCommand(reporters.text(flow.barePatterns()), waitsForJobs && !needsChildTrap);
  }

  private boolean escapesTheTraps(Use use) {
    boolean mayEndUnseen =
        switch (use.place().ending()) {
          case TRAPPED -> false;
          case TRAPPED_LATE ->
              use.pipeline().stages().stream().noneMatch(s -> s.command().kind() == Kind.SIMPLE);
          case UNTRAPPED -> true;
        };
    return (mayEndUnseen && use.endsItsList())
        || (use.place().traits().has(Trait.UNTRAPPED) && allowedStatus(use) < ANY_STATUS)
        || mayTrapReturn;
  }

  private boolean couldNoticeACheck(Use use) {
    // A check keeps $? but not PIPESTATUS.
    boolean mayReadStages = command.contains("PIPESTATUS") || flow.sourcesAFile();
    return (mayReadStages && use.place().traits().has(Trait.TESTED))
        // Bash hands on its own print of a function, which is unsure after a here-document.
        || (use.place().inFunction() && sharesFunctions && HereDocument.mayBeIn(command));
  }

  /** A stage's parent stands for it in {@code $!} and among the jobs, and passes no signal on. */
  private void watchInBackground(Use use) {
    if (mayControlJobs || (use.place().inFunction() && sharesFunctions)) {
      return;
    }
    List<Stage> stages = use.pipeline().stages();
    for (int i = 0; i < stages.size(); i++) {
      Command stage = stages.get(i).command();
      boolean last = i == stages.size() - 1;
      int allowed = last ? allowedStatus(use) : 0;
      boolean couldNotice =
          stage.kind() == Kind.FUNCTION
              || JOBS.matcher(stage.text()).find()
              // It would get to run its exit trap.
              || (stage.kind() == Kind.COMPOUND && flow.mayReach(TRAP, stage))
              || (last && NAMES_LAST_STAGE.matcher(command).find())
              // Its own background jobs would get the input, where they get none.
              || (i == 0 && flow.mayStartJobs(stage));
      if (allowed < ANY_STATUS && !couldNotice) {
        reporters.giveAParent(stages.get(i), allowed);
      }
    }
  }

  /** The highest status that is no failure of the last stage. */
  private static int allowedStatus(Use use) {
    Traits traits = use.place().traits();
    if (traits.has(Trait.TESTED) || traits.has(Trait.EXCUSED)) {
      return ANY_STATUS;
    }
    return endsWithAQuestion(use.pipeline().lastCommand()) ? 1 : 0;
  }

  /** What a simple command runs, without quotes and past the likes of {@code env}. */
  private static String program(Command command) {
    return command.words().stream()
        .map(word -> word.replaceAll("[\\\\'\"]", ""))
        .dropWhile(BEFORE_PROGRAM.asMatchPredicate())
        .findFirst()
        .orElse("");
  }

  /** Whether status 1 may just mean "no", as it does for grep. */
  private static boolean endsWithAQuestion(Command command) {
    return (command.kind() == Kind.SIMPLE
            ? QUESTION.matcher(program(command)).matches()
            : QUESTION.matcher(command.text()).matches())
        || (command.kind() == Kind.COMPOUND
            && command.parts().stream()
                .filter(part -> part.role() != Role.CONDITION && !part.statements().isEmpty())
                .flatMap(part -> part.statements().getLast().chain().stream())
                .anyMatch(pipeline -> endsWithAQuestion(pipeline.lastCommand())));
  }
}
