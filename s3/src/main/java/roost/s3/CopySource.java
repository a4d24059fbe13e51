package roost.s3;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import roost.client.FileRange;
import roost.client.FileReader;
import roost.client.RangeScan;
import roost.client.ReadMeter;
import roost.s3.Refusal.Code;
import roost.wire.proto.Entry;
import roost.wire.proto.FileData;
import roost.wire.proto.StatReply;

/** The object that a copy reads. A stored byte belongs to one file, so the bytes are copied. */
record CopySource(Call call, StatReply found) {
  static final String HEADER = "x-amz-copy-source";
  private static final Pattern RANGE = Pattern.compile("bytes=(\\d{1,18})-(\\d{1,18})");

  /** Takes the bytes while they can be read. */
  interface Use<T> {
    T of(Incoming bytes) throws IOException;
  }

  static CopySource of(Call call) throws IOException {
    call.refuseHeaders(HEADER + "-server-side");
    String[] halves = call.header(HEADER).split("\\?", 2);
    Target source =
        Target.parse(
            halves[0].startsWith("/") ? halves[0] : "/" + halves[0],
            halves.length > 1 ? halves[1] : null);
    source.requireBucket();
    source.allowOnly(Set.of());
    StatReply found = Stored.find(source.key(), call.namespace(), true);
    Conditions conditions = new Conditions(call.headers(), HEADER + "-", found.getEntry());
    if (conditions.wantAnother() || conditions.haveThis()) {
      throw new Refusal(Code.PreconditionFailed, "/" + source.key() + " is not as the copy wants");
    }
    return new CopySource(call, found);
  }

  Entry file() {
    return found.getEntry();
  }

  <T> T copy(@Nullable Algorithm checksum, Turns turns, Use<T> use) throws IOException {
    FileRange range = range();
    if (!SignsOfLife.areNeededBy(call)) {
      return read(range, checksum, turns, use);
    }
    try (var _ = new SignsOfLife(call.response())) {
      return read(range, checksum, turns, use);
    }
  }

  <T> T read(FileRange range, @Nullable Algorithm checksum, Turns turns, Use<T> use)
      throws IOException {
    long size = range.end() - range.start();
    try (var _ = turns.take(size);
        RangeScan scan =
            call.client().scan(List.of(range), found.getLocationsList(), new ReadMeter())) {
      FileReader reader = scan.reader(0);
      long[] position = {range.start()};
      Incoming.Source source =
          (into, offset, length) -> {
            int wanted = (int) Math.min(length, range.end() - position[0]);
            int count = wanted == 0 ? -1 : reader.read(position[0], into, offset, wanted);
            position[0] += count;
            return count;
          };
      return use.of(new Incoming(source, size, checksum, Set.of(), _ -> {}));
    }
  }

  private FileRange range() throws Refusal {
    FileData data = file().getData();
    String asked = call.header(HEADER + "-range");
    if (asked.isEmpty()) {
      return FileRange.whole(data);
    }
    Matcher ends = RANGE.matcher(asked);
    if (!ends.matches() || Long.parseLong(ends.group(1)) > Long.parseLong(ends.group(2))) {
      throw new Refusal(Code.InvalidArgument, "'" + asked + "' is not bytes=FIRST-LAST");
    }
    if (Long.parseLong(ends.group(2)) >= data.getSize()) {
      throw new Refusal(
          Code.InvalidRange, "%s has only %d bytes".formatted(file().getPath(), data.getSize()));
    }
    return new FileRange(data, Long.parseLong(ends.group(1)), Long.parseLong(ends.group(2)) + 1);
  }
}
