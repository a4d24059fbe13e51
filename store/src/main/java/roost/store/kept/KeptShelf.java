package roost.store.kept;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import roost.store.disk.Site;
import roost.store.reconcile.GroupFolder;
import roost.store.reconcile.KeptSweeper;
import roost.wire.Frames;
import roost.wire.KeptFile;
import roost.wire.KeptFile.Entry;
import roost.wire.WorkerFolder;
import roost.wire.proto.KeptCell;
import roost.wire.proto.KeptPack;
import roost.wire.proto.Traffic;

/** A worker's kept files. One thread adds to them, and any may count and evict them. */
final class KeptShelf {
  private record Stored(KeptFile file, long bytes, long writtenAt) {}

  private final Site site;
  private final AtomicLong bytes = new AtomicLong();

  KeptShelf(Site site) {
    this.site = site;
  }

  /** Too many after others have removed files, until the next {@link #count}. */
  long bytes() {
    return bytes.get();
  }

  void count() throws IOException {
    evict(0, _ -> false);
  }

  /** Removes about this many bytes of the chosen files, the oldest first. */
  void evict(long wanted, Predicate<KeptFile> chosen) throws IOException {
    List<Integer> groups = GroupFolder.groupsIn(site, WorkerFolder::kept);
    site.disk().run(() -> evictNow(groups, wanted, chosen));
  }

  private void evictNow(List<Integer> groups, long wanted, Predicate<KeptFile> chosen)
      throws IOException {
    List<Stored> all = new ArrayList<>();
    for (int group : groups) {
      for (KeptFile file : KeptFile.list(site.folder(), group)) {
        File onDisk = file.path().toFile();
        all.add(new Stored(file, onDisk.length(), onDisk.lastModified()));
      }
    }
    all.sort(Comparator.comparingLong(Stored::writtenAt));
    long freed = 0;
    for (Stored stored : all) {
      if (freed < wanted && chosen.test(stored.file)) {
        Files.deleteIfExists(stored.file.path());
        freed += stored.bytes;
      }
    }
    bytes.set(all.stream().mapToLong(Stored::bytes).sum() - freed);
  }

  /** Writes those of a pack's cells that are not here yet, if any. */
  Optional<KeptFile> add(KeptPack offered, Traffic traffic) throws IOException {
    Set<KeptCell> present = presentCells(offered, traffic);
    KeptPack.Builder fresh = KeptPack.newBuilder();
    fresh.setIndex(offered.getIndex().toBuilder().clearCells());
    for (int i = 0; i < offered.getContentsCount(); i++) {
      if (!present.contains(offered.getIndex().getCells(i))) {
        fresh
            .addContents(offered.getContents(i))
            .getIndexBuilder()
            .addCells(offered.getIndex().getCells(i));
      }
    }
    if (fresh.getContentsCount() == 0) {
      return Optional.empty();
    }
    KeptPack pack = fresh.build();
    KeptFile file = fileFor(pack);
    site.throttle().on(file.path()).disk(traffic, file.id(), 0, pack.getSerializedSize());
    site.disk().run(() -> writeWhole(pack, file));
    bytes.addAndGet(pack.getSerializedSize());
    return Optional.of(file);
  }

  private KeptFile fileFor(KeptPack pack) throws IOException {
    return site.disk().call(() -> KeptFile.of(site.folder(), pack.getIndex()));
  }

  private void writeWhole(KeptPack pack, KeptFile file) throws IOException {
    Path disk = site.folder().diskOf(file.block());
    Path unfinished = site.makeFolderFor(WorkerFolder.scratch(disk).resolve("kept"));
    try {
      KeptFile.write(pack, unfinished);
      site.makeFolderFor(file.path());
      Files.move(unfinished, file.path(), StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(unfinished);
    }
  }

  private Set<KeptCell> presentCells(KeptPack offered, Traffic traffic) throws IOException {
    KeptFile like = fileFor(offered);
    Set<KeptCell> wanted = Set.copyOf(offered.getIndex().getCellsList());
    Set<KeptCell> present = new HashSet<>();
    for (KeptFile file :
        site.disk().call(() -> KeptFile.list(site.folder(), Frames.group(like.block())))) {
      if (file.block() == like.block()
          && file.form() == like.form()
          && file.first() <= like.last()
          && like.first() <= file.last()) {
        List<Entry> repeats =
            KeptSweeper.entriesOf(site, file, traffic).stream()
                .filter(entry -> wanted.contains(entry.cell()))
                .toList();
        // A task decodes a kept cell again if it finds it damaged, and can't remove the file
        // itself.
        if (repeats.isEmpty() || areSound(file, repeats, traffic)) {
          repeats.forEach(entry -> present.add(entry.cell()));
        } else {
          site.disk().run(() -> Files.deleteIfExists(file.path()));
        }
      }
    }
    return present;
  }

  private boolean areSound(KeptFile file, List<Entry> entries, Traffic traffic) {
    try {
      byte[] contents = contentsOf(file, entries, traffic);
      return entries.stream().allMatch(e -> e.isSoundIn(contents, entries.getFirst().position()));
    } catch (IOException e) {
      return false;
    }
  }

  private byte[] contentsOf(KeptFile file, List<Entry> entries, Traffic traffic)
      throws IOException {
    long start = entries.getFirst().position();
    long end = entries.getLast().end();
    site.throttle().on(file.path()).disk(traffic, file.id(), start, end - start);
    return site.disk().call(() -> file.read(start, end));
  }

  /** A file's sound cells. Those of deleted files are holes by now, and so are not among them. */
  KeptPack.Builder load(KeptFile file) throws IOException {
    KeptPack.Builder pack = KeptPack.newBuilder();
    List<Entry> entries = KeptSweeper.entriesOf(site, file, Traffic.REPAIR);
    if (!entries.isEmpty()) {
      long start = entries.getFirst().position();
      byte[] contents = contentsOf(file, entries, Traffic.REPAIR);
      for (Entry entry : entries) {
        if (entry.isSoundIn(contents, start)) {
          pack.getIndexBuilder()
              .setForm(entry.form())
              .setBlock(file.block())
              .addCells(entry.cell());
          pack.addContents(entry.contentIn(contents, start));
        }
      }
    }
    return pack;
  }
}
