package roost.wire;

/** The versions that this build knows. */
public final class Versions {
  /** The newest stored format. A build reads all earlier ones too. */
  private static final int FORMAT = 5;

  private Versions() {}

  public static int format() {
    return FORMAT;
  }
}
