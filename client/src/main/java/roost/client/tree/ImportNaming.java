package roost.client.tree;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import roost.client.Progress;
import roost.client.tree.Unstored.Opening;
import roost.client.write.Batch;
import roost.wire.Asker;
import roost.wire.Numbers;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.CreateFiles;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;

/**
 * Commits an import's files. Each commit names the log index of the look-up that came before their
 * reading, so the log holds it back if a path has changed since, or another import has begun there.
 * Both the paths and the source are then looked at again. Thread-safe. See
 * journal/overlapping-imports.md.
 */
final class ImportNaming implements Committer.Naming {
  /** Before it, the log holds nothing back for another import's start or replacement. */
  private static final int GUARDED_SINCE_FORMAT = 8;

  private static final int MOST_CLASHES = 16;
  private static final int LOOKING_THREADS = 16;

  private record Version(String target, long size, long stamp) {}

  private record Copy(NamedFile file, Opening opening) {}

  private final Unstored unstored;
  private final Origin origin;
  private final Skips skips;
  private final Progress progress;
  private final CreateFiles blank;
  private final AtomicLong commits;
  private final Map<Version, Opening> awaited = new ConcurrentHashMap<>();

  /** {@code blank} is what all commits have in common. */
  ImportNaming(
      Unstored unstored,
      Origin origin,
      Skips skips,
      Progress progress,
      CreateFiles blank,
      AtomicLong commits) {
    this.unstored = unstored;
    this.origin = origin;
    this.skips = skips;
    this.progress = progress;
    this.blank = blank;
    this.commits = commits;
  }

  /** Comes before the file is read. */
  void expect(Opening opening) {
    ImportEntry entry = opening.entry();
    if (!entry.folder()) {
      awaited.putIfAbsent(new Version(entry.target(), entry.size(), entry.stamp()), opening);
    }
  }

  @Override
  public void name(Batch batch, List<NamedFile> files, List<String> folders) throws IOException {
    List<Copy> copies = new ArrayList<>();
    for (NamedFile file : files) {
      FileData data = file.getData();
      Opening opening =
          awaited.remove(
              new Version(file.getPath(), data.getSize(), data.getSourceModifiedNanos()));
      // A source that changes can list a file twice.
      if (opening != null) {
        copies.add(new Copy(file, opening));
      }
    }
    boolean guarded =
        copies.stream().allMatch(copy -> copy.opening.format() >= GUARDED_SINCE_FORMAT);
    name(batch, guarded ? copies : stillWanted(copies), folders, 0);
  }

  /** One command can put only one file in the trash. */
  private void name(Batch batch, List<Copy> copies, List<String> folders, int clashes)
      throws IOException {
    List<Copy> fresh = new ArrayList<>();
    for (Copy copy : copies) {
      if (copy.opening.replaces()) {
        nameAtOnce(batch, List.of(copy), List.of(), clashes);
      } else {
        fresh.add(copy);
      }
    }
    if (!fresh.isEmpty() || !folders.isEmpty()) {
      nameAtOnce(batch, fresh, folders, clashes);
    }
  }

  private void nameAtOnce(Batch batch, List<Copy> copies, List<String> folders, int clashes)
      throws IOException {
    boolean replaces = copies.stream().anyMatch(copy -> copy.opening.replaces());
    try {
      commit(batch, copies, blank.toBuilder().addAllFolders(folders).setUpdatesImport(replaces));
      copies.forEach(copy -> unstored.countIfChanged(copy.file.getPath()));
    } catch (RoostException e) {
      if (e.code() == ErrorCode.DENIED && replaces) {
        skips.add(origin.nameOf(copies.get(0).file.getPath()), "" + e.getMessage());
      } else if (e.code() == ErrorCode.ALREADY_EXISTS) {
        nameAfterClash(batch, copies, folders, clashes, e);
      } else {
        throw e;
      }
    }
  }

  private void nameAfterClash(
      Batch batch, List<Copy> tried, List<String> triedFolders, int clashes, RoostException clash)
      throws IOException {
    List<Copy> copies = stillWanted(tried);
    List<String> folders = unstored.among(triedFolders, ImportEntry::ofFolder);
    int left = copies.size() + folders.size();
    if (left == 1 && clashes >= MOST_CLASHES) {
      skips.add(
          copies.isEmpty() ? folders.get(0) : copies.get(0).file.getPath(),
          "" + clash.getMessage());
    } else if (left > 1
        && (left == tried.size() + triedFolders.size() || clashes >= MOST_CLASHES)) {
      // They may clash with each other, as a name that was listed twice, or as two kinds.
      int someFiles = Numbers.ceilDiv(copies.size(), 2);
      int someFolders = folders.size() / 2;
      name(batch, copies.subList(0, someFiles), folders.subList(0, someFolders), 0);
      name(
          batch,
          copies.subList(someFiles, copies.size()),
          folders.subList(someFolders, folders.size()),
          0);
    } else {
      name(batch, copies, folders, clashes + 1);
    }
  }

  private void commit(Batch batch, List<Copy> copies, CreateFiles.Builder create)
      throws IOException {
    long lookedAt = copies.stream().mapToLong(copy -> copy.opening.logIndex()).min().orElse(0);
    Asker unlessOvertaken =
        Asker.CALLER.onlyIf(
            () -> {
              if (lookedAt != 0) {
                throw new RoostException(ErrorCode.ALREADY_EXISTS, "others keep changing its path");
              }
            });
    commits.incrementAndGet();
    batch.commit(
        copies.stream().map(copy -> copy.opening.label(copy.file)).toList(),
        named ->
            Command.newBuilder()
                .setWantedAt(lookedAt)
                .setCreateFiles(create.clone().addAllFiles(named)),
        unlessOvertaken);
  }

  /** The paths come first, so that whatever overtakes the source's answer lies past their index. */
  private List<Copy> stillWanted(List<Copy> copies) throws IOException {
    IdentityHashMap<ImportEntry, NamedFile> files = new IdentityHashMap<>();
    copies.forEach(copy -> files.put(copy.opening.entry(), copy.file));
    List<Copy> wanted = Collections.synchronizedList(new ArrayList<>());
    try (BoundedWork work = new BoundedWork("look-again", LOOKING_THREADS)) {
      for (Opening opening : unstored.openingsFor(List.copyOf(files.keySet()))) {
        Copy copy = new Copy(Objects.requireNonNull(files.get(opening.entry())), opening);
        work.start(
            () -> {
              if (isCurrent(opening.entry())) {
                wanted.add(copy);
              }
            });
      }
      work.finish();
    }
    return wanted;
  }

  private boolean isCurrent(ImportEntry entry) throws IOException {
    progress.addCopied(0);
    try {
      origin.requireCurrent(entry);
      return true;
    } catch (IOException e) {
      skips.add(origin.nameOf(entry.target()), Loader.Unreadable.from(e).reason);
      return false;
    }
  }
}
