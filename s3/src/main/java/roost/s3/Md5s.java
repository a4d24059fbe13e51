package roost.s3;

import com.google.protobuf.ByteString;
import java.io.IOException;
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

  private final Callers callers;
  private final Md5Readings readings = new Md5Readings();

  Md5s(Callers callers) {
    this.callers = callers;
  }

  /** Empty if it would take reading the file. */
  ByteString known(Entry file) {
    ByteString stored = Checksums.knownMd5(file.getData());
    return stored.isEmpty() ? readings.known(Stored.etag(file)) : stored;
  }

  ByteString of(Entry file, Call call) throws IOException {
    ByteString md5 = known(file);
    if (md5.isEmpty()) {
      StatReply found = call.namespace().statFile(file.getPath());
      if (!Stored.etag(found.getEntry()).equals(Stored.etag(file))) {
        throw new Refusal(Refusal.Code.ServiceUnavailable, file.getPath() + " changed. Try again");
      }
      return readings.of(Stored.etag(file), call.line()::requireConnected, () -> read(found, call));
    }
    return md5;
  }

  private ByteString read(StatReply found, Call call) throws IOException {
    Entry file = found.getEntry();
    ByteString md5 = LaterMd5.read(call.client(), file, found.getLocationsList());
    Threads.start(
        () -> {
          try {
            LaterMd5.store(callers.own(), file, md5);
          } catch (IOException e) {
            LOGGER.debug("The MD5 of {} was not stored: {}", file.getPath(), e.getMessage());
          }
        });
    return md5;
  }
}
