package roost.folders;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads symbolic links. */
public final class SymbolicLinks {
  private SymbolicLinks() {}

  /**
   * The absolute path that a link names. Java keeps a target's spare slashes, and behind one a
   * further link passes for its folder. A URI keeps names that aren't UTF-8.
   */
  public static Path targetOf(Path link) throws IOException {
    String target = link.resolveSibling(Files.readSymbolicLink(link)).toUri().getRawPath();
    return Path.of(URI.create("file://" + target.replaceAll("/+", "/")));
  }
}
