package roost.stream.bash;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import roost.stream.bash.StatusFlow.Trait;
import roost.stream.bash.StatusFlow.Traits;
import roost.stream.bash.StatusFlow.Use;
import roost.stream.bash.Syntax.Command;
import roost.stream.bash.Syntax.Kind;
import roost.stream.bash.Syntax.Role;
import roost.stream.bash.Syntax.Stage;
import roost.stream.bash.Syntax.Statement;
import roost.stream.bash.WatchedCommand.Traps;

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
  private static final Pattern NEEDS_ENDED_JOBS =
      Pattern.compile("(?<![\\w./-])wait\\b[^;&|\n]*[ \t](-\\w*n|[\"']?%)");
  private static final Pattern RUNS_A_STRING =
      Pattern.compile(
          "\\b(trap|command|builtin)\\b|\\b(mapfile|readarray|compgen)\\b.*-\\w*C|@P\\}");
  private static final Pattern SUBSTITUTES = Pattern.compile("[$<>]\\(");
  private static final Pattern LOOPS_OVER_PIPES =
      Pattern.compile(
          "\\b(for|select)\\s+\\w+\\s+in\\s(?:[^;\n(]|(?<=\\$)\\([^()]*\\))*+(?<=[<>])\\(");
  private static final Pattern LAST_ARGUMENT = Pattern.compile("\\$\\{?#?_(?!\\w)");
  private static final Pattern PLAIN_EVAL =
      Pattern.compile("eval \"(?=.*[$|])(?:[^\"$`\\\\\n]|\\$(?:[\\w@*]|\\{\\w+\\}))*+\"");
  private static final Pattern INSTALLED_PROGRAM = Pattern.compile("[\\w+-]+");
  private static final Pattern RUNS_PROGRAMS = Pattern.compile("xargs|parallel|(ba|da)?sh|eval");
  private static final Pattern JOBS = StatusFlow.wholeWord("jobs");
  private static final Pattern TRAP = StatusFlow.wholeWord("trap");
  private static final Pattern NAMES_LAST_STAGE = Pattern.compile("(?<!wait \"?)\\$!|\\$\\{!\\}");

  private final String command;
  private final StatusFlow flow;
  private final FunctionEndings endings;
  private final Reporters reporters;
  private final boolean sharesFunctions;
  private final boolean mayControlJobs;
  private final boolean mayTrapReturn;

  /** Bash closes the files of {@code for x in <(...)} when a trap's function returns. */
  private final boolean couldNoticeTraps;

  Checks(String command) {
    this.command = command;
    List<Statement> script = new Parser(new Source(command)).all();
    flow = new StatusFlow(script);
    endings = new FunctionEndings(command, script, flow);
    reporters = new Reporters(command);
    sharesFunctions = mayRun(SHARES_FUNCTIONS);
    mayControlJobs = mayRun(CONTROLS_JOBS) || mayRun(LISTS_CHILDREN) || flow.sourcesAFile();
    mayTrapReturn = flow.mayTrapReturn(command);
    couldNoticeTraps = LOOPS_OVER_PIPES.matcher(command).find();
  }

  /** Quoted text counts too, since a trap, a variable or another shell may run it. */
  private boolean mayRun(Pattern code) {
    return code.matcher(command).results().count() > flow.countInData(code);
  }

  WatchedCommand add() {
    if (flow.calls("alias")) {
      return WatchedCommand.asWritten(command); // An alias can stand for any syntax.
    }
    boolean needsChildTrap = flow.mayTrapAPipeline();
    for (Use use : flow.pipelines()) {
      if (use.isAJob()) {
        watchInBackground(use);
      } else if (escapesTheTraps(use) && couldNoticeACheck(use)) {
        needsChildTrap = true;
      } else if (escapesTheTraps(use)) {
        checkAfterwards(use, allowedStatus(use));
      }
    }
    flow.loneCommands().forEach(this::watchAsACall);
    // The CHLD trap does this in a command without substitutions. The check would show in $_, and
    // while it runs bash forgets the jobs that have ended.
    if (SUBSTITUTES.matcher(command).find()
        && !LAST_ARGUMENT.matcher(command).find()
        && !NEEDS_ENDED_JOBS.matcher(command).find()
        && !flow.isFunction("eval")) {
      Stream.concat(flow.pipelines().stream(), flow.loneCommands().stream())
          .filter(use -> !couldNoticeACheck(use))
          .flatMap(use -> use.pipeline().stages().stream())
          .forEach(this::watchAsAnEval);
    }
    return new WatchedCommand(reporters.text(flow.barePatterns()), traps(needsChildTrap));
  }

  private Traps traps(boolean needsChildTrap) {
    if (couldNoticeTraps) {
      return Traps.NONE;
    }
    // Only subshells and evals get the CHLD trap, and a wait there may then crash bash.
    if (flow.mayRunUnreadText()
        || (needsChildTrap && !flow.mayWaitInASubshell())
        || !flow.hasJobs()
        || !command.contains("wait")) {
      return Traps.ALL;
    }
    boolean trapsHaveWork =
        !flow.pipelines().stream().allMatch(Use::isAJob)
            || flow.mayCallAnything(command)
            || RUNS_A_STRING.matcher(command).find();
    // Any trap's run makes bash forget the jobs that have ended, but for their process ids.
    return NEEDS_ENDED_JOBS.matcher(command).find() && !trapsHaveWork
        ? Traps.NONE
        : Traps.ALL_BUT_CHLD;
  }

  private void checkAfterwards(Use use, int allowed) {
    reporters.checkAfterwards(use.pipeline(), allowed, use.statement().chain().size() > 1);
  }

  /** The last stage of a function that other calls test can only be judged by the caller. */
  private void watchAsACall(Use call) {
    Traits traits = call.place().traits();
    endings
        .behind(call)
        .filter(ending -> allowedStatus(ending) == ANY_STATUS && traits.has(Trait.UNTRAPPED))
        .filter(_ -> !call.statement().background() && !couldNoticeACheck(call))
        .map(ending -> allowedStatus(ending.pipeline().lastCommand(), traits))
        .filter(allowed -> allowed < ANY_STATUS)
        .ifPresent(allowed -> checkAfterwards(call, allowed));
  }

  private void watchAsAnEval(Stage stage) {
    List<String> words = stage.command().words();
    String asWritten = String.join(" ", words);
    if (words.size() == 2
        && PLAIN_EVAL.matcher(asWritten).matches()
        && command.startsWith(asWritten, stage.start())) {
      reporters.checkAfterEvaluated(stage.start() + asWritten.length(), words.getLast());
    }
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
        || mayTrapReturn
        || couldNoticeTraps;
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
  private int allowedStatus(Use use) {
    return allowedStatus(use.pipeline().lastCommand(), use.place().traits());
  }

  private int allowedStatus(Command lastStage, Traits traits) {
    if (traits.has(Trait.TESTED)
        || traits.has(Trait.EXCUSED)
        || (traits.has(Trait.COMPARED) && mayHideAQuestion(lastStage))) {
      return ANY_STATUS;
    }
    return endsWithAQuestion(lastStage) ? 1 : 0;
  }

  /** Whether it runs other programs, one of which may be the like of grep. */
  private boolean mayHideAQuestion(Command command) {
    String name = command.name();
    return !INSTALLED_PROGRAM.matcher(name).matches()
        || flow.isFunction(name)
        || RUNS_PROGRAMS.matcher(name).matches()
        || BEFORE_PROGRAM.matcher(name).matches();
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
