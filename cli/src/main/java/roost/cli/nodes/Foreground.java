package roost.cli.nodes;

/** What a node's process tells whoever started it. Nodes are crash-safe, so a signal ends them. */
public final class Foreground {
  /** What a node prints once it has started. */
  public static final String READY = " is serving";

  private Foreground() {}

  public static void announce(String name) {
    System.err.println(name + READY);
  }
}
