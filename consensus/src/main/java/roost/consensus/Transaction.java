package roost.consensus;

/**
 * The changes of one log entry. Its own reads see them; others see all of them or none. Keys may be
 * put and deleted while a cursor is open, which may or may not see the changes ahead of it.
 */
public interface Transaction extends View {
  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  /** Drops every change made so far. */
  void rollBack();
}
