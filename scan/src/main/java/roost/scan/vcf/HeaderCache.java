package roost.scan.vcf;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.api.Split;

/**
 * One job's parsed headers. A batch repeats one header in thousands of files, and looking up its
 * ids would cost more than a small file's records. Thread-safe.
 */
final class HeaderCache {
  private static final long MAX_BYTES = 32 << 20;
  private static final int BYTES_PER_ENTRY = 512;

  /** By that of the line, and by the complement of that of the deflated line. */
  private final Map<Long, VcfHeader> byChecksum = new ConcurrentHashMap<>();

  private final Map<String, VcfHeader> byPath = new ConcurrentHashMap<>();
  private final AtomicLong bytes = new AtomicLong();

  VcfHeader get(byte[] text, int from, int to) throws MalformedLine {
    long key = checksum(text, from, to);
    VcfHeader header = byChecksum.get(key);
    if (header == null || !header.hasText(text, from, to)) {
      header = VcfHeader.parse(text, from, to);
      makeRoom(header.bytes());
      byChecksum.put(key, header);
    }
    return header;
  }

  /** Takes what {@link VcfHeader#deflated} gave. */
  VcfHeader getDeflated(Bytes deflated) throws IOException {
    int from = deflated.offset();
    int to = from + deflated.length();
    long key = ~checksum(deflated.array(), from, to);
    VcfHeader header = byChecksum.get(key);
    if (header == null || !header.deflatesTo(deflated.array(), from, to)) {
      var stored = new ByteArrayInputStream(deflated.array(), from, deflated.length());
      try (InputStream in = new InflaterInputStream(stored)) {
        byte[] text = in.readAllBytes();
        header = get(text, 0, text.length);
      }
      makeRoom(deflated.length());
      byChecksum.put(key, header);
    }
    return header;
  }

  private static long checksum(byte[] bytes, int from, int to) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, from, to - from);
    return checksum.getValue();
  }

  /** Spares the file's other splits a read at its top. */
  void remember(Split split, VcfHeader header) {
    if (split.end() < split.fileSize() && byPath.put(split.path(), header) == null) {
      makeRoom(0);
    }
  }

  @Nullable VcfHeader recall(Split split) {
    return split.start() == 0 ? null : byPath.get(split.path());
  }

  private void makeRoom(int needed) {
    if (bytes.addAndGet(needed + BYTES_PER_ENTRY) > MAX_BYTES) {
      bytes.set(needed);
      byChecksum.clear();
      byPath.clear();
    }
  }
}
