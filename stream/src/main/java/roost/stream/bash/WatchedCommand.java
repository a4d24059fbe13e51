package roost.stream.bash;

import static java.nio.charset.StandardCharsets.UTF_8;

/**
 * How a command is run.
 *
 * @param text what runs in its place, which for most commands is the same
 */
public record WatchedCommand(String text, Traps traps) {
  /** Which of those in {@code watch.sh} it gets. */
  public enum Traps {
    ALL,
    /** It waits for jobs, and a CHLD trap would see nothing more, or could crash it. */
    ALL_BUT_CHLD,
    /** Any trap could change it, and checks see what the traps would. */
    NONE
  }

  /** Linux allows an argument 128 KiB. */
  private static final int LONGEST_ARGUMENT = 127 << 10;

  /** With {@link Checks} where it can have them. */
  public static WatchedCommand of(String command) {
    try {
      WatchedCommand checked = new Checks(command).add();
      // Bash would pass over a syntax error that a check brought into backquotes.
      new Parser(new Source(checked.text)).all();
      return checked.text.getBytes(UTF_8).length > LONGEST_ARGUMENT ? asWritten(command) : checked;
    } catch (Syntax.Unreadable | StackOverflowError e) {
      return asWritten(command);
    }
  }

  /** Left to the traps. */
  public static WatchedCommand asWritten(String command) {
    return new WatchedCommand(command, Traps.ALL);
  }
}
