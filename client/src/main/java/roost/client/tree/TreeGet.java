package roost.client.tree;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import roost.client.FileRange;
import roost.client.FileReader;
import roost.client.Progress;
import roost.client.RangeScan;
import roost.client.ReadMeter;
import roost.client.cluster.EntrySpool;
import roost.client.cluster.EntryStream;
import roost.client.cluster.Namespace;
import roost.client.cluster.RoostPaths;
import roost.client.read.BlockReader;
import roost.client.read.ReadScope;
import roost.wire.RoostException;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;

/** One get. It checks the whole listing first, and then copies waves of files in block order. */
public record TreeGet(Namespace namespace, BlockReader reader, Progress progress) {
  private static final int WAVE_FILES = 32 << 10;
  private static final int THREADS = 12;
  private static final long RUN_BYTES = 32 << 20;

  /** Each may take a request of its own, and a job's file has one from each of its pieces. */
  private static final int RUN_EXTENTS = 1024;

  private static final long PROGRESS_BYTES = 4 << 20;
  private static final int LONGEST_LOCAL_NAME = 255;
  private static final int LONGEST_LOCAL_PATH = 4095;
  private static final String DRAFT_PREFIX = ".roost-";

  record Wanted(Path target, FileData data) {
    Extent start() {
      return data.getExtentsCount() == 0 ? Extent.getDefaultInstance() : data.getExtents(0);
    }
  }

  public void get(String path, Path local) throws IOException {
    long savedBefore = progress.filesSaved();
    try {
      checkAndCopy(path, local);
    } catch (RoostException e) {
      long saved = progress.filesSaved() - savedBefore;
      if (saved == 0) {
        throw e;
      }
      // The other codes promise that nothing changed.
      ErrorCode code =
          e.code() == ErrorCode.ALREADY_EXISTS || e.code() == ErrorCode.CORRUPT
              ? e.code()
              : ErrorCode.INTERNAL;
      throw new RoostException(
          code,
          "%s\n%d file(s) were saved in %s, each whole.".formatted(e.getMessage(), saved, local),
          e);
    }
  }

  private void checkAndCopy(String path, Path local) throws IOException {
    try (EntryStream entries = namespace.listToRead(path, true)) {
      Entry first = entries.next();
      if (first != null && first.getPath().equals(path)) {
        checkFree(local, false);
        checkLength(local, first);
        Files.createDirectories(local.toAbsolutePath().resolveSibling(""));
        progress.addFound(1, first.getData().getSize());
        copy(List.of(new Wanted(local, first.getData())), scope(entries));
        return;
      }
      boolean merging = Files.isDirectory(local);
      if (!merging) {
        checkFree(local, false);
      }
      try (EntrySpool spool = new EntrySpool()) {
        for (Entry entry = first; entry != null; entry = entries.next()) {
          Path target = target(local, path, entry);
          checkLength(target, entry);
          if (merging) {
            checkFree(target, entry.getFolder());
          }
          progress.addFound(entry.getFolder() ? 0 : 1, entry.getData().getSize());
          spool.add(entry);
        }
        copyTree(spool, path, local, scope(entries));
      }
    }
  }

  private ReadScope scope(EntryStream entries) {
    return new ReadScope(reader, entries.locations(), new ReadMeter());
  }

  private static Path target(Path local, String root, Entry entry) throws RoostException {
    String relative = RoostPaths.below(root, entry.getPath());
    String padded = "/" + relative + "/";
    try {
      if (!padded.contains("/../") && !padded.contains("/./") && !padded.contains("//")) {
        return local.resolve(relative);
      }
    } catch (InvalidPathException ignored) {
      // Refused below.
    }
    throw new RoostException(
        ErrorCode.INTERNAL,
        entry.getPath() + " can't be a local name. Rename it first. Nothing was copied.");
  }

  /** Roost's names and paths may be longer than Linux's. */
  private static void checkLength(Path target, Entry entry) throws RoostException {
    Path draft = target.resolveSibling(DRAFT_PREFIX + Long.toHexString(-1));
    if (bytes(target.getFileName()) > LONGEST_LOCAL_NAME
        || bytes(target) > LONGEST_LOCAL_PATH
        || (!entry.getFolder() && bytes(draft) > LONGEST_LOCAL_PATH)) {
      throw new RoostException(
          ErrorCode.INTERNAL,
          "%s is too long for a local disk, where a name has up to %d bytes and a path %d. Rename it first. Nothing was copied."
              .formatted(entry.getPath(), LONGEST_LOCAL_NAME, LONGEST_LOCAL_PATH));
    }
  }

  private static int bytes(@Nullable Path path) {
    return String.valueOf(path).getBytes(UTF_8).length;
  }

  /** A link is in the way even if it leads to a folder, since that lies outside the target. */
  private static void checkFree(Path target, boolean folder) throws RoostException {
    if (Files.exists(target, NOFOLLOW_LINKS)
        && !(folder && Files.isDirectory(target, NOFOLLOW_LINKS))) {
      throw taken(target);
    }
  }

  private static RoostException taken(Path target) {
    return new RoostException(
        ErrorCode.ALREADY_EXISTS,
        target + " already exists, and get never overwrites. Remove it or choose another path.");
  }

  private void copyTree(EntrySpool listing, String path, Path local, ReadScope scope)
      throws IOException {
    Files.createDirectories(local);
    try (BoundedWork work = new BoundedWork("get", THREADS)) {
      List<Wanted> wave = new ArrayList<>();
      for (Entry entry; (entry = listing.next()) != null; ) {
        Path target = target(local, path, entry);
        if (entry.getFolder()) {
          Files.createDirectories(target);
        } else {
          wave.add(new Wanted(target, entry.getData()));
        }
        if (wave.size() == WAVE_FILES) {
          start(wave, scope, work);
          wave = new ArrayList<>();
        }
      }
      start(wave, scope, work);
      work.finish();
    }
  }

  private void start(List<Wanted> wave, ReadScope scope, BoundedWork work) throws IOException {
    List<List<Wanted>> runs = runsOf(wave);
    // Neighbouring runs are on the same disks.
    Collections.shuffle(runs);
    for (List<Wanted> run : runs) {
      work.start(() -> copy(run, scope));
    }
  }

  /** Sorts a wave, and cuts it into what one thread copies at a time. */
  static List<List<Wanted>> runsOf(List<Wanted> wave) {
    wave.sort(
        Comparator.comparing(
            Wanted::start,
            Comparator.comparingLong(Extent::getBlock).thenComparingLong(Extent::getOffset)));
    List<List<Wanted>> runs = new ArrayList<>();
    for (int first = 0; first < wave.size(); ) {
      int end = first;
      int extents = 0;
      for (long bytes = 0; end < wave.size() && bytes < RUN_BYTES && extents < RUN_EXTENTS; ) {
        FileData file = wave.get(end++).data();
        bytes += file.getSize();
        extents += Math.max(1, file.getExtentsCount());
      }
      runs.add(wave.subList(first, end));
      first = end;
    }
    return runs;
  }

  private void copy(List<Wanted> run, ReadScope scope) throws IOException {
    List<FileRange> ranges = new ArrayList<>();
    for (Wanted file : run) {
      ranges.add(FileRange.whole(file.data()));
    }
    String draftName = DRAFT_PREFIX + Long.toHexString(ThreadLocalRandom.current().nextLong());
    int saved = 0;
    try (RangeScan scan = scope.scan(ranges)) {
      for (; saved < run.size(); saved++) {
        Path target = run.get(saved).target();
        save(scan.reader(saved), target.resolveSibling(draftName), target);
      }
    } catch (RoostException e) {
      if (run.size() == 1 || e.code() == ErrorCode.ALREADY_EXISTS) {
        throw e;
      }
      // Small files are read together, so the fault may lie in a later one.
      for (Wanted file : run.subList(saved, run.size())) {
        copy(List.of(file), scope);
      }
    }
  }

  private void save(FileReader source, Path draft, Path target) throws IOException {
    FileChannel out = FileChannel.open(draft, CREATE_NEW, WRITE);
    try {
      try (out) {
        for (long at = 0; at < source.size(); at += PROGRESS_BYTES) {
          long end = Math.min(at + PROGRESS_BYTES, source.size());
          source.transferTo(at, end, out);
          progress.addCopied(end - at);
        }
      }
      LocalDraft.publish(draft, target);
      progress.addSaved(1);
    } catch (IOException e) {
      Files.deleteIfExists(draft);
      if (e instanceof FileAlreadyExistsException) {
        throw taken(target);
      }
      throw new RoostException(
          e instanceof RoostException known ? known.code() : ErrorCode.INTERNAL,
          "Cannot get " + target + ": " + Skips.reason(e),
          e);
    }
  }
}
