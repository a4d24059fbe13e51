package roost.s3;

import java.math.BigInteger;
import java.security.MessageDigest;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.s3.Refusal.Code;
import roost.wire.Crc;
import roost.wire.Crc64Nvme;
import roost.wire.S3Digests;

/** The checksums that S3 clients may choose. */
enum Algorithm {
  CRC32(new Crc(0xEDB88320L, Integer.SIZE)),
  CRC32C(Crc.CASTAGNOLI),
  CRC64NVME(new Crc(Crc64Nvme.POLYNOMIAL, Long.SIZE)),
  SHA1(null),
  SHA256(null),
  SHA512(null),
  MD5(null);

  static final String HEADER_START = "x-amz-checksum-";
  static final String NAME_HEADER = HEADER_START + "algorithm";
  static final String TYPE_HEADER = HEADER_START + "type";
  static final String FULL_OBJECT = "FULL_OBJECT";
  static final String COMPOSITE = "COMPOSITE";

  @SuppressWarnings("ImmutableEnumChecker") // It never changes its table.
  private final @Nullable Crc crc;

  Algorithm(@Nullable Crc crc) {
    this.crc = crc;
  }

  /** Null if the name is empty. */
  static @Nullable Algorithm named(String name) throws Refusal {
    try {
      return name.isEmpty() ? null : valueOf(name.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException e) {
      throw new Refusal(
          Code.NotImplemented,
          "Roost does not know the checksum '%s'. Use one of %s"
              .formatted(name, List.of(values())));
    }
  }

  /** The one whose value is among these headers, if any. */
  static @Nullable Algorithm among(Collection<String> headers) throws Refusal {
    List<String> names =
        headers.stream()
            .map(name -> name.toLowerCase(Locale.ROOT))
            .filter(name -> name.startsWith(HEADER_START))
            .map(name -> name.substring(HEADER_START.length()))
            .filter(name -> !Set.of("algorithm", "type", "mode").contains(name))
            .distinct()
            .toList();
    if (names.size() > 1) {
      throw new Refusal(Code.InvalidRequest, "Send one checksum, not " + names);
    }
    return names.isEmpty() ? null : named(names.getFirst());
  }

  /** Stored checksums as elements of an answer. */
  static Xml addTo(Xml xml, Map<String, String> checksums) {
    for (Algorithm each : values()) {
      if (checksums.containsKey(each.header())) {
        xml.add(each.element(), checksums.get(each.header()));
      }
    }
    return checksums.containsKey(TYPE_HEADER)
        ? xml.add("ChecksumType", checksums.get(TYPE_HEADER))
        : xml;
  }

  String header() {
    return HEADER_START + name().toLowerCase(Locale.ROOT);
  }

  String element() {
    return "Checksum" + name();
  }

  /** Whether the checksum of a whole object follows from those of its parts. */
  boolean joins() {
    return crc != null;
  }

  byte[] join(byte[] first, byte[] second, long secondBytes) {
    long joined =
        Objects.requireNonNull(crc)
            .join(
                new BigInteger(1, first).longValue(),
                new BigInteger(1, second).longValue(),
                secondBytes);
    return S3Digests.bytesOf(joined, first.length);
  }

  MessageDigest start() {
    return S3Digests.start(name());
  }
}
