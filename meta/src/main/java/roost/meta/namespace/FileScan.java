package roost.meta.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import roost.meta.namespace.Children.Child;
import roost.meta.stored.Link;
import roost.wire.proto.NamedFile;

/**
 * Hands a tree's files to the caller in walk order. The caller's thread only finds the large
 * folders. Other threads read them, several at once, a stretch at a time.
 */
public final class FileScan {
  private static final int STRETCH_LINKS = 4096;
  private static final int MOST_PENDING = 16;

  private record Found(String path, Link link) {}

  /**
   * Links in order. A folder among them has not been walked yet.
   *
   * @param rest reads the stretch that follows in the same folder, if there is one
   */
  private record Stretch(List<Found> links, @Nullable Supplier<Stretch> rest) {}

  private final Tree tree;
  private final Executor readers;
  private final Consumer<NamedFile> files;
  private final Deque<CompletableFuture<Stretch>> pending = new ArrayDeque<>();
  private List<Found> visited = new ArrayList<>();

  private FileScan(Tree tree, Executor readers, Consumer<NamedFile> files) {
    this.tree = tree;
    this.readers = readers;
    this.files = files;
  }

  public static void run(Tree tree, FilePath start, Executor readers, Consumer<NamedFile> files)
      throws IOException {
    FileScan scan = new FileScan(tree, readers, files);
    tree.walk(start, true, scan::visit, scan::readAhead);
    scan.queueVisited();
    scan.deliverUntil(0);
  }

  private void visit(String path, Link link) throws IOException {
    if (link.hasFile()) {
      visited.add(new Found(path, link));
      if (visited.size() == STRETCH_LINKS) {
        queueVisited();
      }
    }
  }

  private void queueVisited() throws IOException {
    pending.add(CompletableFuture.completedFuture(new Stretch(visited, null)));
    visited = new ArrayList<>();
    deliverUntil(MOST_PENDING);
  }

  private void readAhead(long folder, String prefix, byte[] from) throws IOException {
    queueVisited();
    pending.add(CompletableFuture.supplyAsync(() -> read(folder, prefix, from), readers));
  }

  private Stretch read(long folder, String prefix, byte[] from) {
    List<Found> links = new ArrayList<>();
    try (Children children = tree.children(folder, from)) {
      for (Child child = children.next(); child != null; child = children.next()) {
        if (links.size() == STRETCH_LINKS) {
          byte[] name = child.name;
          return new Stretch(links, () -> read(folder, prefix, name));
        }
        links.add(new Found(prefix + new String(child.name, UTF_8), child.link));
      }
    }
    return new Stretch(links, null);
  }

  private void deliverUntil(int left) throws IOException {
    while (pending.size() > left) {
      Stretch stretch = pending.remove().join();
      if (stretch.rest != null) {
        pending.addFirst(CompletableFuture.supplyAsync(stretch.rest, readers));
      }
      for (Found found : stretch.links) {
        if (found.link.hasFolder()) {
          new Walk(tree, true, this::deliver, null).below(found.link.getFolder(), found.path);
        } else {
          deliver(found.path, found.link);
        }
      }
    }
  }

  private void deliver(String path, Link link) {
    if (link.hasFile()) {
      files.accept(NamedFile.newBuilder().setPath(path).setData(link.getFile()).build());
    }
  }
}
