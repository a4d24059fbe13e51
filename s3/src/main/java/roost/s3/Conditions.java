package roost.s3;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpDateTime;
import org.eclipse.jetty.http.HttpFields;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.Entry;

/**
 * A request's If- headers, for one file.
 *
 * @param start what their names start with, before "if-"
 */
record Conditions(HttpFields asked, String start, Entry file) {
  private static final Duration FAR_OFF = Duration.ofDays(1);

  /** Whether the client wants only a file that this one is not. */
  boolean wantAnother() {
    return Boolean.TRUE.equals(differs("if-match", "if-unmodified-since"));
  }

  /** Whether the client has this file already. */
  boolean haveThis() {
    return Boolean.FALSE.equals(differs("if-none-match", "if-modified-since"));
  }

  /**
   * Whether the file is not the one that the client names by tag or time. Null if it names none.
   */
  private @Nullable Boolean differs(String byTag, String byTime) {
    List<String> tags = asked.getValuesList(start + byTag);
    if (!tags.isEmpty()) {
      String etag = Stored.etag(file);
      return Stream.of(String.join(",", tags).replace("\"", "").split(",", -1))
          .map(String::strip)
          .map(tag -> byTag.equals("if-none-match") ? tag.replaceFirst("^W/", "") : tag)
          .noneMatch(tag -> tag.equals("*") || etag.equals('"' + tag + '"'));
    }
    // Before format 6 a moved file kept its older time, so any other time is a change.
    String time = asked.get(start + byTime);
    long millis = time == null ? -1 : HttpDateTime.parseToEpoch(time);
    boolean differs = Stored.modified(file).toEpochMilli() != millis;
    // A time that is still far off was no file's.
    boolean farOff = differs && millis > System.currentTimeMillis() + FAR_OFF.toMillis();
    return (millis < 0 || farOff) ? null : differs;
  }
}
