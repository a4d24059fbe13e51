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
  /** The name under which a format's records are kept. */
  static String formOf(ReusableFormat<?> format) {
    return format.getClass().getName() + " " + format.version();
  }

  /** Must change whenever the records or their encoding would, by new code or by an argument. */
  String version();

  /**
   * Encodes the records of one split, or decodes them again, in order and on one thread. So it may
   * keep state and reuse objects. The file may have been renamed in between: take its path and its
   * index from the split.
   */
  Codec<R> codec(Split split);
}
