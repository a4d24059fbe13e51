package roost.meta.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import roost.meta.namespace.Children.Child;

/** One walk below a folder: depth first, in bytewise name order, in bounded memory. */
final class Walk {
  /** Deeper levels give up their cursors while the walk is below them. */
  private static final int MOST_OPEN_LEVELS = 16;

  /** So many files in a row suggest that many more follow. */
  private static final int LONG_RUN = 32;

  /** Takes the rest of a large folder, with all that is below it, off the walk's hands. */
  interface Shortcut {
    void take(long folder, String prefix, byte[] from) throws IOException;
  }

  private final Tree tree;
  private final boolean recursive;
  private final Tree.Visitor visitor;
  private final @Nullable Shortcut shortcut;

  Walk(Tree tree, boolean recursive, Tree.Visitor visitor, @Nullable Shortcut shortcut) {
    this.tree = tree;
    this.recursive = recursive;
    this.visitor = visitor;
    this.shortcut = shortcut;
  }

  void below(long top, String topPath) throws IOException {
    StringBuilder path = new StringBuilder(topPath.equals("/") ? "" : topPath);
    Deque<Level> levels = new ArrayDeque<>();
    levels.push(new Level(top, path.length()));
    try {
      while (!levels.isEmpty()) {
        Level level = levels.element();
        path.setLength(level.pathLength);
        Child folder = level.visitUpToFolder(path.append('/').toString());
        if (folder == null) {
          levels.pop().close();
        } else {
          if (levels.size() > MOST_OPEN_LEVELS) {
            level.close();
          }
          path.append(new String(folder.name, UTF_8));
          levels.push(new Level(folder.link.getFolder(), path.length()));
        }
      }
    } finally {
      levels.forEach(Level::close);
    }
  }

  /** A folder that the walk is inside of. */
  private final class Level {
    final long folder;
    final int pathLength;
    private byte[] from = Tree.FIRST_NAME;
    private @Nullable Children children;

    Level(long folder, int pathLength) {
      this.folder = folder;
      this.pathLength = pathLength;
    }

    /** Returns the folder to descend into, or null at the end of the level. */
    @Nullable Child visitUpToFolder(String prefix) throws IOException {
      int run = 0;
      for (Child child = next(); child != null; child = next()) {
        visitor.visit(prefix + new String(child.name, UTF_8), child.link);
        if (recursive && child.link.hasFolder()) {
          from = Children.after(child.name);
          return child;
        }
        if (shortcut != null && ++run == LONG_RUN) {
          shortcut.take(folder, prefix, Children.after(child.name));
          break;
        }
      }
      return null;
    }

    private @Nullable Child next() {
      if (children == null) {
        children = tree.children(folder, from);
      }
      return children.next();
    }

    /** Gives up the cursor. The next one starts at {@code from}. */
    void close() {
      if (children != null) {
        children.close();
        children = null;
      }
    }
  }
}
