package roost.stream.bash;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import roost.stream.bash.Syntax.Command;
import roost.stream.bash.Syntax.Kind;
import roost.stream.bash.Syntax.Part;
import roost.stream.bash.Syntax.Pipeline;
import roost.stream.bash.Syntax.Role;
import roost.stream.bash.Syntax.Stage;
import roost.stream.bash.Syntax.Statement;

/**
 * Finds a command's pipelines, and for each where its status goes. In doubt a status counts as
 * tested, since that leaves the pipeline to the traps.
 */
final class StatusFlow {
  private static final Pattern PLAIN_NAME = Pattern.compile("[^$`'\"\\\\]*");
  private static final Pattern COMPARISON = Pattern.compile("(?s)(\\[|test\\s|\\(\\().*");
  private static final Pattern FAILING_EXIT = Pattern.compile("exit( +([1-9]\\d?|\\$\\?))?");
  private static final Set<String> RUN_OTHER_TEXT = Set.of("eval", "source", ".");
  private static final Set<String> CALL_NO_ARGUMENT = Set.of("echo", "printf", "export");
  private static final Set<String> RUN_ARGUMENTS = Set.of("eval", "trap", "command", "builtin");
  private static final Pattern LOOP_OVER_WORDS = Pattern.compile("(for|select)\\b(?!\\s*\\()");
  private static final Pattern GROUP = Pattern.compile("\\{|\\((?!\\()");
  private static final Pattern RETURN = Pattern.compile("(?i)['\"]?return['\"]?");
  private static final Pattern UNREAD_TEXT = Pattern.compile("(?s)eval|source|alias|\\s\\.\\s");
  private static final Pattern TRAP_WITH_PIPE = Pattern.compile("(?s)trap\\s.*(?<!\\|)\\|(?!\\|)");
  private static final Pattern FILTER = Pattern.compile("[zef]?grep|rg|cut|sort");

  /** What may hold of a place in the text, on some run. */
  enum Trait {
    /** The command looks at the status. */
    TESTED,
    /** The status is that of a substitution in a comparison which is tested. */
    COMPARED,
    /** Bash calls no ERR trap, as anywhere in a function whose own status is tested. */
    UNTRAPPED,
    /** It is somewhere in what stands before {@code || true}. */
    EXCUSED
  }

  /** The shell that runs a list, by what happens at its end. */
  enum Ending {
    /** The command's own, or that of a function's caller. */
    TRAPPED,
    /** A subshell, which has an exit trap once a simple command has run in it. */
    TRAPPED_LATE,
    /** No exit trap runs in a piped or background loop, or a background pipeline's group. */
    UNTRAPPED
  }

  /** A function's traits are those of its calls, so ask only once all the text is visited. */
  interface Traits {
    /** {@code followed} holds the functions whose calls are being asked already. */
    boolean has(Trait trait, Set<String> followed);

    default boolean has(Trait trait) {
      return has(trait, new HashSet<>());
    }

    default Traits with(Trait added) {
      return (trait, followed) -> trait == added || has(trait, followed);
    }

    default Traits testedAs(Traits other) {
      return (trait, followed) ->
          (trait == Trait.TESTED || trait == Trait.COMPARED ? other : this).has(trait, followed);
    }

    /** Those of a substitution in a comparison that has these. */
    default Traits compared() {
      return testedAs(
          (trait, followed) ->
              trait == Trait.COMPARED
                  && (has(Trait.TESTED, new HashSet<>()) || has(Trait.COMPARED, followed)));
    }
  }

  private static final Traits NONE = (_, _) -> false;

  record Place(Traits traits, Ending ending, boolean inFunction) {
    Place with(Traits changed) {
      return new Place(changed, ending, inFunction);
    }

    Place in(Ending shell) {
      return new Place(traits, shell, inFunction);
    }
  }

  /** A pipeline where it stands. */
  record Use(Pipeline pipeline, Statement statement, boolean endsItsList, Place place) {
    boolean isAJob() {
      return statement.background() && statement.chain().size() == 1;
    }
  }

  private record Call(Command command, Traits traits) {}

  private final List<Statement> script;
  private final List<Use> pipelines = new ArrayList<>();
  private final List<Use> loneCommands = new ArrayList<>();
  private final List<Call> calls = new ArrayList<>();
  private final List<Command> functions = new ArrayList<>();
  private final List<Integer> barePatterns = new ArrayList<>();

  StatusFlow(List<Statement> script) {
    this.script = script;
    visit(script, new Place(NONE, Ending.TRAPPED, false));
  }

  /** Those of several stages, each before those inside it. */
  List<Use> pipelines() {
    return pipelines;
  }

  /** Those of one stage. */
  List<Use> loneCommands() {
    return loneCommands;
  }

  boolean definesOnce(String name) {
    return functions.stream().filter(function -> function.name().equals(name)).count() == 1;
  }

  List<Integer> barePatterns() {
    return barePatterns;
  }

  boolean calls(String name) {
    return calls.stream().anyMatch(call -> call.command().name().equals(name));
  }

  /** How often it is found in what is only data: the plain arguments of grep and the like. */
  long countInData(Pattern pattern) {
    return calls.stream()
        .map(Call::command)
        .filter(command -> FILTER.matcher(command.name()).matches() && !isFunction(command.name()))
        .filter(command -> command.parts().isEmpty())
        .flatMap(command -> pattern.matcher(command.text()).results())
        .count();
  }

  /** Finds a name, but not as a part of a longer word, an option or a path. */
  static Pattern wholeWord(String name) {
    return Pattern.compile("(?<![\\w./-])" + Pattern.quote(name) + "(?![\\w./-])");
  }

  boolean isFunction(String name) {
    return functions.stream().anyMatch(function -> function.name().equals(name));
  }

  boolean sourcesAFile() {
    return calls("source") || calls(".");
  }

  /** Bash takes the signal's name in any case. In capitals, it may also come from a variable. */
  boolean mayTrapReturn(String text) {
    return calls.stream()
        .map(Call::command)
        .filter(command -> command.name().equals("trap"))
        .anyMatch(
            trap ->
                text.contains("RETURN")
                    || trap.words().stream().skip(2).anyMatch(RETURN.asMatchPredicate()));
  }

  /** Whether pipelines may run that the parser has not seen. */
  boolean mayRunUnreadText() {
    return calls.stream()
        .map(Call::command)
        .anyMatch(
            command ->
                RUN_OTHER_TEXT.contains(command.name())
                    || UNREAD_TEXT.matcher(command.text()).find());
  }

  boolean mayTrapAPipeline() {
    return calls.stream()
        .anyMatch(call -> TRAP_WITH_PIPE.matcher(call.command().text()).lookingAt());
  }

  boolean mayWaitInASubshell() {
    return loneCommands.stream()
        .filter(use -> use.place().ending() != Ending.TRAPPED || use.place().inFunction())
        .map(use -> use.pipeline().lastCommand())
        .anyMatch(command -> command.words().contains("wait"));
  }

  boolean hasJobs() {
    return anyStartsJobs(script);
  }

  /** Whether it is found in the command, or in a function that this may call. */
  boolean mayReach(Pattern code, Command command) {
    return mayReach(code, command.text(), new HashSet<>());
  }

  private boolean mayReach(Pattern code, String text, Set<String> followed) {
    boolean mayCallAny = mayCallAnything(text);
    return code.matcher(text).find()
        || functions.stream()
            .filter(function -> mayCallAny || wholeWord(function.name()).matcher(text).find())
            .map(Command::text)
            .anyMatch(body -> followed.add(body) && mayReach(code, body, followed));
  }

  /** Whether this part of the text has a command whose name is only known when it runs. */
  boolean mayCallAnything(String text) {
    return calls.stream()
        .map(Call::command)
        .filter(call -> call.name().equals("eval") || !PLAIN_NAME.matcher(call.name()).matches())
        .anyMatch(call -> text.contains(call.text()));
  }

  /** Whether it, or a function that it names, may start something in the background. */
  boolean mayStartJobs(Command command) {
    return startsJobs(command)
        || (functions.stream().anyMatch(StatusFlow::startsJobs)
            && functions.stream()
                .anyMatch(function -> wholeWord(function.name()).matcher(command.text()).find()));
  }

  private static boolean startsJobs(Command command) {
    return command.parts().stream().anyMatch(part -> anyStartsJobs(part.statements()));
  }

  private static boolean anyStartsJobs(List<Statement> list) {
    return list.stream()
        .anyMatch(
            statement ->
                statement.background()
                    || statement.chain().stream()
                        .flatMap(pipeline -> pipeline.stages().stream())
                        .anyMatch(stage -> startsJobs(stage.command())));
  }

  private void visit(List<Statement> list, Place outer) {
    for (int i = 0; i < list.size(); i++) {
      Statement statement = list.get(i);
      boolean last = i == list.size() - 1;
      Place place = outer;
      if (statement.background()) {
        place = place.with(place.traits().testedAs(this::anyWait)).in(Ending.UNTRAPPED);
      } else if (!last) {
        Statement next = list.get(i + 1);
        place = place.with(place.traits().testedAs((_, _) -> readsStatus(next, new HashSet<>())));
      }
      boolean ends =
          statement.background()
              || list.subList(i + 1, list.size()).stream().allMatch(StatusFlow::mayFireNoTrap);
      List<Pipeline> chain = statement.chain();
      for (int j = 0; j < chain.size(); j++) {
        Pipeline pipeline = chain.get(j);
        Traits traits = j < chain.size() - 1 ? beforeLast(statement, place) : place.traits();
        if (pipeline.negated()) {
          traits = traits.with(Trait.TESTED).with(Trait.UNTRAPPED);
        }
        visit(new Use(pipeline, statement, ends, place.with(traits)));
      }
    }
  }

  private static boolean mayFireNoTrap(Statement statement) {
    return statement.chain().getFirst().stages().stream()
        .allMatch(stage -> mayFireNoTrap(stage.command()));
  }

  /** No trap comes before a function's definition, or a loop over no words. */
  private static boolean mayFireNoTrap(Command command) {
    return command.kind() == Kind.FUNCTION
        || (command.kind() == Kind.COMPOUND
            && (LOOP_OVER_WORDS.matcher(command.text()).lookingAt()
                || (GROUP.matcher(command.text()).lookingAt()
                    && command.parts().getFirst().statements().stream()
                        .allMatch(StatusFlow::mayFireNoTrap))));
  }

  private Traits beforeLast(Statement statement, Place place) {
    Traits traits = place.traits().with(Trait.UNTRAPPED);
    List<Pipeline> chain = statement.chain();
    String fallback = statement.endsWithOr() ? chain.getLast().lastCommand().text() : "";
    if (fallback.equals("true") || fallback.equals(":")) {
      traits = traits.with(Trait.EXCUSED);
    }
    // `main || exit 1` allows no failure, so it doesn't excuse the pipelines that main ends with.
    boolean fatal =
        chain.size() == 2
            && chain.getFirst().stages().size() == 1
            && FAILING_EXIT.matcher(fallback).matches()
            && !statement.background()
            && script.contains(statement);
    return fatal ? traits.testedAs(NONE) : traits.with(Trait.TESTED);
  }

  private void visit(Use use) {
    List<Stage> stages = use.pipeline().stages();
    (stages.size() > 1 ? pipelines : loneCommands).add(use);
    boolean forks = stages.size() > 1 || use.isAJob();
    boolean groupsAreTrapped = stages.size() == 1 || !use.statement().background();
    for (Stage stage : stages) {
      Ending own =
          groupsAreTrapped && stage.command().text().startsWith("{")
              ? Ending.TRAPPED_LATE
              : Ending.UNTRAPPED;
      visit(stage.command(), forks ? use.place().in(own) : use.place());
    }
  }

  private void visit(Command command, Place outer) {
    Place place = outer;
    if (command.kind() == Kind.FUNCTION) {
      functions.add(command);
      Traits ofCalls = (trait, followed) -> anyCall(command.name(), trait, followed);
      place = new Place(ofCalls, Ending.TRAPPED, true);
    } else if (command.kind() == Kind.SIMPLE) {
      calls.add(new Call(command, place.traits()));
    }
    Traits traits = place.traits();
    // A substitution's status is thrown away, but for an assignment.
    boolean usesSubstitution = command.kind() == Kind.SIMPLE && command.words().isEmpty();
    Place thrownAway = place.with(traits.testedAs(NONE)).in(Ending.TRAPPED_LATE);
    Place substituted =
        COMPARISON.matcher(command.text()).matches()
            ? thrownAway.with(traits.compared())
            : thrownAway;
    Traits nextRound =
        (trait, followed) -> traits.has(trait, followed) || readsStatus(command, new HashSet<>());
    for (Part part : command.parts()) {
      if (part.barePattern() >= 0) {
        barePatterns.add(part.barePattern());
      }
      List<Statement> list = part.statements();
      switch (part.role()) {
        case CONDITION -> visit(list, place.with(traits.with(Trait.TESTED).with(Trait.UNTRAPPED)));
        case LOOP_BODY -> visit(list, place.with(traits.testedAs(nextRound)));
        case RESULT -> visit(list, place);
        case SUBSHELL -> visit(list, place.in(Ending.TRAPPED_LATE));
        case SUBSTITUTION ->
            visit(list, usesSubstitution ? place.in(Ending.TRAPPED_LATE) : substituted);
        case PROCESS -> visit(list, thrownAway);
        case UNTOUCHABLE -> calls.add(new Call(unknownCommand(), traits));
        case STATUS -> {}
      }
    }
  }

  private static Command unknownCommand() {
    return new Command(Kind.SIMPLE, "eval", List.of("eval"), List.of());
  }

  /** Only a {@code wait} with arguments gives a job's status. One in other text may be tested. */
  private boolean anyWait(Trait trait, Set<String> followed) {
    return followed.add("wait")
        && calls.stream()
            .filter(call -> call.command().words().size() > 1)
            .filter(call -> call.command().text().contains("wait"))
            .filter(call -> mayWait(call.command().name()))
            .anyMatch(
                call ->
                    !call.command().name().equals("wait") || call.traits().has(trait, followed));
  }

  /** A program can't wait for the shell's jobs. */
  private boolean mayWait(String name) {
    return name.equals("wait")
        || RUN_ARGUMENTS.contains(name)
        || isFunction(name)
        || !PLAIN_NAME.matcher(name).matches()
        || (sourcesAFile() && !CALL_NO_ARGUMENT.contains(name));
  }

  /** A function that is handed to another, or that unknown text may call, may be tested there. */
  private boolean anyCall(String function, Trait trait, Set<String> followed) {
    if (!followed.add(function)) {
      return false;
    }
    Pattern name = wholeWord(function);
    for (Call call : calls) {
      Command command = call.command();
      boolean indirect =
          RUN_OTHER_TEXT.contains(command.name())
              || (!CALL_NO_ARGUMENT.contains(command.name())
                  && command.words().stream().skip(1).anyMatch(word -> name.matcher(word).find()));
      if (indirect && trait != Trait.EXCUSED) {
        return true;
      }
      if ((indirect || mayCall(command, function)) && call.traits().has(trait, followed)) {
        return true;
      }
    }
    return false;
  }

  private static boolean mayCall(Command command, String function) {
    return command.name().equals(function) || !PLAIN_NAME.matcher(command.name()).matches();
  }

  /** Whether it may look at the status of what ran before it. */
  private boolean readsStatus(Statement statement, Set<String> followed) {
    return statement.chain().getFirst().stages().stream()
        .anyMatch(stage -> readsStatus(stage.command(), followed));
  }

  private boolean readsStatus(Command command, Set<String> followed) {
    Stream<Command> called =
        functions.stream().filter(f -> mayCall(command, f.name()) && followed.add(f.name()));
    return command.text().contains("PIPESTATUS")
        || sourcesAFile() // Any name may be a function of that file.
        || command.words().equals(List.of("return"))
        || command.words().equals(List.of("exit"))
        || RUN_OTHER_TEXT.contains(command.name())
        || command.parts().stream().anyMatch(part -> readsStatus(part, followed))
        || called.anyMatch(function -> readsStatus(function, followed));
  }

  private boolean readsStatus(Part part, Set<String> followed) {
    return part.role() == Role.STATUS
        || (!part.statements().isEmpty() && readsStatus(part.statements().getFirst(), followed));
  }
}
