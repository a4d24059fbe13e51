package roost.consensus.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.zip.CRC32C;
import roost.consensus.admission.History;
import roost.consensus.storage.MemberFolder;
import roost.folders.Syncs;
import roost.wire.proto.Lineage;
import roost.wire.proto.LogPosition;
import roost.wire.rpc.Nonces;

/** A replica's {@link History}. A start is on disk before any of its entries. Thread-safe. */
final class HistoryFile {
  private final MemberFolder.ReplicaFolder folder;
  private final Engine.Listener listener;
  private volatile History history;
  private long begunTerm = -1;
  private long begunMark;

  HistoryFile(MemberFolder.ReplicaFolder folder, Engine.Listener listener) throws IOException {
    this.folder = folder;
    this.listener = listener;
    history = Files.exists(folder.history()) ? read(folder.history()) : History.UNMARKED;
  }

  History get() {
    return history;
  }

  /**
   * This member has won a term's ballot, with a log that ends at {@code last}. On a slow disk the
   * election is over before the start is saved, so a start without entries serves the next one too.
   */
  synchronized void begin(long term, LogPosition last, History.Kind kind) throws IOException {
    if (term > begunTerm) {
      if (!history.equals(history.then(begunMark, last, kind))) {
        begunMark = ByteBuffer.wrap(Nonces.next()).getLong() | 1;
        save(history.then(begunMark, last, kind));
      }
      begunTerm = term;
    }
  }

  /** Takes up the history of a leader that continues this log, unless its term is over. */
  synchronized void adopt(History leaders, long term) throws IOException {
    if (term > begunTerm) {
      save(leaders);
    }
  }

  /** On a thread of its own: Ratis interrupts a late election, which would break a write off. */
  private void save(History next) throws IOException {
    Runnable writing =
        () -> {
          try {
            write(folder, next);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    try {
      CompletableFuture.runAsync(writing, Thread.ofPlatform().daemon()::start).join();
    } catch (CompletionException e) {
      IOException failure =
          new IOException("Cannot write " + folder.history() + ": " + e.getMessage(), e);
      listener.failed(failure);
      throw failure;
    }
    history = next;
  }

  static void write(MemberFolder.ReplicaFolder folder, History history) throws IOException {
    byte[] body = history.toWire().toByteArray();
    Syncs.replace(
        folder.history(),
        ByteBuffer.allocate(Integer.BYTES + body.length).putInt(checksum(body)).put(body).array());
  }

  private static History read(Path file) throws IOException {
    byte[] stored = Files.readAllBytes(file);
    if (stored.length >= Integer.BYTES) {
      byte[] body = Arrays.copyOfRange(stored, Integer.BYTES, stored.length);
      if (ByteBuffer.wrap(stored).getInt() == checksum(body)) {
        return History.of(Lineage.parseFrom(body));
      }
    }
    throw new IOException(file + " is damaged");
  }

  private static int checksum(byte[] body) {
    CRC32C sum = new CRC32C();
    sum.update(body);
    return (int) sum.getValue();
  }
}
