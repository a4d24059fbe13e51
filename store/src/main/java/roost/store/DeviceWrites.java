package roost.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;

/** The kernel's count of the writes that a device has finished, for all processes. */
record DeviceWrites(Path statistics) implements LongSupplier {
  private static final int WRITES_COLUMN = 4;

  /** Asks the folder's disk, which reading the count never does. */
  static DeviceWrites under(Path folder) throws IOException {
    long device = (Long) Files.getAttribute(folder, "unix:dev");
    long major = (device >> 8) & 0xfff;
    long minor = (device & 0xff) | ((device >> 12) & 0xfff00);
    return new DeviceWrites(Path.of("/sys/dev/block", major + ":" + minor, "stat"));
  }

  /** Always 0 for a file system that names no device. */
  @Override
  public long getAsLong() {
    try {
      return Long.parseLong(Files.readString(statistics).trim().split(" +", -1)[WRITES_COLUMN]);
    } catch (IOException noDevice) {
      return 0;
    }
  }
}
