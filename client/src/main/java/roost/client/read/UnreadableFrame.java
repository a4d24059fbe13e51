package roost.client.read;

/** The cause of a failed read that no absent worker explains, so that waiting may never help. */
public final class UnreadableFrame extends Exception {
  private static final long serialVersionUID = 1;
}
