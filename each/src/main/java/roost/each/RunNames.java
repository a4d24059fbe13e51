package roost.each;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import roost.client.FileNames;
import roost.wire.proto.Each;

/**
 * What the placeholders stand for in one run.
 *
 * @param relativePath the matched file's, below the input
 */
record RunNames(String relativePath) {
  /** The folder whose content is saved. */
  static final String OUT = "out";

  /** In double braces, it stands for itself in single ones. */
  private static final Pattern PLACEHOLDER =
      Pattern.compile("\\{(\\{(?:stem|path)?})}|\\{(stem|path)?}");

  /** Programs take a word that starts with one of these for an option, or for a file of them. */
  private static final String SIGNS = "-+@";

  static boolean hasPlaceholder(String template) {
    return PLACEHOLDER.matcher(template).results().anyMatch(found -> found.group(1) == null);
  }

  String name() {
    return relativePath.substring(folders().length());
  }

  /** Empty, or with a slash at the end. */
  String folders() {
    return relativePath.substring(0, relativePath.lastIndexOf('/') + 1);
  }

  String expand(String template) {
    return PLACEHOLDER
        .matcher(template)
        .replaceAll(
            found ->
                Matcher.quoteReplacement(
                    switch (found.group()) {
                      case "{}" -> name();
                      case "{stem}" -> FileNames.stem(name());
                      case "{path}" -> folders() + FileNames.stem(name());
                      default -> found.group(1);
                    }));
  }

  /** Each once, and without the file itself. */
  List<String> siblings(Each job) {
    return job.getSiblingsList().stream()
        .map(this::expand)
        .filter(sibling -> !sibling.equals(name()))
        .distinct()
        .toList();
  }

  List<String> command(Each job) {
    return job.getCommandList().stream().map(this::argument).toList();
  }

  private String argument(String template) {
    String word = expand(template);
    return template.startsWith("{") && SIGNS.indexOf(word.charAt(0)) >= 0 ? "./" + word : word;
  }
}
