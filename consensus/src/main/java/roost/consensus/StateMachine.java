package roost.consensus;

/** What the log drives. All calls but {@link #checkReadable} come from one thread at a time. */
public interface StateMachine {
  /**
   * Applies a committed command, and returns the reply for its proposer. It must be deterministic.
   * An exception stops the node. Keys that start with byte 0 are not its to use.
   *
   * @param term the term of the leader that logged the command
   */
  byte[] apply(long term, long index, byte[] command, Transaction transaction);

  /** The last command's changes can now be seen in new snapshots. */
  void applied();

  /** The whole state is new, at a start or after a snapshot came from the leader. */
  void reload(View state);

  /**
   * Throws {@link UnknownFormatException} if it could not take up this state. It changes nothing,
   * and may be called while a command is applied.
   */
  default void checkReadable(View state) {}
}
