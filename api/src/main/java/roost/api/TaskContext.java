package roost.api;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** What Roost offers a running attempt. */
public interface TaskContext {
  /** Counts the files that the input format accepted. */
  String FILES_READ = "files read";

  /** Counts the files that it did not. */
  String FILES_SKIPPED = "files skipped";

  /** This task's number among the job's maps or reduces, from 0. */
  int task();

  /** How many tasks this one's phase has. */
  int tasks();

  /**
   * False in all but the first {@link Pipeline#inPieces piece} of a part, or its first fragment.
   */
  default boolean startsPart() {
    return true;
  }

  /** Whether this reducer's main output and note go to the job's {@link Mender}. */
  default boolean isFragment() {
    return false;
  }

  /** The paths of the files that this task reads all or part of, in reading order. */
  default List<String> inputs() {
    return List.of();
  }

  /** The names of the job's references and attached files. */
  List<String> referenceNames();

  /** A read-only local copy of a reference or an attached file, by its base name. */
  Path reference(String name);

  /**
   * Builds a value once per machine and stage of a job, such as a parsed reference. Tasks on other
   * threads share it. A {@link BadInputException} from the builder reaches them all; after any
   * other failure, the next caller builds again.
   */
  <T> T shared(Class<T> type, Builder<T> builder) throws IOException;

  /**
   * Runs a reducer's set-up for some of the keys, which later tasks on this machine won't repeat.
   * Roost then doesn't take those keys for dear, and knows what moving them elsewhere costs.
   */
  default <T> T settingUp(Builder<T> setUp) throws IOException {
    return setUp.build();
  }

  /** Opens any file that the job's owner may read. Unlike a reference, it is not pinned. */
  InputStream open(String path) throws IOException;

  /** One of the job's input files, whole. Each call asks the scheduler, and any thread may call. */
  Split inputFile(FileId file) throws IOException;

  /**
   * The file of this name in the same folder as an input file, whole, as it was when the job was
   * submitted. A kept pipeline's format must {@link InputFormat#sideFiles list} it.
   */
  default Optional<Split> sideFile(Split file, String name) throws IOException {
    throw new UnsupportedOperationException("This context has no side files");
  }

  /**
   * A file such as {@code part-00003} that the tasks of the {@link StagedJob stage} before wrote,
   * or else those of the latest {@link Stage#lasting lasting} stage that has it.
   */
  default Split temporaryFile(String path) throws IOException {
    throw new UnsupportedOperationException("This context has no temporary files");
  }

  /**
   * A file at or below a path that was pinned with the job, as it was at submission. Unlike a
   * reference it is not copied, so it suits large files of which a task reads a little.
   */
  default Split pinnedFile(String path) throws IOException {
    throw new UnsupportedOperationException("This context has no pinned files");
  }

  /**
   * The same, if it is the expected file, and else a {@link BadInputException}. The mapper of a
   * {@link Pipeline#keep kept} pipeline may call this too, if its version holds that id.
   */
  default Split pinnedFile(String path, FileId expected) throws IOException {
    throw new UnsupportedOperationException("This context has no pinned files");
  }

  /**
   * Finds many {@link #pinnedFile pinned} and {@link #temporaryFile temporary} files at once, which
   * this task is about to open. Otherwise each is a request to the leader. It changes no result.
   */
  default void lookUp(List<String> pinned, List<String> temporary) throws IOException {}

  /**
   * In a mapper, the file that is being read. In a {@link Pipeline#keep kept} pipeline's reducer,
   * the file that gave the latest value.
   */
  FileId source();

  /** In a kept pipeline's reducer, the {@link Emitter#label label} of the latest value. */
  long label();

  /** What the job's {@link Gatherer} wrote, for reducers and the finisher. */
  InputStream gathered() throws IOException;

  /** This task's {@code part-*} file, for reducers and map-only tasks. Roost closes it. */
  OutputStream output() throws IOException;

  /** This task's {@code part-*} file in a folder below the job's output. */
  OutputStream output(String folder) throws IOException;

  /** Adds a file to the output, wherever {@link #output()} may. No other task may use its path. */
  default OutputStream create(String path) throws IOException {
    throw new UnsupportedOperationException("This context makes no files by name");
  }

  /** An empty local folder, which is removed when the attempt ends. */
  Path workFolder() throws IOException;

  /** Adds to a counter. Any thread may call it. */
  void count(String counter, long amount);

  /** Shows in the job's status, and counts as progress. Any thread may call it. */
  void status(String text);

  /** Says that the task is getting on, against its timeout. Any thread may call it. */
  default void progress() {}

  /** The heap that this task may use, in bytes. Its results must not depend on it. */
  long memory();

  /**
   * Says how much heap the job's {@link #shared} values and its tasks on this machine need at the
   * least, and waits until other jobs leave that. So do its later tasks, before their first shared
   * value. While none of them runs, those values may be dropped, and are then built again.
   */
  default void reserve(long bytes) throws IOException {}

  /** What the heap has beyond all jobs' reservations. Shared values may keep it. */
  default JobHeap heap() {
    return JobHeap.AMPLE;
  }

  /** Adds to the attempt's log, of which the end is kept. Any thread may call it. */
  void log(String line);

  /** Leaves up to 1 MiB for the job's {@link Finisher}. */
  void note(byte[] note);

  /** Builds a shared value. */
  @FunctionalInterface
  interface Builder<T> {
    T build() throws IOException;
  }
}
