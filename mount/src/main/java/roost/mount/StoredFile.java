package roost.mount;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import roost.client.FileRange;
import roost.client.FileReader;
import roost.client.RangeScan;
import roost.client.ReadMeter;
import roost.client.RoostClient;
import roost.mount.fuse.Tree;
import roost.wire.proto.FileData;
import roost.wire.proto.GroupLocation;

/** An open file. It goes by its extents, so it keeps its bytes whatever becomes of its name. */
public final class StoredFile implements Tree.Content {
  private static final long FRESH_NANOS = Duration.ofSeconds(1).toNanos();

  private final Readers readers;
  private final RoostClient client;
  private final FileData data;
  private final List<GroupLocation> locations;
  private final ReadMeter meter;
  private volatile long confirmedNanos = System.nanoTime();

  public StoredFile(
      Readers readers,
      RoostClient client,
      FileData data,
      List<GroupLocation> locations,
      ReadMeter meter) {
    this.readers = readers;
    this.client = client;
    this.data = data;
    this.locations = locations;
    this.meter = meter;
  }

  @Override
  public void read(long position, ByteBuffer into) throws IOException {
    readers.read(this, position, into);
  }

  /** The workers check rights, so this reads the last frame, which is usually the shortest. */
  @Override
  public void confirm() throws IOException {
    long now = System.nanoTime();
    if (size() > 0 && now - confirmedNanos > FRESH_NANOS) {
      reader().read(size() - 1, new byte[1], 0, 1);
      confirmedNanos = now;
    }
  }

  long size() {
    return data.getSize();
  }

  FileReader reader() {
    return client.reader(data, locations, meter, false);
  }

  RangeScan scan(long start, long end) {
    return client.scan(List.of(new FileRange(data, start, end)), locations, meter);
  }

  @Override
  public void close() {
    readers.close(this);
  }
}
