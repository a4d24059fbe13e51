package roost.client.tree;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;
import roost.client.Progress;
import roost.client.cluster.Pause;
import roost.client.cluster.RoostPaths;
import roost.wire.Numbers;

/**
 * Finds a tree's files and empty folders on several threads, following links. Work goes to a free
 * thread or is done on the spot, so nothing queues up, however wide the tree.
 */
final class LocalWalk implements AutoCloseable {
  private static final int SLICE_NAMES = 512;
  private static final int SLICE_PATH_CHARS = 128 << 10;
  private static final int SLICES_AHEAD = 256;

  private record Folder(
      Path source, String target, BasicFileAttributes attributes, @Nullable Folder parent) {
    boolean isWithin(Object key) {
      return key.equals(attributes.fileKey()) || (parent != null && parent.isWithin(key));
    }
  }

  private final Exclusions excluded;
  private final Skips skips;
  private final Progress progress;
  private final BoundedWork walkers;
  private final BoundedWork lead = new BoundedWork("put-walk", 1);

  /** An empty slice marks the end. */
  private final BlockingQueue<List<LocalFile>> slices = new ArrayBlockingQueue<>(SLICES_AHEAD);

  private boolean ended;

  LocalWalk(
      Path root, Exclusions excluded, String target, int threads, Skips skips, Progress progress)
      throws IOException {
    walkers = new BoundedWork("put-walk", threads);
    this.excluded = excluded;
    this.skips = skips;
    this.progress = progress;
    Folder top = new Folder(root, target, attributes(root), null);
    lead.start(
        () -> {
          try {
            list(top);
            walkers.finish();
          } finally {
            emit(List.of());
          }
        });
  }

  static BasicFileAttributes attributes(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class);
  }

  /** The next files, in no order. None are left when it is empty. */
  List<LocalFile> nextWave() throws IOException {
    // A folder that changes while it is listed may give a name twice.
    Map<String, LocalFile> files = new LinkedHashMap<>();
    long pathChars = 0;
    try {
      while (!ended
          && files.size() < WaveDriver.WAVE_FILES
          && pathChars < WaveDriver.WAVE_PATH_CHARS) {
        List<LocalFile> slice = slices.take();
        ended = slice.isEmpty();
        for (LocalFile file : slice) {
          files.put(file.target(), file);
          pathChars += file.target().length();
        }
      }
    } catch (InterruptedException e) {
      throw Pause.interrupted();
    }
    if (ended) {
      lead.finish();
    }
    return List.copyOf(files.values());
  }

  @Override
  public void close() {
    lead.close();
    walkers.close();
  }

  private void list(Folder folder) throws IOException {
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(folder.source())) {
      Iterator<Path> names = stream.iterator();
      if (!names.hasNext()) {
        emitItself(folder);
      }
      int most = Numbers.clamp(SLICE_PATH_CHARS / folder.target().length(), 1, SLICE_NAMES);
      while (names.hasNext()) {
        List<Path> slice = new ArrayList<>();
        while (slice.size() < most && names.hasNext()) {
          slice.add(names.next());
        }
        share(() -> examine(folder, slice));
      }
    } catch (FileSystemException e) {
      skips.add(folder.source(), Skips.reason(e));
      if (folder.parent() != null) {
        emitItself(folder.parent());
      }
    } catch (DirectoryIteratorException e) {
      skips.add(folder.source(), "listing it broke off: " + e.getMessage());
    }
  }

  private void examine(Folder folder, List<Path> slice) throws IOException {
    List<LocalFile> files = new ArrayList<>();
    long bytes = 0;
    int leftOut = 0;
    for (Path source : slice) {
      BasicFileAttributes found = excluded.names(source) ? null : usable(source, folder);
      if (found == null) {
        leftOut++;
        continue;
      }
      String target = RoostPaths.child(folder.target(), String.valueOf(source.getFileName()));
      if (found.isDirectory()) {
        share(() -> list(new Folder(source, target, found, folder)));
      } else {
        files.add(new LocalFile(new Source.OnDisk(source, found), target, false, found.size()));
        bytes += found.size();
      }
    }
    if (!files.isEmpty()) {
      progress.addFound(files.size(), bytes);
      emit(files);
    } else if (leftOut == slice.size()) {
      emitItself(folder);
    }
  }

  /** For a folder that may not come about as a parent. */
  private void emitItself(Folder folder) throws IOException {
    Source source = new Source.OnDisk(folder.source(), folder.attributes());
    emit(List.of(new LocalFile(source, folder.target(), true, 0)));
  }

  private @Nullable BasicFileAttributes usable(Path source, Folder folder) {
    try {
      BasicFileAttributes found = attributes(source);
      if (excluded.covers(source, found, skips)) {
        return null;
      } else if (!hasTextName(source)) {
        skips.add(source, "its name is not UTF-8");
      } else if (found.isOther()) {
        skips.add(source, "it is a pipe, a socket or a device");
      } else if (found.isDirectory()
          && found.fileKey() != null
          && folder.isWithin(found.fileKey())) {
        skips.add(source, "it is a link to a folder that holds it");
      } else {
        return found;
      }
    } catch (IOException e) {
      skips.add(source, Skips.reason(e));
    }
    return null;
  }

  /** Paths compare as bytes, so a name that decoding has mangled differs from its own text. */
  private static boolean hasTextName(Path file) {
    String name = String.valueOf(file.getFileName());
    try {
      return name.indexOf('\uFFFD') < 0 || file.resolveSibling(name).equals(file);
    } catch (InvalidPathException e) {
      return false;
    }
  }

  private void share(BoundedWork.Job job) throws IOException {
    Pause.failIfInterrupted();
    if (!walkers.tryStart(job)) {
      job.run();
    }
  }

  private void emit(List<LocalFile> slice) throws IOException {
    try {
      slices.put(slice);
    } catch (InterruptedException e) {
      throw Pause.interrupted();
    }
  }
}
