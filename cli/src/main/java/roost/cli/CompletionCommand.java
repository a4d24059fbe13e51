package roost.cli;

import picocli.AutoComplete;
import picocli.CommandLine.Command;

/** {@code roost completion}. */
@Command(
    name = "completion",
    description = "Print a script that completes commands and flags in bash and zsh.",
    footer = "%nExample:%n  source <(roost completion)")
final class CompletionCommand implements Runnable {
  @Override
  public void run() {
    System.out.print(AutoComplete.bash("roost", Main.commandLine()));
  }
}
