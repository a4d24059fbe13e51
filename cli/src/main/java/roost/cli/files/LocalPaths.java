package roost.cli.files;

import java.nio.file.Path;

/** Local paths from the command line. */
final class LocalPaths {
  private LocalPaths() {}

  /** Java would take an empty argument, as from an unset variable, for the working folder. */
  static Path of(String argument) {
    if (argument.isEmpty()) {
      throw new IllegalArgumentException("LOCAL is empty. Write . for the working folder.");
    }
    return Path.of(argument);
  }
}
