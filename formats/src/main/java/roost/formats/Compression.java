package roost.formats;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.jspecify.annotations.Nullable;
import org.tukaani.xz.XZInputStream;

/**
 * A kind of compression other than gzip that is read. None of them can be split.
 *
 * @param signature a file's first bytes, in hexadecimal
 */
record Compression(String name, Pattern signature, DecodedStream.Decoder decoder) {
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
          of("xz", "fd377a585a00", in -> new XZInputStream(in, XZ_MEMORY_KIB)));

  private static Compression of(String name, String signature, DecodedStream.Decoder decoder) {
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
