package roost.scan.vcf;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import roost.api.Split;

/**
 * One job's parsed headers. A batch repeats one header in thousands of files, and checking its ids
 * would cost more than a small file's records. Thread-safe.
 */
public final class HeaderCache {
  private static final long MAX_BYTES = 32 << 20;
  private static final int BYTES_PER_ENTRY = 512;

  private final Map<Long, VcfHeader> byChecksum = new ConcurrentHashMap<>();
  private final Map<String, VcfHeader> byPath = new ConcurrentHashMap<>();
  private final AtomicLong bytes = new AtomicLong();

  /** A file's header, read from its top unless another of its splits has done so. */
  public VcfHeader of(Split file) throws IOException {
    VcfHeader header = byPath.get(file.path());
    if (header == null) {
      header = VcfHeader.read(file, this);
      remember(file, header);
    }
    return header;
  }

  VcfHeader get(byte[] text, int from, int to) throws MalformedLine {
    CRC32C checksum = new CRC32C();
    checksum.update(text, from, to - from);
    VcfHeader header = byChecksum.get(checksum.getValue());
    if (header == null || !header.hasText(text, from, to)) {
      header = VcfHeader.parse(text, from, to);
      makeRoom(header.bytes());
      byChecksum.put(checksum.getValue(), header);
    }
    return header;
  }

  /** Spares the file's other splits a read at its top. */
  void remember(Split split, VcfHeader header) {
    if (split.end() < split.fileSize()) {
      makeRoom(0);
      byPath.put(split.path(), header);
    }
  }

  private void makeRoom(int needed) {
    if (bytes.addAndGet(needed + BYTES_PER_ENTRY) > MAX_BYTES) {
      bytes.set(needed);
      byChecksum.clear();
      byPath.clear();
    }
  }
}
