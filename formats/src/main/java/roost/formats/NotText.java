package roost.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import java.util.zip.Inflater;
import roost.api.BadInputException;

/** Recognises what is not read, so that it won't pass for lines of text. */
final class NotText {
  /** How much of a file's start is looked at. */
  static final int HEAD_BYTES = 4096;

  private static final int SIGNATURE_BYTES = 265;

  /** Fewer bytes than this may inflate, or lack control characters, by chance. */
  private static final int ENOUGH_BYTES = 256;

  /** A signature is the first bytes, in hexadecimal. */
  private record Kind(String name, Pattern signature) {
    Kind(String name, String signature) {
      this(name, Pattern.compile(signature));
    }
  }

  /** Their starts show nothing of what they hold. */
  private static final List<Kind> PACKED =
      List.of(
          new Kind("compressed with gzip", "1f8b08"),
          new Kind("compressed with 7z", "377abcaf271c"),
          new Kind("compressed with RAR", "526172211a07"),
          new Kind("compressed with LZ4", "04224d18|02214c18"),
          new Kind("compressed with lzip", "4c5a495001"),
          new Kind("compressed with LZMA", "5d0000..0.ffffffffff"),
          new Kind("compressed with lzop", "894c5a4f00"),
          new Kind("compressed with Snappy", "ff060000734e61507059|82534e4150505900"),
          new Kind("compressed with compress (.Z)", "1f9d"));

  private static final List<Kind> OTHERS =
      List.of(
          new Kind("compressed with zip", "504b0304|504b0506|504b0708"),
          new Kind("a tar archive", ".{514}7573746172(00|202000)"),
          new Kind("UTF-32 text", "fffe0000|0000feff"),
          new Kind("UTF-16 text", "fffe|feff"),
          new Kind("UTF-16 text", "(?=(..)*0a00)(([2-7].|0[9ad])00){8}"),
          new Kind("UTF-16 text", "(?=(..)*000a)(00([2-7].|0[9ad])){8}"),
          new Kind("a Hadoop SequenceFile", "5345510[4-6]"),
          new Kind("an Avro file", "4f626a01"),
          new Kind("a Parquet file", "5041523115"),
          // A text may start with these three letters, but has no control character soon after.
          new Kind("an ORC file", "4f5243(..){0,32}(0[0-8]|1[0-9a])"),
          new Kind("an Arrow or Feather file", "4152524f573100|4645413100|ffffffff.{6}00"),
          new Kind("an Excel workbook or other Office file", "d0cf11e0a1b11ae1"),
          new Kind("a BAM file", "42414d01"),
          new Kind("a BCF file", "4243460[24]"),
          new Kind("a CRAM file", "4352414d0[1-4]"));

  /** Several of these have no signature. */
  private static final Pattern PACKED_SUFFIX =
      Pattern.compile(
          "(?i)\\.(br|brotli|deflate|lzo_deflate|zz|zlib|snappy|sz|lz4|lzo|lzma|gz|bgz|tgz|bz2|xz|zst|zip|tar|orc)$");

  private NotText() {}

  /** Judges a file that has none of the signatures that are read. */
  static void refuseStored(String path, byte[] head, int length) throws BadInputException {
    int seen = Math.min(length, HEAD_BYTES);
    Optional<String> kind = kindOf(head, seen);
    Matcher suffix = PACKED_SUFFIX.matcher(path);
    if (kind.isEmpty() && suffix.find() && isBinary(head, seen)) {
      kind = Optional.of("no text, and its name ends with " + suffix.group());
    }
    kind = kind.or(() -> asBrotli(head, length));
    if (kind.isPresent()) {
      throw refusal(path, "it is " + kind.get());
    }
  }

  /** Judges the start of what a file was decompressed to. */
  static void refuseDecoded(String path, byte[] head, int length) throws BadInputException {
    Compression inner = Compression.ofFile(head, length);
    Optional<String> kind =
        inner == null
            ? kindOf(head, Math.min(length, HEAD_BYTES)).or(() -> asBrotli(head, length))
            : Optional.of("compressed with " + inner.name());
    if (kind.isPresent()) {
      throw refusal(path, "what it decompresses to is " + kind.get());
    }
  }

  private static BadInputException refusal(String path, String problem) {
    return UnreadableText.in(
        path,
        problem,
        "Store it as UTF-8 text, plain or in one of gzip, bzip2, xz and zstd, or hand it to a command unchanged with roost stream --whole-file.");
  }

  static boolean isPackedWithoutNames(byte[] head) {
    return among(PACKED, head, head.length).isPresent();
  }

  private static Optional<String> among(List<Kind> kinds, byte[] head, int length) {
    String start = HexFormat.of().formatHex(head, 0, Math.min(length, SIGNATURE_BYTES));
    return kinds.stream()
        .filter(kind -> kind.signature().matcher(start).lookingAt())
        .map(Kind::name)
        .findFirst();
  }

  private static Optional<String> kindOf(byte[] head, int length) {
    Optional<String> signed = among(PACKED, head, length).or(() -> among(OTHERS, head, length));
    if (signed.isPresent()) {
      return signed;
    }
    if (isBinary(head, length) && (inflates(head, length, false) || inflates(head, length, true))) {
      return Optional.of("compressed with zlib or deflate");
    }
    return Optional.empty();
  }

  private static Optional<String> asBrotli(byte[] head, int length) {
    byte[] seen = Arrays.copyOf(head, Math.min(length, HEAD_BYTES));
    boolean isAscii = IntStream.range(0, seen.length).allMatch(at -> seen[at] >= 0);
    return !isAscii && isBinary(seen, seen.length) && Brotli.starts(seen, length < HEAD_BYTES)
        ? Optional.of("compressed with Brotli")
        : Optional.empty();
  }

  private static boolean isBinary(byte[] head, int length) {
    for (int at = 0; at < length; at++) {
      if (head[at] >= 0 && head[at] < ' ' && "\t\n\r\f\033".indexOf(head[at]) < 0) {
        return true;
      }
    }
    return length < ENOUGH_BYTES && new String(head, 0, length, UTF_8).contains("\uFFFD");
  }

  /** The two bytes that start zlib data may start a text too, and raw deflate has none. */
  private static boolean inflates(byte[] head, int length, boolean raw) {
    try (Inflater inflater = new Inflater(raw)) {
      inflater.setInput(head, 0, length);
      byte[] discarded = new byte[HEAD_BYTES];
      while (!inflater.finished() && !inflater.needsInput() && !inflater.needsDictionary()) {
        inflater.inflate(discarded);
      }
      if (inflater.finished()) {
        // Only zlib has a checksum, so raw data must also end where the file does.
        return !raw || (inflater.getRemaining() == 0 && length > Long.BYTES);
      }
      return inflater.needsInput() && length >= (raw ? HEAD_BYTES : ENOUGH_BYTES);
    } catch (DataFormatException _) {
      return false;
    }
  }
}
