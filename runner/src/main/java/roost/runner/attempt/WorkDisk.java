package roost.runner.attempt;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The disk of an attempt's folder, at one moment. Both sizes are 0 if they are not known.
 *
 * @param used whether the attempt has made that folder
 */
record WorkDisk(boolean used, long freeBytes, long totalBytes) {
  private static final long FULL_BYTES = 1 << 20;
  private static final int LOW_SHARE = 8;

  static WorkDisk of(Path folder) {
    boolean used = Files.exists(folder);
    File place = (used ? folder : folder.resolveSibling("")).toFile();
    return new WorkDisk(used, place.getUsableSpace(), place.getTotalSpace());
  }

  boolean isLow() {
    return freeBytes < totalBytes / LOW_SHARE;
  }

  boolean isFull() {
    return freeBytes < Math.min(FULL_BYTES, totalBytes);
  }
}
