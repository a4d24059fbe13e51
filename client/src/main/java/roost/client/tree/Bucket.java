package roost.client.tree;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;

/** The objects below one prefix of an object store. Keys are relative to it. Thread-safe. */
public interface Bucket extends Closeable {
  String CHANGED = "it changed during the import, and was left for the next one";

  /**
   * An object, as it was listed.
   *
   * @param version differs whenever its bytes do
   */
  record Item(String key, long size, Instant modified, String version) {}

  /** A failure of the store, the way to it or the keys. It says nothing of one object. */
  final class Outage extends IOException {
    private static final long serialVersionUID = 1;

    public Outage(String message) {
      super(message);
    }
  }

  /** An object's bytes have failed its checksum. Another reading may pass. */
  final class Damaged extends IOException {
    private static final long serialVersionUID = 1;

    public Damaged(String message) {
      super(message);
    }
  }

  /** Takes objects. */
  interface Visitor {
    void accept(Item item) throws IOException;
  }

  /** Makes buckets. */
  interface Provider {
    /** The calling user's own keys and settings, for {@link #open} on another machine. */
    byte[] keysOfUser(String endpoint) throws IOException;

    /** It uses no other keys than these. */
    Bucket open(String url, byte[] keys) throws IOException;
  }

  /** For messages. It ends with a slash. */
  String url();

  /** What tells this store from others that have the same URLs. */
  String store();

  /** Fails unless it has shown all objects. */
  void list(Visitor visitor) throws IOException;

  /** Whether any key is this one, or lies below it as a folder. */
  boolean hasAtOrBelow(String key) throws IOException;

  boolean has(String key) throws IOException;

  /** Whether this version is still the one at its key. */
  boolean stillHas(Item item) throws IOException;

  /** The stream gives all of this version's bytes, and fails at their end if they are damaged. */
  InputStream read(Item item) throws IOException;
}
