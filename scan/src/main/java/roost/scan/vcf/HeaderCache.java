package roost.scan.vcf;

import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One job's parsed headers, by their text. A batch repeats one header in thousands of files, and
 * checking its ids would cost more than a small file's records. Thread-safe.
 */
public final class HeaderCache {
  private static final long MAX_BYTES = 32 << 20;
  private static final int BYTES_PER_ENTRY = 128;

  private final Map<Long, VcfHeader> byChecksum = new HashMap<>();
  private long bytes;

  VcfHeader get(byte[] text, int from, int to) throws MalformedLine {
    CRC32C checksum = new CRC32C();
    checksum.update(text, from, to - from);
    VcfHeader header = find(checksum.getValue());
    if (header == null || !header.hasText(text, from, to)) {
      header = VcfHeader.parse(text, from, to);
      add(checksum.getValue(), header);
    }
    return header;
  }

  private synchronized @Nullable VcfHeader find(long checksum) {
    return byChecksum.get(checksum);
  }

  private synchronized void add(long checksum, VcfHeader header) {
    if (bytes > MAX_BYTES) {
      bytes = 0;
      byChecksum.clear();
    }
    bytes += header.bytes() + BYTES_PER_ENTRY;
    byChecksum.put(checksum, header);
  }
}
