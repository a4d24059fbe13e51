package roost.s3;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import roost.wire.Asker;

/**
 * Reads a few files at a time for their MD5s, by ETag: each once however many ask, and none for a
 * client that has gone. Thread-safe.
 */
final class Md5Readings {
  static final int AT_ONCE = 8;

  private static final int MOST_REMEMBERED = 100_000;

  interface Reading {
    ByteString md5() throws IOException;
  }

  private final Semaphore turns = new Semaphore(AT_ONCE, true);
  private final Map<String, CompletableFuture<Void>> begun = new ConcurrentHashMap<>();

  /** The endpoint's credential may not let it store them. Oldest first. */
  private final SequencedMap<String, ByteString> remembered = new LinkedHashMap<>();

  /** Empty if it would take a reading. */
  synchronized ByteString known(String etag) {
    return remembered.getOrDefault(etag, ByteString.EMPTY);
  }

  /** A reading has one client's rights, so if it fails, the next client makes its own. */
  ByteString of(String etag, Asker client, Reading reading) throws IOException {
    CompletableFuture<Void> own = new CompletableFuture<>();
    for (var other = begun.putIfAbsent(etag, own);
        other != null;
        other = begun.putIfAbsent(etag, own)) {
      other.join();
    }
    try {
      ByteString md5 = known(etag);
      return md5.isEmpty() ? remember(etag, inTurn(client, reading)) : md5;
    } finally {
      begun.remove(etag);
      own.complete(null);
    }
  }

  private ByteString inTurn(Asker client, Reading reading) throws IOException {
    turns.acquireUninterruptibly();
    try {
      client.requireWaiting();
      return reading.md5();
    } finally {
      turns.release();
    }
  }

  private synchronized ByteString remember(String etag, ByteString md5) {
    remembered.put(etag, md5);
    if (remembered.size() > MOST_REMEMBERED) {
      remembered.pollFirstEntry();
    }
    return md5;
  }
}
