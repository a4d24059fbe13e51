package roost.meta.namespace;

/**
 * What somebody may do with an entry and with all below it.
 *
 * @param owns it lies in a folder of hers, or is her own. She may remove, purge and share it
 * @param isRoot anybody may make an entry in the root, and owns it without a share
 */
public record Clearance(boolean read, boolean write, boolean owns, boolean isRoot) {
  static final Clearance FULL = new Clearance(true, true, true, false);
  static final Clearance NONE = new Clearance(false, false, false, false);

  /** Whether she may know that it is there. She can own a snapshot that she may not read. */
  public boolean maySee() {
    return read || owns;
  }

  /** For a folder: whether she may add entries, and use those that she has added. */
  public boolean mayAdd() {
    return write || isRoot;
  }
}
