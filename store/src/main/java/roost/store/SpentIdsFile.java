package roost.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.folders.Syncs;
import roost.wire.proto.Era;
import roost.wire.proto.SpentIds;

/** One disk's copy of an {@link IdMemory}: a mark, a CRC32C, and the message that it covers. */
final class SpentIdsFile {
  static final String NAME = "spent-ids";

  private static final Logger LOG = LoggerFactory.getLogger(SpentIdsFile.class);

  /** No message starts so, even after a flipped bit. */
  private static final byte[] MARK = "\0\0\0IDS".getBytes(US_ASCII);

  private static final int HEADER_BYTES = MARK.length + Integer.BYTES;

  private SpentIdsFile() {}

  /** Empty if the file is missing or damaged. Other disks and workers know the same ids. */
  static SpentIds read(Path folder) {
    Path file = folder.resolve(NAME);
    try {
      return parse(Files.readAllBytes(file));
    } catch (NoSuchFileException e) {
      return SpentIds.getDefaultInstance();
    } catch (IOException e) {
      LOG.warn("{} is damaged, and will be written anew: {}", file, e.getMessage());
      return SpentIds.getDefaultInstance();
    }
  }

  static void write(Path folder, SpentIds ids) throws IOException {
    Syncs.replace(folder.resolve(NAME), withHeader(ids.toByteArray()));
  }

  private static SpentIds parse(byte[] stored) throws IOException {
    if (stored.length < HEADER_BYTES
        || !Arrays.equals(stored, 0, MARK.length, MARK, 0, MARK.length)) {
      return withoutChecksum(SpentIds.parseFrom(stored));
    }
    byte[] message = Arrays.copyOfRange(stored, HEADER_BYTES, stored.length);
    if (!Arrays.equals(stored, withHeader(message))) {
      throw new IOException("its checksum is wrong");
    }
    return SpentIds.parseFrom(message);
  }

  /** As earlier releases wrote it. Its block horizon is left to the eras, which can be checked. */
  private static SpentIds withoutChecksum(SpentIds ids) throws IOException {
    int end = 0;
    for (Era era : ids.getErasList()) {
      if (era.getFirst() < end || era.getEnd() <= era.getFirst()) {
        throw new IOException("its eras are out of order");
      }
      end = era.getEnd();
    }
    if (end > ids.getHorizon().getBlock()) {
      throw new IOException("an era lies beyond its horizon");
    }
    return ids.toBuilder()
        .setHorizon(ids.getHorizon().toBuilder().setBlock(end))
        .clearAppliedIndex()
        .build();
  }

  private static byte[] withHeader(byte[] message) {
    CRC32C crc = new CRC32C();
    crc.update(message);
    return ByteBuffer.allocate(HEADER_BYTES + message.length)
        .put(MARK)
        .putInt((int) crc.getValue())
        .put(message)
        .array();
  }
}
