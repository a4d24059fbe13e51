package roost.s3;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import roost.s3.Refusal.Code;

/**
 * Takes the aws-chunked framing off a body. A signed chunk is handed on before its signature is
 * checked, so nothing may be saved until the end has been read.
 */
final class AwsChunks implements Incoming.Source {
  private static final Pattern START =
      Pattern.compile("(\\p{XDigit}{1,15})(?:;chunk-signature=(\\p{XDigit}{64}))?");
  private static final String TRAILER_SIGNATURE = "x-amz-trailer-signature";
  private static final int LONGEST_LINE = 1024;
  private static final int MOST_TRAILER_LINES = 16;

  private final InputStream in;
  private final @Nullable Signer signer;
  private final MessageDigest chunk = Algorithm.SHA256.start();
  private final Map<String, String> trailers = new TreeMap<>();
  private String signature = "";
  private long left;
  private boolean ended;

  /**
   * @param signer null if the chunks are not signed
   */
  AwsChunks(InputStream in, @Nullable Signer signer) {
    this.in = new BufferedInputStream(in);
    this.signer = signer;
  }

  /** By lower-case name, once the end has been read. */
  Map<String, String> trailers() {
    return trailers;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (left == 0 && !ended) {
      startChunk();
    }
    if (ended) {
      return -1;
    }
    int count = in.read(into, offset, (int) Math.min(length, left));
    if (count < 0) {
      throw malformed("it ends within a chunk");
    }
    left -= count;
    if (signer != null) {
      chunk.update(into, offset, count);
    }
    if (left == 0) {
      checkChunk();
      if (!"".equals(line())) {
        throw malformed("a chunk is longer than it says");
      }
    }
    return count;
  }

  private void startChunk() throws IOException {
    Matcher start = START.matcher(Objects.requireNonNullElse(line(), ""));
    if (!start.matches()) {
      throw malformed("a chunk does not start with its length");
    }
    left = Long.parseLong(start.group(1), 16);
    signature = Objects.requireNonNullElse(start.group(2), "");
    if (left == 0) {
      checkChunk();
      readTrailers();
      ended = true;
    }
  }

  private void checkChunk() throws Refusal {
    if (signer != null) {
      signer.checkChunk(chunk.digest(), signature);
    }
  }

  private void readTrailers() throws IOException {
    int lines = 0;
    for (String line = line(); line != null; line = line()) {
      String[] halves = line.split(":", 2);
      if (++lines > MOST_TRAILER_LINES || (halves.length < 2 && !line.isEmpty())) {
        throw malformed("what follows its last chunk is no trailer");
      }
      if (!line.isEmpty()) {
        trailers.put(halves[0].toLowerCase(Locale.ROOT), halves[1].strip());
      }
    }
    String signed = Objects.requireNonNullElse(trailers.remove(TRAILER_SIGNATURE), "");
    if (signer != null && !trailers.isEmpty()) {
      StringBuilder canonical = new StringBuilder();
      trailers.forEach((name, value) -> canonical.append(name + ":" + value + "\n"));
      signer.checkTrailer(canonical.toString(), signed);
    }
  }

  /** Without its line end. Null at the body's end. */
  private @Nullable String line() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = in.read(); next != '\n'; next = in.read()) {
      if (next < 0) {
        return line.isEmpty() ? null : line.toString();
      }
      if (line.append((char) next).length() > LONGEST_LINE) {
        throw malformed("a line of its framing is too long");
      }
    }
    return line.toString().stripTrailing();
  }

  private static Refusal malformed(String why) {
    return new Refusal(
        Code.IncompleteBody, "The body is not aws-chunked: " + why + ". Nothing was saved");
  }
}
