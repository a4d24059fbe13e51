package roost.scan.vcf;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * Parsed headers, with what the caller derives from each. A batch repeats one header in thousands
 * of files, and looking up its ids would cost more than a small file's records. Thread-safe.
 */
public final class HeaderCache<T> {
  private static final long MAX_BYTES = 32 << 20;
  private static final int BYTES_PER_ENTRY = 512;

  record Entry<T>(VcfHeader header, T derived) {}

  private final Function<VcfHeader, T> derive;
  private final Map<Long, Entry<T>> byChecksum = new ConcurrentHashMap<>();
  private final AtomicLong bytes = new AtomicLong();

  public HeaderCache(Function<VcfHeader, T> derive) {
    this.derive = derive;
  }

  Entry<T> get(byte[] text, int from, int to) throws MalformedLine {
    CRC32C checksum = new CRC32C();
    checksum.update(text, from, to - from);
    Entry<T> entry = byChecksum.get(checksum.getValue());
    if (entry == null || !entry.header().hasText(text, from, to)) {
      VcfHeader header = VcfHeader.parse(text, from, to);
      entry = new Entry<>(header, derive.apply(header));
      if (bytes.addAndGet(header.bytes() + BYTES_PER_ENTRY) > MAX_BYTES) {
        bytes.set(header.bytes());
        byChecksum.clear();
      }
      byChecksum.put(checksum.getValue(), entry);
    }
    return entry;
  }
}
