package roost.store.reconcile;

import java.io.IOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import roost.store.disk.Disk;
import roost.store.disk.Site;
import roost.store.reconcile.GroupPlanner.Copy;
import roost.wire.Frames;

/** One group's files. Names that the store doesn't make are never touched. */
public final class GroupFolder {
  private static final String UNFINISHED = ".unfinished";
  private static final Pattern GROUP_NAME = Pattern.compile("[1-9][0-9]{0,8}");

  private final Site site;
  private final int group;
  private final Path path;
  private final Pattern blockName;

  GroupFolder(Site site, int group) {
    this.site = site;
    this.group = group;
    path = site.folder().group(group);
    blockName = Pattern.compile(group + "\\.(0|[1-9][0-9]{0,8})(\\" + UNFINISHED + ")?");
  }

  /** The groups that have a folder, in rising order. */
  public static List<Integer> groupsIn(Site site, Path parent) throws IOException {
    return site.disk().call(() -> names(parent)).stream()
        .filter(GROUP_NAME.asMatchPredicate())
        .map(Integer::valueOf)
        .sorted()
        .toList();
  }

  Path file(long block) {
    return site.folder().block(block);
  }

  SortedMap<Long, Copy> list() throws IOException {
    return site.disk().call(this::listNow);
  }

  /** Durably, since after a power cut a file may have its full length and lack bytes within. */
  void markUnfinished(long block) throws IOException {
    site.disk()
        .run(
            () -> {
              Files.createDirectories(path);
              Files.write(marker(block), new byte[0]);
            });
    syncEntries(block);
  }

  boolean isUnfinished(long block) throws IOException {
    return site.disk().call(() -> Files.exists(marker(block)));
  }

  void markFinished(long block) throws IOException {
    site.disk().run(() -> Files.deleteIfExists(marker(block)));
  }

  void syncEntries(long block) throws IOException {
    Disk.await(site.disk().startSyncOfEntries(file(block)));
  }

  /** The marker goes last: a half-copied file must never be without it. */
  void delete(long block) throws IOException {
    site.disk().run(() -> Files.deleteIfExists(file(block)));
    if (isUnfinished(block)) {
      syncEntries(block);
      markFinished(block);
    }
  }

  void punch(Plan.Punch punch) throws IOException {
    site.disk().run(() -> Holes.punch(file(punch.block()), punch.holes()));
  }

  void removeIfEmpty() throws IOException {
    removeIfEmpty(site, path);
  }

  static void removeIfEmpty(Site site, Path folder) throws IOException {
    try {
      site.disk().run(() -> Files.deleteIfExists(folder));
    } catch (DirectoryNotEmptyException ignored) {
      // What is left isn't ours.
    }
  }

  private SortedMap<Long, Copy> listNow() throws IOException {
    Set<String> names = Set.copyOf(names(path));
    SortedMap<Long, Copy> copies = new TreeMap<>();
    for (String name : names) {
      Matcher parts = blockName.matcher(name);
      if (parts.matches()) {
        long block = Frames.blockId(group, Integer.parseInt(parts.group(1)));
        String own = Frames.blockName(block);
        long length = names.contains(own) ? Files.size(file(block)) : 0;
        copies.put(block, new Copy(length, names.contains(own + UNFINISHED)));
      }
    }
    return copies;
  }

  private Path marker(long block) {
    return path.resolve(Frames.blockName(block) + UNFINISHED);
  }

  private static List<String> names(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.map(entry -> folder.relativize(entry).toString()).toList();
    } catch (NoSuchFileException e) {
      return List.of();
    }
  }
}
