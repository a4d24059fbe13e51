package roost.faults.check;

import static java.util.stream.Collectors.joining;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import roost.faults.history.Op;
import roost.faults.history.Op.Kind;

/**
 * The specification: a namespace on which operations happen one at a time. A job's output counts as
 * one file, since it must appear in one step.
 */
record Names(
    SortedMap<String, String> contents, Set<Upload> uploads, Set<Upload> created, Guest guest) {
  static final Names EMPTY = new Names(new TreeMap<>(), Set.of(), Set.of(), Guest.SHUT_OUT);
  private static final String FOLDER = "";

  record Upload(String path, String value) {
    static Upload of(Op op) {
      return new Upload(op.path(), op.value());
    }

    boolean isEndedBy(Op op) {
      return op.kind() == Kind.REMOVE && (path + '/').startsWith(op.path() + '/');
    }
  }

  enum Guest {
    SHUT_OUT,
    READER,
    WITHDRAWN
  }

  /** Whether the operation could end as it did here. An uncertain one is taken as a success. */
  boolean allows(Op op) {
    boolean present = contents.containsKey(op.path());
    boolean hasTarget = op.kind() == Kind.MOVE || op.kind() == Kind.SNAPSHOT;
    boolean open = uploads.contains(Upload.of(op));
    boolean found = present || uploads.stream().anyMatch(upload -> upload.isEndedBy(op));
    return switch (op.outcome()) {
      case NOT_FOUND ->
          switch (op.kind()) {
            case COMPLETE, ABORT -> !open;
            case CLOSE -> !created.contains(Upload.of(op));
            default -> !found && !creates(op) && !op.writes();
          };
      case EXISTS -> hasTarget ? contents.containsKey(op.value()) : present;
      case DENIED -> guest != Guest.READER;
      default ->
          switch (op.kind()) {
            case WRITE, CLOSE, JOB -> !present;
            case UPLOAD, CREATE -> true;
            case ABORT -> open;
            case COMPLETE -> open && !present;
            case READ -> shows(op);
            case GUEST_READ -> guest == Guest.READER && shows(op);
            case LIST -> present && op.value().equals(listing(op.path()));
            case MOVE, SNAPSHOT -> present && !contents.containsKey(op.value());
            default -> found;
          };
    };
  }

  /** The namespace after a mutation that succeeds. */
  Names after(Op op) {
    Names next =
        new Names(
            new TreeMap<>(contents),
            new HashSet<>(uploads),
            new HashSet<>(created),
            guestAfter(op));
    switch (op.kind()) {
      case WRITE, JOB -> next.put(op.path(), op.value());
      case UPLOAD -> next.uploads.add(Upload.of(op));
      case ABORT -> next.uploads.remove(Upload.of(op));
      case CREATE -> {
        next.created.add(Upload.of(op));
        next.put(op.path().substring(0, op.path().lastIndexOf('/')), FOLDER);
      }
      case COMPLETE, CLOSE -> {
        next.created.remove(Upload.of(op));
        next.uploads.remove(Upload.of(op));
        next.put(op.path(), op.content());
      }
      case SNAPSHOT -> next.copy(op.path(), op.value());
      case TRASH -> next.remove(op.path());
      case MOVE -> {
        next.copy(op.path(), op.value());
        next.remove(op.path());
      }
      case REMOVE -> {
        next.uploads.removeIf(upload -> upload.isEndedBy(op));
        next.removeFromSnapshots(op);
        next.remove(op.path());
      }
      default -> {}
    }
    return next;
  }

  static boolean creates(Op op) {
    return op.saves() || op.kind() == Kind.JOB;
  }

  private boolean shows(Op read) {
    return read.value().equals(contents.get(read.path()));
  }

  private Guest guestAfter(Op op) {
    if (guest == Guest.WITHDRAWN) {
      return guest;
    }
    return switch (op.kind()) {
      case GRANT -> Guest.READER;
      case REVOKE -> Guest.SHUT_OUT;
      case WITHDRAW -> Guest.WITHDRAWN;
      default -> guest;
    };
  }

  private void copy(String from, String to) {
    SortedMap<String, String> tree = new TreeMap<>(below(from));
    tree.put(from, contents.get(from));
    tree.forEach((path, held) -> put(to + path.substring(from.length()), held));
  }

  private void remove(String path) {
    contents.remove(path);
    below(path).clear();
    created.removeIf(file -> file.path().startsWith(path + '/'));
  }

  private void removeFromSnapshots(Op purge) {
    String content = contents.getOrDefault(purge.path(), FOLDER);
    if (!content.equals(FOLDER)) {
      below(purge.area() + Op.FROZEN).values().removeIf(content::equals);
    }
  }

  private void put(String path, String content) {
    contents.put(path, content);
    for (int slash = path.indexOf('/', 1); slash > 0; slash = path.indexOf('/', slash + 1)) {
      contents.put(path.substring(0, slash), FOLDER);
    }
  }

  private SortedMap<String, String> below(String folder) {
    return contents.subMap(folder + '/', folder + (char) ('/' + 1));
  }

  private String listing(String folder) {
    return below(folder).entrySet().stream().map(Names::describe).collect(joining(" "));
  }

  private static String describe(Map.Entry<String, String> entry) {
    String content = entry.getValue();
    return entry.getKey() + (content.equals(FOLDER) ? "/" : "=" + content.split(":", 2)[0]);
  }
}
