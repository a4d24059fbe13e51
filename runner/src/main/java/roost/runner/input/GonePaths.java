package roost.runner.input;

import java.io.IOException;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import roost.shuffle.task.BundledFiles;
import roost.wire.proto.Bundle;

/** The files and folders that have left a job's input since its base. */
final class GonePaths {
  /** Each ends in a slash, and none lies below another. */
  private final NavigableSet<String> tops = new TreeSet<>();

  GonePaths(List<String> paths) {
    paths.stream()
        .map(path -> path + "/")
        .sorted()
        .filter(path -> !covers(path))
        .forEach(tops::add);
  }

  /** What is left of it. Only a bundle that is gone in part is unpacked. */
  Optional<Bundle> sift(Bundle bundle) throws IOException {
    String top = tops.floor(bundle.getLastPath());
    if (top == null
        || (top.compareTo(bundle.getFirstPath()) < 0 && !covers(bundle.getFirstPath()))) {
      return Optional.of(bundle);
    }
    return bundle.getFirstPath().startsWith(top) && bundle.getLastPath().startsWith(top)
        ? Optional.empty()
        : BundledFiles.retain(bundle, file -> !covers(file.getPath() + "/"));
  }

  private boolean covers(String path) {
    String top = tops.floor(path);
    return top != null && path.startsWith(top);
  }
}
