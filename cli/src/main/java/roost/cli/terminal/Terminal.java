package roost.cli.terminal;

/** Keeps users' text from acting on a terminal. */
public final class Terminal {
  private Terminal() {}

  /** Replaces control characters, other than tabs and newlines, with visible escapes. */
  public static String printable(String text) {
    StringBuilder safe = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (Character.isISOControl(c) && c != '\n' && c != '\t') {
        safe.append("\\x%02x".formatted((int) c));
      } else {
        safe.append(c);
      }
    }
    return safe.toString();
  }
}
