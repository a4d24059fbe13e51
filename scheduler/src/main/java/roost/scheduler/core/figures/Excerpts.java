package roost.scheduler.core.figures;

/** Bounds text that comes from tasks. */
public final class Excerpts {
  private Excerpts() {}

  public static String head(String text, int chars) {
    return text.length() <= chars ? text : text.substring(0, chars) + "...";
  }

  public static String tail(String text, int chars) {
    return text.length() <= chars ? text : "..." + text.substring(text.length() - chars);
  }
}
