package roost.formats;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorInputStream;
import org.apache.commons.compress.compressors.snappy.FramedSnappyCompressorInputStream;
import org.jspecify.annotations.Nullable;
import org.tukaani.xz.LZMAInputStream;
import org.tukaani.xz.XZInputStream;

/**
 * A kind of compression that is decoded from its start, so that it can't be split.
 *
 * @param signature a file's first bytes, in hexadecimal
 */
record Compression(String name, Pattern signature, DecodedStream.Decoder decoder) {
  private static final int SIGNATURE_BYTES = 10;

  /** Twice what xz -9 needs. A damaged header could ask for gigabytes. */
  private static final int XZ_MEMORY_KIB = 130 << 10;

  /** Those other than gzip that are read. */
  private static final List<Compression> KNOWN =
      List.of(
          of(
              "bzip2",
              "425a683[1-9](314159265359|177245385090)",
              in -> new BZip2CompressorInputStream(in, true)),
          // pzstd starts with a frame that is to be skipped.
          of("zstd", "28b52ffd|5.2a4d18", in -> new ZstdInputStreamNoFinalizer(in)),
          of("xz", "fd377a585a00", in -> new XZInputStream(in, XZ_MEMORY_KIB)));

  /** Decoded only to see what a file holds. */
  private static final List<Compression> OTHERS =
      List.of(
          of("gzip", "1f8b", GZIPInputStream::new),
          of("LZ4", "04224d18", FramedLZ4CompressorInputStream::new),
          of("Snappy", "ff060000734e61507059", FramedSnappyCompressorInputStream::new),
          of("LZMA", "5d0000..0.ffffffffff", in -> new LZMAInputStream(in, XZ_MEMORY_KIB)),
          of("zlib", "78(01|5e|9c|da)", InflaterInputStream::new));

  private static Compression of(String name, String signature, DecodedStream.Decoder decoder) {
    return new Compression(name, Pattern.compile(signature), decoder);
  }

  /** That of a file which starts with these bytes, or null. */
  static @Nullable Compression ofFile(byte[] head, int length) {
    return among(KNOWN, head, length);
  }

  /** The same, with the kinds that are not read. */
  static @Nullable Compression toLookInto(byte[] head) {
    Compression known = ofFile(head, head.length);
    return known == null ? among(OTHERS, head, head.length) : known;
  }

  private static @Nullable Compression among(List<Compression> kinds, byte[] head, int length) {
    String start = HexFormat.of().formatHex(head, 0, Math.min(length, SIGNATURE_BYTES));
    for (Compression compression : kinds) {
      if (compression.signature.matcher(start).lookingAt()) {
        return compression;
      }
    }
    return null;
  }
}
