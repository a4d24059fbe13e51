package roost.client;

import java.util.function.Supplier;

/** A file of one snapshot. It gives that file's bytes or an error, whatever has its name by now. */
public final class ListedFile {
  private final String path;
  private final Supplier<RoostInputStream> content;

  ListedFile(String path, Supplier<RoostInputStream> content) {
    this.path = path;
    this.content = content;
  }

  /** Where it was when it was listed. */
  public String path() {
    return path;
  }

  /** May be called more than once. */
  public RoostInputStream open() {
    return content.get();
  }
}
