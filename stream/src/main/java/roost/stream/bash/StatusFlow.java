package roost.stream.bash;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import roost.stream.bash.Syntax.Command;
import roost.stream.bash.Syntax.Kind;
import roost.stream.bash.Syntax.Part;
import roost.stream.bash.Syntax.Pipeline;
import roost.stream.bash.Syntax.Stage;
import roost.stream.bash.Syntax.Statement;

/** Finds a command's pipelines, and for each whether the command may look at its status. */
final class StatusFlow {
  private static final Pattern READS_STATUS =
      Pattern.compile("\\$\\{?\\?|PIPESTATUS|^(return|exit)$");

  /** A pipeline where it stands. Ask {@code tested} only once the whole text has been visited. */
  record Use(Pipeline pipeline, boolean background, BooleanSupplier tested) {}

  private record Call(Command command, BooleanSupplier tested) {}

  private final List<Use> pipelines = new ArrayList<>();
  private final List<Call> calls = new ArrayList<>();
  private final List<Command> functions = new ArrayList<>();
  private final List<Integer> barePatterns = new ArrayList<>();
  private final Set<String> followed = new HashSet<>();
  private boolean complete = true;

  StatusFlow(List<Statement> script) {
    visit(script, () -> false);
  }

  /** Those of several stages, each before those inside it. */
  List<Use> pipelines() {
    return pipelines;
  }

  List<Integer> barePatterns() {
    return barePatterns;
  }

  /** False if some of the text was passed over. */
  boolean isComplete() {
    return complete;
  }

  List<Command> simpleCommands() {
    return calls.stream().map(Call::command).toList();
  }

  private void visit(List<Statement> list, BooleanSupplier resultTested) {
    for (int i = 0; i < list.size(); i++) {
      Statement statement = list.get(i);
      BooleanSupplier tested = resultTested;
      if (statement.background()) {
        tested = this::testsAWait;
      } else if (i + 1 < list.size()) {
        Command next = list.get(i + 1).chain().getFirst().stages().getFirst().command();
        tested = () -> readsStatus(next);
      }
      List<Pipeline> chain = statement.chain();
      for (Pipeline pipeline : chain.subList(0, chain.size() - 1)) {
        visit(pipeline, false, () -> true);
      }
      visit(chain.getLast(), statement.background() && chain.size() == 1, tested);
    }
  }

  private void visit(Pipeline pipeline, boolean background, BooleanSupplier resultTested) {
    BooleanSupplier tested = pipeline.negated() ? () -> true : resultTested;
    List<Stage> stages = pipeline.stages();
    if (stages.size() > 1) {
      pipelines.add(new Use(pipeline, background, () -> decide(tested)));
    }
    stages.forEach(stage -> visit(stage.command(), tested));
  }

  private void visit(Command command, BooleanSupplier ownTested) {
    boolean defines = command.kind() == Kind.FUNCTION;
    if (defines) {
      functions.add(command);
    } else if (command.kind() == Kind.SIMPLE) {
      calls.add(new Call(command, ownTested));
    }
    BooleanSupplier tested = defines ? () -> mayBeTested(command.name()) : ownTested;
    for (Part part : command.parts()) {
      if (part.barePattern() >= 0) {
        barePatterns.add(part.barePattern());
      }
      switch (part.role()) {
        case CONDITION -> visit(part.statements(), () -> true);
        case LOOP_BODY -> visit(part.statements(), () -> readsStatus(command));
        case RESULT -> visit(part.statements(), tested);
        case UNTOUCHABLE -> complete = false;
      }
    }
  }

  private boolean decide(BooleanSupplier tested) {
    followed.clear();
    return tested.getAsBoolean();
  }

  private boolean testsAWait() {
    return anyTested(
        "wait",
        calls.stream()
            .filter(call -> call.command().name().equals("wait"))
            .filter(call -> call.command().words().size() > 1)
            .toList());
  }

  /** A function that is never called by name, or is handed to another, may be tested anywhere. */
  private boolean mayBeTested(String function) {
    List<Call> direct =
        calls.stream().filter(call -> call.command().name().equals(function)).toList();
    return direct.isEmpty()
        || calls.stream().anyMatch(call -> call.command().words().lastIndexOf(function) > 0)
        || anyTested(function, direct);
  }

  private boolean anyTested(String name, List<Call> its) {
    return followed.add(name) && its.stream().anyMatch(call -> call.tested().getAsBoolean());
  }

  private boolean readsStatus(Command command) {
    return startsByReadingStatus(command)
        || functions.stream()
            .anyMatch(f -> f.name().equals(command.name()) && startsByReadingStatus(f));
  }

  private static boolean startsByReadingStatus(Command command) {
    if (command.kind() != Kind.SIMPLE && !command.parts().isEmpty()) {
      List<Statement> first = command.parts().getFirst().statements();
      if (!first.isEmpty()) {
        Command inner = first.getFirst().chain().getFirst().stages().getFirst().command();
        String head =
            command.text().substring(0, Math.max(0, command.text().indexOf(inner.text())));
        return READS_STATUS.matcher(head).find() || startsByReadingStatus(inner);
      }
    }
    return READS_STATUS.matcher(command.text()).find();
  }
}
