package roost.stream.bash;

import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import roost.stream.bash.StatusFlow.Use;
import roost.stream.bash.Syntax.Command;
import roost.stream.bash.Syntax.Kind;
import roost.stream.bash.Syntax.Stage;
import roost.stream.bash.Syntax.Statement;

/** Finds the calls of functions whose status can only be that of one pipeline. */
final class FunctionEndings {
  /** A definition with braces, and no redirection after them. */
  private static final Pattern BARE_GROUP =
      Pattern.compile("(?s)(function\\s+)?[\\w.:-]+\\s*(\\(\\s*\\)\\s*)?\\{.*[\\s;]\\}");

  private final String command;
  private final List<Statement> script;
  private final StatusFlow flow;
  private final boolean mayChangeFunctions;

  FunctionEndings(String command, List<Statement> script, StatusFlow flow) {
    this.command = command;
    this.script = script;
    this.flow = flow;
    mayChangeFunctions = flow.mayRunUnreadText() || command.contains("unset");
  }

  /** The pipeline whose status a lone command is sure to have. */
  Optional<Use> behind(Use use) {
    Command call = use.pipeline().lastCommand();
    if (mayChangeFunctions || !flow.definesOnce(call.name()) || !isOnlyWords(call)) {
      return Optional.empty();
    }
    return script.stream()
        .filter(statement -> !statement.background())
        .map(statement -> statement.chain().getFirst().stages())
        .filter(stages -> stages.size() == 1)
        .map(List::getFirst)
        .filter(stage -> stage.end() <= use.pipeline().start())
        .map(Stage::command)
        .filter(earlier -> earlier.kind() == Kind.FUNCTION && earlier.name().equals(call.name()))
        .findFirst()
        .flatMap(this::lastPipeline);
  }

  /** A redirection that fails gives a status too. */
  private static boolean isOnlyWords(Command call) {
    return call.kind() == Kind.SIMPLE
        && String.join("", call.words()).replace(" ", "").equals(call.text().replace(" ", ""));
  }

  private Optional<Use> lastPipeline(Command function) {
    String body = function.text();
    boolean mayReturn =
        body.contains("return")
            || (command.contains("return") && (flow.calls("trap") || flow.mayCallAnything(body)));
    if (!BARE_GROUP.matcher(body).matches() || mayReturn || function.parts().size() != 1) {
      return Optional.empty();
    }
    List<Statement> list = function.parts().getFirst().statements();
    return flow.pipelines().stream()
        .filter(use -> !list.isEmpty() && use.statement().equals(list.getLast()))
        .filter(use -> use.statement().chain().size() == 1)
        .filter(use -> !use.isAJob() && !use.pipeline().negated())
        .findFirst();
  }
}
