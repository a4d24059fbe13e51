package roost.client;

/**
 * A file, or a folder, whose size is 0.
 *
 * @param owner empty if it has none
 * @param savedMillis when it was first saved, since 1970. 0 if a release without times stored it
 */
public record FileStatus(
    String path,
    boolean folder,
    long size,
    String owner,
    long savedMillis,
    FileChecksums checksums) {
  public FileStatus(String path, boolean folder, long size, String owner, long savedMillis) {
    this(path, folder, size, owner, savedMillis, FileChecksums.NONE);
  }
}
