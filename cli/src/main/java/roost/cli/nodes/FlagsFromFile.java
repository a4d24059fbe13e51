package roost.cli.nodes;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.Stack;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import roost.cli.options.ConfOption;
import roost.client.ConfigFile;
import roost.wire.RoostException;

/**
 * Makes each flag of a node's command a key of its file, such as {@code worker.rack}. So a setting
 * is declared once, with its type and default. A flag on the command line wins.
 */
final class FlagsFromFile implements IParameterPreprocessor {
  private static final Set<String> NOT_KEYS = Set.of("--conf", "--help");

  @Override
  public boolean preprocess(
      Stack<String> args, CommandSpec command, @Nullable ArgSpec none, Map<String, Object> info) {
    List<String> given = List.copyOf(args.reversed());
    boolean runsNode =
        given.isEmpty()
            || !(command.subcommands().containsKey(given.getFirst())
                || given.contains("--help")
                || given.contains("-h"));
    Optional<Path> path = value(given, "--conf").map(Path::of).or(ConfOption::fromEnvironment);
    if (runsNode && path.isPresent()) {
      try {
        args.addAll(flags(ConfigFile.read(path.get()), command, given).reversed());
      } catch (RoostException e) {
        throw new ParameterException(command.commandLine(), e.getMessage(), e);
      }
    }
    return false;
  }

  private static List<String> flags(ConfigFile file, CommandSpec command, List<String> given)
      throws RoostException {
    Map<String, OptionSpec> options = new TreeMap<>();
    for (OptionSpec option : command.options()) {
      if (!NOT_KEYS.contains(option.longestName())) {
        options.put(command.name() + "." + option.longestName().substring(2), option);
      }
    }
    List<String> known = new ArrayList<>(ConfigFile.KEYS);
    known.addAll(options.keySet());
    String otherNode = command.name().equals("meta") ? "worker." : "meta.";
    file.checkKeys(known, key -> key.startsWith(otherNode));

    List<String> flags = new ArrayList<>();
    for (Map.Entry<String, OptionSpec> entry : options.entrySet()) {
      String key = entry.getKey();
      OptionSpec option = entry.getValue();
      if (value(given, option.longestName()).isEmpty()) {
        for (String text :
            option.isMultiValue() ? file.list(key) : file.get(key).stream().toList()) {
          flags.add(flag(file, key, option, text));
        }
      }
    }
    return flags;
  }

  /** Parses the value on its own, so that an error can name the file and the key. */
  private static String flag(ConfigFile file, String key, OptionSpec option, String text)
      throws RoostException {
    Class<?> type = option.auxiliaryTypes()[0];
    String name = option.longestName();
    try {
      OptionSpec alone =
          OptionSpec.builder(name).type(type).arity("1").converters(option.converters()).build();
      new CommandLine(CommandSpec.create().addOption(alone)).parseArgs(name + "=" + text);
    } catch (ParameterException e) {
      throw file.invalid(String.valueOf(e.getMessage()).replace("option '" + name, "'" + key));
    }
    return name + "=" + (type == Path.class ? file.path().resolveSibling(text) : text);
  }

  private static Optional<String> value(List<String> args, String flag) {
    for (int i = 0; i < args.size(); i++) {
      if (args.get(i).startsWith(flag + "=")) {
        return Optional.of(args.get(i).substring(flag.length() + 1));
      }
      if (args.get(i).equals(flag)) {
        return Optional.of(i + 1 < args.size() ? args.get(i + 1) : "");
      }
    }
    return Optional.empty();
  }
}
