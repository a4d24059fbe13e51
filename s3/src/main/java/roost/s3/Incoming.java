package roost.s3;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bytes on their way into an object, from a request's body or another object, and their digests.
 */
final class Incoming {
  private static final int BUFFER_BYTES = 64 << 10;

  /** As an InputStream. */
  interface Source {
    int read(byte[] into, int offset, int length) throws IOException;
  }

  /** Compares all the bytes with what their sender claimed. */
  interface Check {
    void on(Incoming ended) throws Refusal;
  }

  /** What the sender says that it has, or -1. */
  final long statedSize;

  private final Source source;
  private final @Nullable Algorithm chosen;
  private final Check check;
  private final Map<Algorithm, MessageDigest> running = new EnumMap<>(Algorithm.class);
  private final Map<Algorithm, byte[]> digests = new EnumMap<>(Algorithm.class);
  private long size;

  /**
   * @param chosen the checksum to store, if any
   * @param others those that only the check needs
   */
  Incoming(
      Source source,
      long statedSize,
      @Nullable Algorithm chosen,
      Set<Algorithm> others,
      Check check) {
    this.source = source;
    this.statedSize = statedSize;
    this.chosen = chosen;
    this.check = check;
    Stream.concat(Stream.of(Algorithm.MD5, chosen), others.stream())
        .filter(Objects::nonNull)
        .forEach(algorithm -> running.computeIfAbsent(algorithm, Algorithm::start));
  }

  /** Reads all that is left, and fails unless the whole passes its check. */
  void transferTo(OutputStream out) throws IOException {
    if (digests.isEmpty()) {
      byte[] buffer =
          new byte[statedSize < 0 ? BUFFER_BYTES : Math.clamp(statedSize, 1, BUFFER_BYTES)];
      for (int count; (count = source.read(buffer, 0, buffer.length)) >= 0; ) {
        for (MessageDigest digest : running.values()) {
          digest.update(buffer, 0, count);
        }
        size += count;
        if (statedSize >= 0 && size > statedSize) {
          break;
        }
        out.write(buffer, 0, count);
      }
      running.forEach((algorithm, digest) -> digests.put(algorithm, digest.digest()));
    }
    if (statedSize >= 0 && size != statedSize) {
      throw new Refusal(
          Refusal.Code.IncompleteBody,
          "The body does not have the " + statedSize + " bytes that it says. Nothing was saved");
    }
    check.on(this);
  }

  long size() {
    return size;
  }

  byte[] digest(Algorithm algorithm) {
    return Objects.requireNonNull(digests.get(algorithm), "digest");
  }

  String base64(Algorithm algorithm) {
    return Base64.getEncoder().encodeToString(digest(algorithm));
  }

  ByteString md5() {
    return ByteString.copyFrom(digest(Algorithm.MD5));
  }

  /** The chosen checksum by its header, or nothing. */
  Map<String, String> checksum() {
    return chosen == null ? Map.of() : Map.of(chosen.header(), base64(chosen));
  }
}
