package roost.client.write;

import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import roost.wire.Checksums;
import roost.wire.proto.FileData;

/** Makes what is stored beside a new file's bytes and its CRC32C. */
public interface Description {
  /** Is shown all the file's bytes, in order. */
  default void update(byte[] bytes, int offset, int length) {}

  /** Is called once, at the close. Its fields join those of the stored file. */
  FileData finish();

  static Description md5() {
    MessageDigest md5 = Checksums.md5();
    return new Description() {
      @Override
      public void update(byte[] bytes, int offset, int length) {
        md5.update(bytes, offset, length);
      }

      @Override
      public FileData finish() {
        return FileData.newBuilder().setMd5(ByteString.copyFrom(md5.digest())).build();
      }
    };
  }
}
