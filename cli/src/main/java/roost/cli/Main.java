package roost.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;
import roost.cli.terminal.ExitCodes;
import roost.cli.terminal.Terminal;
import roost.cli.terminal.WatchedOutput;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/** The {@code roost} command: picks the subcommand, and turns errors into exit codes. */
@Command(
    name = "roost",
    description = "A distributed file system, and MapReduce that runs where the data sits.",
    footer = {
      "%nExample:%n  roost demo",
      "%nExit codes: 0 done, 1 failed, 2 wrong usage, 3 not found, 4 already exists,",
      "5 refused or unavailable (nothing changed), 6 outcome unknown."
    })
public final class Main {
  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean help;

  public static void main(String[] args) {
    System.setProperty("java.util.logging.SimpleFormatter.format", "roost: %5$s%6$s%n");
    HeadStart.begin();
    WatchedOutput out = WatchedOutput.install();
    int exitCode = 0;
    try {
      ProcessText.requireUtf8(args);
      exitCode = run(args);
      out.requireWritten();
    } catch (IOException | IllegalArgumentException e) {
      int late = failed(e);
      exitCode = exitCode == 0 ? late : exitCode;
    }
    System.exit(exitCode);
  }

  /** Runs one command in this JVM, and returns its exit code. */
  public static int run(String... args) {
    return commandLine(args)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler((e, _) -> wrongUsage(e))
        .setExecutionExceptionHandler((e, _, _) -> failed(e))
        .execute(args);
  }

  /** With the subcommand that the arguments name, or else with all. */
  static CommandLine commandLine(String... args) {
    CommandLine line = new CommandLine(new Main());
    Subcommands.neededFor(args).forEach(line::addSubcommand);
    return line;
  }

  private static int wrongUsage(ParameterException e) {
    CommandLine command = e.getCommandLine();
    report(ErrorCode.INVALID, String.valueOf(e.getMessage()));
    UnmatchedArgumentException.printSuggestions(e, command.getErr());
    command.getErr().printf("See '%s --help'.%n", command.getCommandSpec().qualifiedName());
    return ExitCodes.of(ErrorCode.INVALID);
  }

  private static int failed(Throwable error) {
    String message = String.valueOf(error.getMessage());
    return switch (error) {
      case RoostException e -> report(e.code(), message);
      case NoSuchFileException _ -> report(ErrorCode.NOT_FOUND, message + ": no such local file");
      case FileAlreadyExistsException _ -> report(ErrorCode.ALREADY_EXISTS, message + " exists");
      case AccessDeniedException _ -> report(ErrorCode.INTERNAL, message + ": permission denied");
      case IOException _ -> report(ErrorCode.INTERNAL, message);
      case UncheckedIOException e when e.getCause() != null -> failed(e.getCause());
      case IllegalArgumentException _ -> report(ErrorCode.INVALID, message);
      default -> {
        error.printStackTrace(System.err);
        yield 1;
      }
    };
  }

  private static int report(ErrorCode code, String message) {
    System.err.println("roost: " + Terminal.printable(message));
    return ExitCodes.of(code);
  }
}
