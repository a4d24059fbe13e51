package roost.stream;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** The first bytes of packed formats, which no line of text begins with. */
final class Signatures {
  static final byte[] GZIP = HexFormat.of().parseHex("1f8b08");

  /** Of gzip, zstd, xz, lz4, zip, PNG, Parquet, CRAM, BAM, BCF and PLINK's .bed. */
  private static final List<byte[]> ALL =
      Stream.concat(
              Stream.of(
                  "1f8b08",
                  "28b52ffd",
                  "fd377a585a00",
                  "04224d18",
                  "504b0304",
                  "89504e47",
                  "5041523115",
                  "4352414d03",
                  "42414d01",
                  "42434602",
                  "6c1b01"),
              // And bzip2, at each level.
              Stream.iterate(1, level -> level <= 9, level -> level + 1)
                  .map("425a683%d314159265359"::formatted))
          .map(HexFormat.of()::parseHex)
          .toList();

  /** By the first two bytes, so that a line of text costs one look. */
  private static final boolean[] MAY_BEGIN = new boolean[1 << 16];

  static {
    ALL.forEach(signature -> MAY_BEGIN[pairAt(signature, 0)] = true);
  }

  private Signatures() {}

  static boolean begins(byte[] bytes, int from, int to) {
    return to - from >= GZIP.length
        && MAY_BEGIN[pairAt(bytes, from)]
        && ALL.stream()
            .anyMatch(
                signature ->
                    Arrays.equals(
                        bytes,
                        from,
                        Math.min(to, from + signature.length),
                        signature,
                        0,
                        signature.length));
  }

  private static int pairAt(byte[] bytes, int at) {
    return Byte.toUnsignedInt(bytes[at]) << 8 | Byte.toUnsignedInt(bytes[at + 1]);
  }
}
