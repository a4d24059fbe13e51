package roost.hadoop;

import java.io.BufferedInputStream;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.apache.hadoop.fs.FileChecksum;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.MD5MD5CRC32CastagnoliFileChecksum;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.DataOutputBuffer;
import org.apache.hadoop.io.MD5Hash;
import org.jspecify.annotations.Nullable;

/**
 * What HDFS gives by default for a file with blocks of the configured size: an MD5 of each block's
 * MD5 of its chunks' CRCs. Its bytes take a read of the file, which two of Roost's own need not.
 */
final class HdfsChecksum extends FileChecksum {
  static final int CHUNK_BYTES = 512;
  private static final long DEFAULT_BLOCK_BYTES = 128 << 20;

  private final FileSystem fs;
  private final Path file;
  private final long size;

  /** No CRC would do: all files that end with their own, as Zarr's chunks may, have the same. */
  private final byte @Nullable [] storedMd5;

  private final long blockBytes;

  HdfsChecksum(FileSystem fs, Path file, long size, byte @Nullable [] storedMd5) {
    this.fs = fs;
    this.file = file;
    this.size = size;
    this.storedMd5 = storedMd5;
    blockBytes = fs.getConf().getLongBytes("dfs.blocksize", DEFAULT_BLOCK_BYTES);
  }

  @Override
  public String getAlgorithmName() {
    return "MD5-of-" + chunksPerBlock() + "MD5-of-" + CHUNK_BYTES + "CRC32C";
  }

  @Override
  public int getLength() {
    return Integer.BYTES + Long.BYTES + MD5Hash.MD5_LEN;
  }

  @Override
  public byte[] getBytes() {
    try (InputStream in = new BufferedInputStream(fs.open(file), 64 << 10)) {
      DataOutputBuffer blocks = new DataOutputBuffer();
      for (long start = 0; start < size; start += blockBytes) {
        blocks.write(digestOfBlock(in));
      }
      // HDFS also digests the unused end of its buffer.
      MD5Hash digest = MD5Hash.digest(blocks.getData());
      return new MD5MD5CRC32CastagnoliFileChecksum(CHUNK_BYTES, chunksPerBlock(), digest)
          .getBytes();
    } catch (IOException unreadable) {
      // It equals no other, so the file is copied, and a source's failure is reported then.
      return new byte[0];
    }
  }

  private long chunksPerBlock() {
    return size > blockBytes ? blockBytes / CHUNK_BYTES : 0;
  }

  private byte[] digestOfBlock(InputStream in) throws IOException {
    MessageDigest md5 = MD5Hash.getDigester();
    byte[] chunk = new byte[CHUNK_BYTES];
    int count;
    for (long at = 0;
        at < blockBytes && (count = in.readNBytes(chunk, 0, CHUNK_BYTES)) > 0;
        at += count) {
      CRC32C crc = new CRC32C();
      crc.update(chunk, 0, count);
      md5.update(ByteBuffer.allocate(Integer.BYTES).putInt((int) crc.getValue()).array());
    }
    return md5.digest();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    if (!(other instanceof HdfsChecksum own)) {
      return super.equals(other);
    }
    if (storedMd5 != null && own.storedMd5 != null) {
      return Arrays.equals(storedMd5, own.storedMd5);
    }
    byte[] bytes = getBytes();
    return bytes.length > 0 && Arrays.equals(bytes, own.getBytes());
  }

  @Override
  public int hashCode() {
    return Long.hashCode(size);
  }

  @Override
  public void write(DataOutput out) throws IOException {
    out.write(getBytes());
  }

  @Override
  public void readFields(DataInput in) {
    throw new UnsupportedOperationException("It is only for comparing");
  }
}
