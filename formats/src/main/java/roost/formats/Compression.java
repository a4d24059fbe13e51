package roost.formats;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.jspecify.annotations.Nullable;
import org.tukaani.xz.XZInputStream;

/**
 * A kind of compression other than gzip. None of them can be split.
 *
 * @param signature a file's first bytes, in hexadecimal
 * @param decoder null if it is known only so that it won't pass for text
 */
record Compression(String name, Pattern signature, DecodedStream.@Nullable Decoder decoder) {
  private static final int SIGNATURE_BYTES = 10;

  /** Twice what xz -9 needs. A damaged header could ask for gigabytes. */
  private static final int XZ_MEMORY_KIB = 130 << 10;

  private static final List<Compression> KNOWN =
      List.of(
          of(
              "bzip2",
              "425a683[1-9](314159265359|177245385090)",
              in -> new BZip2CompressorInputStream(in, true)),
          // pzstd starts with a frame that is to be skipped.
          of("zstd", "28b52ffd|5.2a4d18", in -> new ZstdInputStreamNoFinalizer(in)),
          of("xz", "fd377a585a00", in -> new XZInputStream(in, XZ_MEMORY_KIB)),
          of("zip", "504b0304|504b0506", null),
          of("7z", "377abcaf271c", null),
          of("RAR", "526172211a07", null),
          of("LZ4", "04224d18|02214c18", null),
          of("lzip", "4c5a495001", null),
          of("LZMA", "5d0000..0.ffffffffff", null),
          of("lzop", "894c5a4f00", null),
          of("Snappy", "ff060000734e61507059", null),
          of("compress (.Z)", "1f9d", null));

  private static Compression of(
      String name, String signature, DecodedStream.@Nullable Decoder decoder) {
    return new Compression(name, Pattern.compile(signature), decoder);
  }

  /** That of a file which starts with these bytes, or null. */
  static @Nullable Compression ofFile(byte[] head, int length) {
    String start = HexFormat.of().formatHex(head, 0, Math.min(length, SIGNATURE_BYTES));
    for (Compression compression : KNOWN) {
      if (compression.signature.matcher(start).lookingAt()) {
        return compression;
      }
    }
    return null;
  }
}
