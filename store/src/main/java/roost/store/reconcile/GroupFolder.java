package roost.store.reconcile;

import static java.nio.file.StandardOpenOption.CREATE;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import roost.folders.WorkerFolder;
import roost.store.disk.Disk;
import roost.store.disk.LocalWorker;
import roost.store.reconcile.GroupPlanner.Copy;
import roost.wire.Frames;

/** One group's files, on all disks. Names that the store doesn't make are never touched. */
public final class GroupFolder {
  private static final String UNFINISHED = ".unfinished";

  /** From 1 up to {@link Frames#ID_LIMIT}. */
  private static final String ID = "[1-9][0-9]{0,8}|1[0-9]{9}";

  private static final Pattern GROUP_NAME = Pattern.compile(ID);

  private interface FileAction {
    void run(Path file) throws IOException;
  }

  private final LocalWorker localWorker;
  private final int group;
  private final Pattern blockName;

  GroupFolder(LocalWorker localWorker, int group) {
    this.localWorker = localWorker;
    this.group = group;
    blockName = Pattern.compile(group + "\\.(0|" + ID + ")(\\" + UNFINISHED + ")?");
  }

  /** The groups that have a folder on any disk, in rising order. */
  static List<Integer> groupsIn(LocalWorker localWorker) throws IOException {
    List<String> names = new ArrayList<>();
    for (Path disk : localWorker.folder().disks()) {
      names.addAll(localWorker.disk().call(() -> names(WorkerFolder.blocks(disk))));
    }
    return names.stream()
        .filter(GROUP_NAME.asMatchPredicate())
        .map(Integer::valueOf)
        .distinct()
        .sorted()
        .toList();
  }

  SortedMap<Long, Copy> list() throws IOException {
    return localWorker.disk().call(this::listNow);
  }

  Map<Long, Copy> list(Path disk) throws IOException {
    return localWorker.disk().call(() -> listOn(disk));
  }

  /** Durably, since after a power cut a file may have its full length and lack bytes within. */
  void markUnfinished(Path file) throws IOException {
    localWorker
        .disk()
        .run(() -> Files.write(marker(localWorker.makeFolderFor(file)), new byte[0], CREATE));
    syncEntries(file);
  }

  boolean isUnfinished(Path file) throws IOException {
    return localWorker.disk().call(() -> Files.exists(marker(file)));
  }

  /** The block's files on other disks: one that came back, or one that it has outgrown. */
  List<Path> copiesBeside(long block, Path file) throws IOException {
    List<Path> others = files(block).stream().filter(other -> !other.equals(file)).toList();
    return others.isEmpty()
        ? others
        : localWorker.disk().call(() -> others.stream().filter(Files::exists).toList());
  }

  /**
   * After a failed sync the page cache shows good frames that the disk may lack, also to the next
   * process. The marker's length records that, since a full disk can still change it.
   */
  void setFailedSync(Path blockFile, boolean failed) throws IOException {
    File marker = marker(blockFile).toFile();
    localWorker
        .disk()
        .run(
            () -> {
              try (RandomAccessFile file = new RandomAccessFile(marker, "rw")) {
                file.setLength(failed ? 1 : 0);
              }
            });
  }

  boolean hasFailedSync(Path file) throws IOException {
    return localWorker.disk().call(marker(file).toFile()::length) > 0;
  }

  /** This copy is whole, so any other can go. */
  void markFinished(long block, Path whole) throws IOException {
    for (Path file : files(block)) {
      if (!file.equals(whole)) {
        delete(file);
      }
    }
    localWorker.disk().run(() -> Files.deleteIfExists(marker(whole)));
  }

  void syncEntries(Path file) throws IOException {
    Disk.await(localWorker.disk().startSyncOfEntries(file));
  }

  void delete(long block) throws IOException {
    onEachFile(block, this::delete);
  }

  /** The marker goes last: a half-copied file must never be without it. */
  private void delete(Path file) throws IOException {
    localWorker.disk().run(() -> Files.deleteIfExists(file));
    if (localWorker.disk().call(() -> Files.exists(marker(file)))) {
      syncEntries(file);
      localWorker.disk().run(() -> Files.deleteIfExists(marker(file)));
    }
  }

  /** {@code onSuspect} takes offsets beside the holes that may be unreadable. */
  void punch(FolderPlan.Punch punch, LongConsumer onSuspect) throws IOException {
    onEachFile(
        punch.block(),
        file -> {
          if (localWorker.disk().call(() -> Files.exists(file))) {
            localWorker.disk().run(() -> Holes.punch(file, punch.holes(), onSuspect));
          }
        });
  }

  /** A failure on one disk must not keep purged bytes on another. */
  private void onEachFile(long block, FileAction action) throws IOException {
    IOException failure = null;
    for (Path file : files(block)) {
      try {
        action.run(file);
      } catch (IOException e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
  }

  /** Offsets within these ranges that have been punched. */
  List<Long> holesIn(long block, List<Range> ranges) {
    List<Long> holes = new ArrayList<>();
    for (Path file : files(block)) {
      try {
        holes.addAll(
            localWorker
                .disk()
                .call(() -> Files.exists(file) ? Holes.findIn(file, ranges) : List.<Long>of()));
      } catch (IOException unreadable) {
        // A read or the scrubber finds that.

      }
    }
    return holes;
  }

  void removeIfEmpty() throws IOException {
    for (Path disk : localWorker.folder().disks()) {
      try {
        localWorker.disk().run(() -> Files.deleteIfExists(WorkerFolder.group(disk, group)));
      } catch (DirectoryNotEmptyException ignored) {
        // What is left isn't ours.
      }
    }
  }

  /** A block that is on two disks counts as unfinished, since one of them is old. */
  private SortedMap<Long, Copy> listNow() throws IOException {
    SortedMap<Long, Copy> copies = new TreeMap<>();
    for (Path disk : localWorker.folder().disks()) {
      listOn(disk)
          .forEach(
              (block, copy) ->
                  copies.merge(
                      block, copy, (a, b) -> new Copy(Math.max(a.length(), b.length()), true)));
    }
    return copies;
  }

  private Map<Long, Copy> listOn(Path disk) throws IOException {
    Set<String> names = Set.copyOf(names(WorkerFolder.group(disk, group)));
    Map<Long, Copy> copies = new HashMap<>();
    for (String name : names) {
      Matcher parts = blockName.matcher(name);
      if (parts.matches()) {
        long block = Frames.blockId(group, Integer.parseInt(parts.group(1)));
        String own = Frames.blockName(block);
        long length = names.contains(own) ? length(WorkerFolder.block(disk, block)) : 0;
        copies.put(block, new Copy(length, names.contains(own + UNFINISHED)));
      }
    }
    return copies;
  }

  /**
   * A file that the disk can't even measure holds nothing, and casts no doubt on its neighbours.
   */
  private static long length(Path file) {
    return file.toFile().isFile() ? file.toFile().length() : 0;
  }

  private List<Path> files(long block) {
    return localWorker.folder().disks().stream()
        .map(disk -> WorkerFolder.block(disk, block))
        .toList();
  }

  private static Path marker(Path file) {
    return file.resolveSibling(file.getFileName() + UNFINISHED);
  }

  private static List<String> names(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.map(entry -> folder.relativize(entry).toString()).toList();
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (UncheckedIOException badSector) {
      throw badSector.getCause();
    }
  }
}
