package roost.worker;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import roost.wire.proto.Attach;

/** What the scheduler needs to know of a worker's disks to weigh a job's share of them. */
final class DiskFacts {
  private DiskFacts() {}

  static Attach of(List<Path> disks) {
    return Attach.newBuilder()
        .setDisks(disks.size())
        .setDiskBytes(disks.stream().mapToLong(disk -> disk.toFile().getTotalSpace()).sum())
        .addAllDevices(disks.stream().flatMap(DiskFacts::deviceOf).toList())
        .build();
  }

  private static Stream<Long> deviceOf(Path disk) {
    try {
      return Stream.of((Long) Files.getAttribute(disk, "unix:dev"));
    } catch (IOException e) {
      // It has no size either. The store deals with a disk that fails.
      return Stream.empty();
    }
  }
}
