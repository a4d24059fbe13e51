package roost.runner.input;

import roost.wire.CodeDigest;

/** The build of Roost that this process runs. */
public final class Build {
  private static final String ID = CodeDigest.of(".*");

  private Build() {}

  /** A hash of Roost's own code, which a rebuild alone doesn't change. */
  public static String id() {
    return ID;
  }
}
