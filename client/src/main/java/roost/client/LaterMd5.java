package roost.client;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.List;
import java.util.zip.CRC32C;
import roost.wire.Checksums;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.ChangeObject;
import roost.wire.proto.Command;
import roost.wire.proto.Describe;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FileData;
import roost.wire.proto.GroupLocation;

/** Makes the MD5 of a file whose writer could not, and stores it for the next one who asks. */
public final class LaterMd5 {
  private static final int BUFFER_BYTES = 256 << 10;

  private LaterMd5() {}

  /** Reads the whole file. Fails with CORRUPT if that has not the CRC32C that its writer made. */
  public static ByteString read(RoostClient client, Entry file, List<GroupLocation> locations)
      throws IOException {
    FileData data = file.getData();
    MessageDigest md5 = Checksums.md5();
    CRC32C crc = new CRC32C();
    byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, data.getSize() + 1)];
    try (RoostInputStream in = client.open(data, locations, new ReadMeter())) {
      for (int count = in.read(buffer); count >= 0; count = in.read(buffer)) {
        md5.update(buffer, 0, count);
        crc.update(buffer, 0, count);
      }
    }
    if (data.hasCrc32C() && data.getCrc32C() != (int) crc.getValue()) {
      throw new RoostException(
          ErrorCode.CORRUPT, file.getPath() + " does not have the CRC32C that its writer made");
    }
    return ByteString.copyFrom(md5.digest());
  }

  /** Does nothing if this client may not change the file, or the file has gone. */
  public static void store(RoostClient client, Entry file, ByteString md5) throws IOException {
    Describe.Builder describe = Describe.newBuilder().setLaterMd5(md5);
    describe.setFirst(Frames.firstExtent(file.getData()));
    ChangeObject.Builder change = ChangeObject.newBuilder().setPath(file.getPath());
    try {
      client.meta().mutate(Command.newBuilder().setChangeObject(change.setDescribe(describe)));
    } catch (RoostException e) {
      if (e.code() != ErrorCode.DENIED && e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
    }
  }
}
