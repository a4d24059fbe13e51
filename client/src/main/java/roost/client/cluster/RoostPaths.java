package roost.client.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Set;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/** Paths in Roost's namespace. */
public final class RoostPaths {
  private RoostPaths() {}

  /** Checks a user's path, and drops its doubled and trailing slashes. */
  public static String normalize(String path) throws RoostException {
    if (!path.startsWith("/")) {
      throw new RoostException(
          ErrorCode.INVALID, "'" + path + "' is not a path in Roost: start it with a slash");
    }
    // Protobuf would turn half a surrogate pair into a question mark, which is another name.
    if (path.indexOf(0) >= 0 || !new String(path.getBytes(UTF_8), UTF_8).equals(path)) {
      throw new RoostException(
          ErrorCode.INVALID, "'" + path + "' is not a path in Roost: use UTF-8 without NUL");
    }
    String clean = path;
    while (clean.contains("//")) {
      clean = clean.replace("//", "/");
    }
    return clean.length() > 1 && clean.endsWith("/")
        ? clean.substring(0, clean.length() - 1)
        : clean;
  }

  public static String child(String folder, String name) {
    return folder.equals("/") ? "/" + name : folder + "/" + name;
  }

  public static String parent(String path) {
    return path.substring(0, Math.max(1, path.lastIndexOf('/')));
  }

  /** What follows the folder and its slash in a path below it. */
  public static String below(String folder, String path) {
    return path.substring(folder.equals("/") ? 1 : folder.length() + 1);
  }

  /** Whether the path, or a folder above it other than the root, is among these. */
  public static boolean isAtOrBelowAny(Set<String> paths, String path) {
    for (int end = path.length(); end > 0; end = path.lastIndexOf('/', end - 1)) {
      if (paths.contains(path.substring(0, end))) {
        return true;
      }
    }
    return false;
  }
}
