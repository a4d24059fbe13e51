package roost.runner.attempt;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import roost.api.InputFormat;
import roost.wire.proto.InputSplit;

/** The splits that an input format accepts. A file is counted only at its first split. */
public record InputSelection(
    List<InputSplit> accepted, List<String> paths, long filesRead, List<Skipped> skipped) {

  /** A file that is not accepted, by its first split. */
  public record Skipped(InputSplit split, String relativePath) {}

  static InputSelection of(List<InputSplit> splits, List<String> roots, InputFormat<?> format) {
    Set<String> folders = new HashSet<>();
    roots.forEach(root -> folders.add((root + "/").replaceAll("/+", "/")));
    List<InputSplit> accepted = new ArrayList<>();
    Set<String> paths = new LinkedHashSet<>();
    long read = 0;
    List<Skipped> skipped = new ArrayList<>();
    for (InputSplit split : splits) {
      String path = split.getFile().getPath();
      int below = startBelowInput(path, folders);
      int first = split.getStart() == 0 ? 1 : 0;
      if (format.accepts(path.substring(below))) {
        accepted.add(split);
        paths.add(path);
        read += first;
      } else if (first == 1) {
        skipped.add(new Skipped(split, path.substring(below)));
      }
    }
    return new InputSelection(accepted, List.copyOf(paths), read, skipped);
  }

  /** A file that is itself an input goes by its name. */
  private static int startBelowInput(String path, Set<String> folders) {
    int start = 0;
    for (int slash = 0; slash >= 0; slash = path.indexOf('/', start)) {
      start = slash + 1;
      if (folders.contains(path.substring(0, start))) {
        break;
      }
    }
    return start;
  }
}
