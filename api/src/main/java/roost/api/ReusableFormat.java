package roost.api;

/**
 * An input format whose records Roost keeps beside the stored files, so that later jobs need not
 * read and decode those again. It pays where the records are far smaller than the files.
 *
 * <p>A split's records must depend only on its file's bytes, its range and {@link #version}, and
 * {@link #read} must have no other effect, since it may be skipped, or repeated after the job has
 * ended. A failed read is never kept.
 */
public interface ReusableFormat<R> extends InputFormat<R> {
  /**
   * The name under which a format's records are kept. A job's loader is named for its jar's
   * content.
   */
  static String formOf(ReusableFormat<?> format) {
    Class<?> type = format.getClass();
    return String.join(" ", type.getClassLoader().getName(), type.getName(), format.version());
  }

  /**
   * Must change with any argument that changes the records or their encoding. New code in a job's
   * jar needs no new version.
   */
  String version();

  /**
   * Encodes the records of one split, or decodes them again, in order and on one thread. So it may
   * keep state and reuse objects. The file may have been renamed in between: take its path and its
   * index from the split.
   */
  Codec<R> codec(Split split);
}
