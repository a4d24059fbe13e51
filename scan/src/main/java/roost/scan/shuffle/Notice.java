package roost.scan.shuffle;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import roost.api.Bytes;
import roost.api.FileId;
import roost.scan.vcf.BadFile;

/** What a map tells the gatherer. A file's problems sort together, from the file's top down. */
public sealed interface Notice {
  /** The file has the header with this digest. */
  record Header(long digest) implements Notice {}

  /** A file that is skipped although it holds genotypes. */
  record Unread(String relativePath, String suffix) implements Notice {}

  /** The id keeps the notices of two equal files apart. */
  record Bad(FileId file, BadFile cause) implements Notice {}

  default Bytes encode() {
    return switch (this) {
      case Header(long digest) -> encode('H', "", digest);
      case Unread(String path, String suffix) -> encode('U', suffix + "\t" + path);
      case Bad(FileId file, BadFile cause) ->
          encode(
              'B',
              cause.variant() + "\t" + cause.problem(),
              file.block(),
              file.offset(),
              cause.splitStart(),
              cause.line());
    };
  }

  private static Bytes encode(char kind, String text, long... numbers) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    ByteBuffer out = ByteBuffer.allocate(1 + Long.BYTES * numbers.length + bytes.length);
    out.put((byte) kind);
    for (long number : numbers) {
      out.putLong(number);
    }
    return Bytes.of(out.put(bytes).array());
  }

  static Notice decode(Bytes notice) {
    ByteBuffer in = ByteBuffer.wrap(notice.array(), notice.offset(), notice.length());
    return switch (in.get()) {
      case 'H' -> new Header(in.getLong());
      case 'U' -> {
        String[] texts = twoTexts(in);
        yield new Unread(texts[1], texts[0]);
      }
      default -> {
        FileId file = new FileId(in.getLong(), in.getLong());
        long splitStart = in.getLong();
        long line = in.getLong();
        String[] texts = twoTexts(in);
        yield new Bad(file, new BadFile(splitStart, line, texts[0], texts[1]));
      }
    };
  }

  private static String[] twoTexts(ByteBuffer in) {
    return StandardCharsets.UTF_8.decode(in).toString().split("\t", 2);
  }
}
