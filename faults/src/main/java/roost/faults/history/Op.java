package roost.faults.history;

/**
 * One line of the record: something that was asked for between two instants, and what came of it.
 *
 * @param start microseconds since 1970, on a clock that never steps
 * @param value what was sent or received; see {@link Kind}
 * @param detail an error's text, or a remark
 */
public record Op(
    long start, long end, Kind kind, String path, String value, Outcome outcome, String detail) {

  /** The name of the folder in which an area keeps its snapshots. */
  public static final String FROZEN = "/frozen";

  public enum Kind {
    /** The value is the content, as {@code size:digest}. */
    WRITE,
    /** Opens an upload in parts. The value is its content and its number, as {@code content#7}. */
    UPLOAD,
    /** Sends and saves the upload with the same value. */
    COMPLETE,
    /** Ends the upload with the same value. */
    ABORT,
    /** Hadoop opens a file, and makes its folders. The value is as for an upload. */
    CREATE,
    /** Saves the file with the same value, unless its folder has gone since. */
    CLOSE,
    /** The value is the content of a file, or the summary of a job's output. */
    READ,
    /** The value is all that lies below, in order, as {@code folder/} and {@code file=size}. */
    LIST,
    /** The value is the target. */
    MOVE,
    /** A purge, which also ends the uploads there, and takes a file out of the snapshots. */
    REMOVE,
    /** A plain removal, which leaves them as they are. */
    TRASH,
    /** The path is the source. The value is where it is frozen. */
    SNAPSHOT,
    /** Lets the area's guest read it. The value is her name. */
    GRANT,
    REVOKE,
    WITHDRAW,
    /** A read by that guest. */
    GUEST_READ,
    /** The path is the output. The value is the summary of a failure-free run's output. */
    JOB,
    /** The value is the source's files, as {@code name=content}. A read gives those it found. */
    IMPORT,
    /** The path names the fault. The value is a {@link Demand} if service must go on. */
    FAULT,
    /** The path is a job. The value is how many in 100 of its maps ran again during a fault. */
    RERUNS,
    /** The path says what had to become true, such as a healthy fsck. */
    CONDITION
  }

  public enum Outcome {
    OK,
    NOT_FOUND,
    EXISTS,
    /** A guest lacked the right. */
    DENIED,
    /** Exit code 5: nothing changed. */
    REFUSED,
    /** A write that was never closed, or a job that was cancelled. */
    ABANDONED,
    /** Exit code 6: it takes effect once, at any later time, or never. */
    UNKNOWN,
    /** Any other error. It promises no more than UNKNOWN. */
    FAILED,
    /** It had not returned when the run ended. */
    HUNG;

    public boolean uncertain() {
      return this == UNKNOWN || this == FAILED || this == HUNG;
    }
  }

  public boolean is(Kind wanted, Outcome result) {
    return kind == wanted && outcome == result;
  }

  public boolean byClient() {
    return kind != Kind.FAULT && kind != Kind.RERUNS && kind != Kind.CONDITION;
  }

  /** A call that a client waits for, as against a job. */
  public boolean isCall() {
    return byClient() && kind != Kind.JOB && kind != Kind.IMPORT;
  }

  public boolean reads() {
    return kind == Kind.READ || kind == Kind.GUEST_READ;
  }

  public boolean writes() {
    return saves() || kind == Kind.UPLOAD || kind == Kind.CREATE;
  }

  public boolean saves() {
    return kind == Kind.WRITE || kind == Kind.COMPLETE || kind == Kind.CLOSE;
  }

  /** What a read of the file that this makes must give. */
  public String content() {
    return saves() && kind != Kind.WRITE ? value.substring(0, value.indexOf('#')) : value;
  }

  public boolean mutates() {
    return byClient() && !reads() && kind != Kind.LIST;
  }

  /** The first name of the path. No operation spans two areas, so each is checked alone. */
  public String area() {
    int slash = path.indexOf('/', 1);
    return slash < 0 ? path : path.substring(0, slash);
  }
}
