package roost.runner.attempt;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import roost.folders.DiskWatch;
import roost.folders.SpaceLedger;
import roost.wire.proto.AttemptFailure;

/** What an attempt may have put on its worker's disks by itself, for when it fails. */
final class OwnFiles {
  private static final List<Path> TEMPORARY = List.of(Path.of("/tmp"), Path.of("/var/tmp"));

  private final OptionalLong writtenBefore =
      DiskWatch.writtenBy(ProcessHandle.current(), Long::sum);

  /**
   * Adds what the attempt may have removed again. A disk's last bytes can fill too quickly for the
   * ledger to see, so an attempt that wrote more than those is believed here.
   */
  AttemptFailure complete(AttemptFailure.Builder failure, List<SpaceLedger.Gauge> disks) {
    if (!failure.hasUnprovenBytes()) {
      return failure.build();
    }
    long most = mostBytes();
    for (SpaceLedger.Gauge disk : disks) {
      if (disk.isLow() && disk.freeBytes() <= Math.min(most, SpaceLedger.MARGIN_BYTES)) {
        return failure
            .setBlame(AttemptFailure.Blame.SPACE)
            .clearUnprovenBytes()
            .setLocalBytes(failure.getLocalBytes() + disk.freeBytes())
            .setWrittenBytes(failure.getWrittenBytes() + disk.freeBytes())
            .build();
      }
    }
    return failure.setUnprovenBytes(most).build();
  }

  /** No more can be the attempt's than its runner has written since it began. */
  private long mostBytes() {
    OptionalLong written = DiskWatch.writtenBy(ProcessHandle.current(), Long::sum);
    return written.isPresent() && writtenBefore.isPresent()
        ? written.getAsLong() - writtenBefore.getAsLong()
        : Long.MAX_VALUE;
  }

  /**
   * What stands in for the machine's temporary folders, beside these folders of a job. Only there
   * are they free of mounts, such as that of a worker's folder under /tmp.
   */
  static List<Path> ownTemporaryFolders(List<Path> jobFolders) {
    return jobFolders.stream()
        .flatMap(folder -> Stream.ofNullable(folder.resolveSibling("").toFile().listFiles()))
        .flatMap(Stream::of)
        .map(File::toPath)
        .filter(sibling -> TEMPORARY.stream().anyMatch(each -> standsIn(sibling, each)))
        .toList();
  }

  private static boolean standsIn(Path folder, Path temporary) {
    try {
      return !folder.equals(temporary) && Files.isSameFile(folder, temporary);
    } catch (IOException e) {
      return false;
    }
  }
}
