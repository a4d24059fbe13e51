package roost.mount.fuse;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import roost.mount.fuse.Tree.Node;

/**
 * The numbers by which the kernel knows nodes. A number never passes to another node. Thread-safe.
 *
 * <p>The kernel may remember any number of them, so the least recently used are dropped here. It
 * then gets ESTALE, and looks the path up again. Folders have their own bound, so that a walk
 * through many files doesn't drop a shell's working folder.
 */
final class Inodes {
  static final long ROOT = 1;

  private static final int BYTES_OF_AN_ENTRY = 300;

  private final Node root = Node.folder("/", System.currentTimeMillis());
  private final Map<Node, Long> numbers = new HashMap<>();
  private final Recent files = new Recent();
  private final Recent folders = new Recent();
  private final long mostBytesOfAKind;
  private long lastNumber = ROOT;

  private final class Recent {
    final SequencedMap<Long, Node> nodes = new LinkedHashMap<>(16, 0.75f, true);
    long bytes;

    void add(long number, Node node) {
      nodes.put(number, node);
      bytes += bytesOf(node);
      while (bytes > mostBytesOfAKind) {
        Node oldest = nodes.firstEntry().getValue();
        nodes.remove(numbers.remove(oldest));
        bytes -= bytesOf(oldest);
      }
    }
  }

  Inodes(long mostBytes) {
    mostBytesOfAKind = mostBytes / 2;
  }

  synchronized long numberOf(Node node) {
    Recent kind = node.folder() ? folders : files;
    Long known = numbers.get(node);
    if (known != null) {
      var _ = kind.nodes.get(known); // Counts as a use.
      return known;
    }
    numbers.put(node, ++lastNumber);
    kind.add(lastNumber, node);
    return lastNumber;
  }

  synchronized @Nullable Node nodeOf(long number) {
    Node file = number == ROOT ? root : files.nodes.get(number);
    return file != null ? file : folders.nodes.get(number);
  }

  static long bytesOf(Node node) {
    return BYTES_OF_AN_ENTRY + 2L * node.path().length();
  }
}
