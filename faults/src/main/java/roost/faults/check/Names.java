package roost.faults.check;

import static java.util.stream.Collectors.joining;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import roost.faults.history.Op;
import roost.faults.history.Op.Kind;

/**
 * The specification: a namespace on which operations happen one at a time. A job's output counts as
 * one file, since it must appear in one step.
 */
record Names(SortedMap<String, String> contents) {
  static final Names EMPTY = new Names(new TreeMap<>());
  private static final String FOLDER = "";

  /** Whether the operation could end as it did here. An uncertain one is taken as a success. */
  boolean allows(Op op) {
    boolean present = contents.containsKey(op.path());
    return switch (op.outcome()) {
      case NOT_FOUND -> !present && !creates(op);
      case EXISTS -> op.kind() == Kind.MOVE ? contents.containsKey(op.value()) : present;
      default ->
          switch (op.kind()) {
            case WRITE, JOB -> !present;
            case READ -> op.value().equals(contents.get(op.path()));
            case LIST -> present && op.value().equals(listing(op.path()));
            case MOVE -> present && !contents.containsKey(op.value());
            default -> present;
          };
    };
  }

  /** The namespace after a mutation that succeeds. */
  Names after(Op op) {
    Names next = new Names(new TreeMap<>(contents));
    if (creates(op)) {
      next.put(op.path(), op.value());
      return next;
    }
    SortedMap<String, String> tree = new TreeMap<>(below(op.path()));
    tree.put(op.path(), contents.get(op.path()));
    next.contents.keySet().removeAll(tree.keySet());
    if (op.kind() == Kind.MOVE) {
      tree.forEach((path, held) -> next.put(op.value() + path.substring(op.path().length()), held));
    }
    return next;
  }

  static boolean creates(Op op) {
    return op.kind() == Kind.WRITE || op.kind() == Kind.JOB;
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
