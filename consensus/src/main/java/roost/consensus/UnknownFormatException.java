package roost.consensus;

/** A log entry or a state comes from a newer Roost. The node's folder is sound, and stays so. */
public final class UnknownFormatException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  public UnknownFormatException(String what) {
    super(what + ". Nothing was changed. Run a newer Roost on this node");
  }
}
