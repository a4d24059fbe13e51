package roost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class HelpTest {
  @Test
  void everyCommandsHelpHasAnExample() {
    assertExamples(Subcommands.neededFor(new String[0]).stream().map(CommandLine::new).toList());
  }

  private static void assertExamples(Collection<CommandLine> commands) {
    for (CommandLine command : commands) {
      assertThat(command.getUsageMessage()).as(command.getCommandName()).contains("Example");
      assertExamples(command.getSubcommands().values());
    }
  }

  @Test
  void wrongUsageExitsWithTwo() {
    assertThat(Main.run()).isEqualTo(2);
    assertThat(Main.run("no-such-command")).isEqualTo(2);
    assertThat(Main.run("cluster", "start", "--dir=unused", "--block-size=8x")).isEqualTo(2);
  }
}
