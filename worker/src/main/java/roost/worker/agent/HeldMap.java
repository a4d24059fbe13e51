package roost.worker.agent;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.TaskResult;

/**
 * A finished map whose output is on this worker. An abridged one keeps its counters and keys
 * compressed, since thousands of maps may each have a thousand.
 */
record HeldMap(TaskResult listed, ByteString compressed) {
  private static final long FIXED_HEAP_BYTES = 400;
  private static final long HEAP_BYTES_FOR_A_PARSED_BYTE = 5;

  /** An estimate. */
  long heapBytes() {
    long parsed = listed.getAbridged() ? 0 : listed.getSerializedSize();
    return FIXED_HEAP_BYTES + HEAP_BYTES_FOR_A_PARSED_BYTE * parsed + compressed.size();
  }

  static HeldMap whole(TaskResult result) {
    return new HeldMap(result, ByteString.EMPTY);
  }

  static HeldMap abridged(TaskResult result) {
    ByteString.Output bytes = ByteString.newOutput();
    try (OutputStream out = new DeflaterOutputStream(bytes)) {
      result.toBuilder().clearUsage().build().writeTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    TaskResult listed =
        TaskResult.newBuilder()
            .setAttempt(result.getAttempt())
            .setDigest(result.getDigest())
            .setOutput(result.getOutput())
            .setUsage(result.getUsage())
            .setAbridged(true)
            .build();
    return new HeldMap(listed, bytes.toByteString());
  }

  /** What follows an attach that lists it abridged. */
  AttemptEnded end() {
    try (InputStream in = new InflaterInputStream(compressed.newInput())) {
      return AttemptEnded.newBuilder()
          .setAttempt(listed.getAttempt())
          .setResult(TaskResult.parseFrom(in))
          .build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
