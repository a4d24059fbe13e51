package roost.stream.bash;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import roost.stream.bash.Syntax.Command;

/**
 * A command in which the pipelines report their stages' statuses.
 *
 * @param needsTraps whether it may run others too, which only {@code traps.sh} can watch
 */
public record WatchedCommand(String text, boolean needsTraps) {
  /** Linux allows an argument 128 KiB. */
  private static final int LONGEST_ARGUMENT = 127 << 10;

  private static final Set<String> RUN_OTHER_TEXT = Set.of("eval", "source", ".", "trap");
  private static final Set<String> RUN_THEIR_ARGUMENTS = Set.of("builtin", "command");
  private static final Pattern PLAIN_NAME = Pattern.compile("[^$`'\"\\\\]*");

  public static WatchedCommand of(String command) {
    StatusFlow flow;
    try {
      flow = new StatusFlow(new Parser(new Source(command)).all());
    } catch (Syntax.Unreadable e) {
      return new WatchedCommand(command, true);
    }
    List<Command> commands = flow.simpleCommands();
    String text = new Reporters(command).addTo(flow);
    // An alias can stand for any syntax.
    if (commands.stream().anyMatch(simple -> simple.name().equals("alias"))
        || text.getBytes(UTF_8).length > LONGEST_ARGUMENT) {
      return new WatchedCommand(command, true);
    }
    // Under lastpipe, a last stage can jump over what follows its pipeline.
    return new WatchedCommand(
        text,
        !flow.isComplete()
            || command.contains("lastpipe")
            || commands.stream().anyMatch(WatchedCommand::runsOtherText));
  }

  private static boolean runsOtherText(Command command) {
    String name = command.name();
    return RUN_OTHER_TEXT.contains(name)
        || !PLAIN_NAME.matcher(name).matches()
        || (RUN_THEIR_ARGUMENTS.contains(name)
            && command.words().stream().anyMatch(RUN_OTHER_TEXT::contains));
  }
}
