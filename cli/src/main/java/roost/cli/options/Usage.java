package roost.cli.options;

/** Checks of a command's arguments. */
public final class Usage {
  private Usage() {}

  /** The command then exits 2. */
  public static void refuseIf(boolean wrong, String message) {
    if (wrong) {
      throw new IllegalArgumentException(message);
    }
  }
}
