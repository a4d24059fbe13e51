package roost.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.folders.Syncs;
import roost.folders.Trees;
import roost.folders.WorkerFolder;
import roost.wire.proto.Era;

/** Takes the bytes of a lost history out of use, once newer files have been given their ids. */
final class SetAside {
  static final String FOLDER = "set-aside";

  private static final Logger LOG = LoggerFactory.getLogger(SetAside.class);
  private static final Pattern BLOCK_FILE = Pattern.compile("[0-9]+\\.([0-9]{1,10})(\\..*)?");

  private SetAside() {}

  /**
   * Durably moves the blocks with these numbers to where only an operator deletes them. Kept
   * shuffles know files by their blocks, so they go. Nothing may be using the disk yet.
   */
  static void blocksOf(Era lost, Path disk) throws IOException {
    Path aside = disk.resolve(FOLDER).resolve(HexFormat.of().toHexDigits(lost.getLeader()));
    List<Path> files = filesOf(lost, disk);
    Set<Path> changed = new LinkedHashSet<>();
    for (Path file : files) {
      Files.createDirectories(aside);
      Files.move(file, aside.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
      changed.addAll(List.of(aside, disk.resolve(FOLDER), file.resolveSibling("")));
    }
    Trees.delete(WorkerFolder.kept(disk));
    changed.add(disk);
    for (Path folder : changed) {
      Syncs.sync(folder);
    }
    if (!files.isEmpty()) {
      LOG.error(
          "The metadata lost changes, and newer files have the ids of {} block files. They are now in {}",
          files.size(),
          aside);
    }
  }

  private static List<Path> filesOf(Era era, Path disk) throws IOException {
    try (Stream<Path> files = Files.walk(WorkerFolder.blocks(disk), 2)) {
      return files.filter(file -> isOf(era, file)).toList();
    } catch (NoSuchFileException e) {
      return List.of();
    }
  }

  private static boolean isOf(Era era, Path file) {
    Matcher name = BLOCK_FILE.matcher(String.valueOf(file.getFileName()));
    return name.matches()
        && era.getFirst() <= Long.parseLong(name.group(1))
        && Long.parseLong(name.group(1)) < era.getEnd();
  }
}
