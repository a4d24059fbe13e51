package roost.s3;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.client.LaterMd5;
import roost.wire.Checksums;
import roost.wire.Threads;
import roost.wire.proto.Entry;
import roost.wire.proto.StatReply;

/** Finds the MD5 of a file whose writer made none, and reads each such file once. Thread-safe. */
final class Md5s {
  private static final Logger LOGGER = LoggerFactory.getLogger(Md5s.class);
  private static final int MOST_REMEMBERED = 100_000;

  private final Callers callers;
  private final Semaphore reading = new Semaphore(8, true);

  /** By ETag, for files that the endpoint's credential may not change. Oldest first. */
  private final SequencedMap<String, ByteString> remembered = new LinkedHashMap<>();

  Md5s(Callers callers) {
    this.callers = callers;
  }

  /** Empty if it would take reading the file. */
  ByteString known(Entry file) {
    ByteString stored = Checksums.knownMd5(file.getData());
    if (!stored.isEmpty()) {
      return stored;
    }
    String etag = Stored.etag(file);
    synchronized (remembered) {
      return remembered.getOrDefault(etag, stored);
    }
  }

  ByteString of(Entry file, Call call) throws IOException {
    ByteString md5 = known(file);
    if (md5.isEmpty()) {
      StatReply found = call.namespace().statFile(file.getPath());
      if (!Stored.etag(found.getEntry()).equals(Stored.etag(file))) {
        throw new Refusal(Refusal.Code.ServiceUnavailable, file.getPath() + " changed. Try again");
      }
      reading.acquireUninterruptibly();
      try {
        md5 = LaterMd5.read(call.client(), found.getEntry(), found.getLocationsList());
      } finally {
        reading.release();
      }
      keep(file, md5);
    }
    return md5;
  }

  private void keep(Entry file, ByteString md5) {
    synchronized (remembered) {
      remembered.put(Stored.etag(file), md5);
      if (remembered.size() > MOST_REMEMBERED) {
        remembered.pollFirstEntry();
      }
    }
    Threads.start(
        () -> {
          try {
            LaterMd5.store(callers.own(), file, md5);
          } catch (IOException e) {
            LOGGER.debug("The MD5 of {} was not stored: {}", file.getPath(), e.getMessage());
          }
        });
  }
}
