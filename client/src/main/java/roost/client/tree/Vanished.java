package roost.client.tree;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import roost.client.Progress;
import roost.client.cluster.EntryStream;
import roost.client.cluster.Namespace;
import roost.client.cluster.RoostPaths;
import roost.wire.Asker;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Occupants;
import roost.wire.proto.Paths;
import roost.wire.proto.Remove;

/** Removes the files that an origin has stored and no longer has, and names those in doubt. */
public final class Vanished {
  /** Takes stored files, each with the key under which {@link TreeImport.Shares} finds it. */
  public interface Stored {
    /** The tag is 0 if the file may or may not be the origin's. */
    void accept(long key, String path, long tag) throws IOException;
  }

  private interface Visitor {
    void visit(Entry file) throws IOException;
  }

  private final Namespace namespace;
  private final Origin origin;
  private final ImportTags tags;
  private final String path;
  private final Skips skips;
  private final Progress progress;
  private long calls;

  /** Whatever was saved from then on has a tag if an import saved it. */
  private long taggedSinceMillis;

  private long firstUntaggedMillis = Long.MAX_VALUE;

  Vanished(Namespace namespace, Origin origin, String path, Skips skips, Progress progress) {
    this.namespace = namespace;
    this.origin = origin;
    this.path = path;
    this.skips = skips;
    this.progress = progress;
    tags = new ImportTags(origin);
  }

  /**
   * Shows the files that came from the origin or may have, but for those at these paths or below.
   */
  public void list(Set<String> excluded, Stored files) throws IOException {
    if (namespace.folderAt(path) == null) {
      return;
    }
    Occupants cluster = namespace.occupants(Paths.getDefaultInstance());
    taggedSinceMillis =
        cluster.hasTaggedSinceMillis() ? cluster.getTaggedSinceMillis() : Long.MAX_VALUE;
    Predicate<Entry> wanted = file -> !RoostPaths.isAtOrBelowAny(excluded, file.getPath());
    forEachFile(
        file -> {
          long tag = file.getData().getImportSource();
          if (tag != 0) {
            taggedSinceMillis = Math.min(taggedSinceMillis, file.getSavedMillis());
          } else if (mayBeImported(file)) {
            firstUntaggedMillis = Math.min(firstUntaggedMillis, file.getSavedMillis());
          }
          if (tags.isFromOrigin(file) && wanted.test(file)) {
            files.accept(tags.ofSource(file.getPath()), file.getPath(), tags.isOwn(file) ? tag : 0);
          }
        });
    if (firstUntaggedMillis < taggedSinceMillis) {
      forEachFile(
          file -> {
            if (mayBeImported(file) && wanted.test(file)) {
              files.accept(tags.ofSource(file.getPath()), file.getPath(), 0);
            }
          });
    }
  }

  private boolean mayBeImported(Entry file) {
    return file.getData().getImportSource() == 0
        && file.getData().hasSourceModifiedNanos()
        && file.getSavedMillis() < taggedSinceMillis;
  }

  private void forEachFile(Visitor visitor) throws IOException {
    try (EntryStream entries = namespace.list(path, true, true)) {
      for (Entry entry = entries.next(); entry != null; entry = entries.next()) {
        progress.addCopied(0);
        visitor.visit(entry);
      }
    }
  }

  /**
   * Puts a listed file in the trash, if the origin lacks it at a second look too. Returns whether
   * it has gone, whichever attempt removed it.
   */
  public boolean remove(String target, long tag, long job) throws IOException {
    progress.addCopied(0);
    if (tag == 0) {
      if (originLacks(target)) {
        skips.add(
            origin.nameOf(target),
            "it is not there, but %s stays, since it may not be this import's. Remove that, or move it out of %s"
                .formatted(target, path));
      }
      return false;
    }
    Remove.Builder remove = Remove.newBuilder().setPath(target).setToTrash(true).setJob(job);
    try {
      calls++;
      namespace
          .meta()
          .mutate(
              Command.newBuilder().setRemove(remove.setImportSource(tag)),
              Asker.CALLER.onlyIf(() -> requireVanished(target)));
      return true;
    } catch (RoostException e) {
      switch (e.code()) {
        case NOT_FOUND, ALREADY_EXISTS -> {}
        case DENIED ->
            skips.add(
                origin.nameOf(target), "it has vanished, but its copy stays. " + e.getMessage());
        default -> throw e;
      }
      return e.code() == ErrorCode.NOT_FOUND;
    }
  }

  /** It is asked again if anything comes to the path before the removal is applied. */
  private void requireVanished(String target) throws IOException {
    calls++;
    Entry stored = namespace.occupants(List.of(target)).get(0);
    // The log refuses a file that the job's owner may not see.
    boolean mayBeOwn = stored == null || stored.getRestricted() || tags.isOwn(stored);
    if (!mayBeOwn || !originLacks(target)) {
      throw new RoostException(ErrorCode.ALREADY_EXISTS, target + " is to stay");
    }
  }

  private boolean originLacks(String target) throws IOException {
    boolean lacks = false;
    try {
      lacks = origin.lacks(target);
    } catch (IOException e) {
      String reason = Loader.Unreadable.from(e).reason;
      skips.add(origin.nameOf(target), "its copy stays, since it can't be looked for: " + reason);
    }
    origin.requireStillPresent();
    return lacks;
  }

  long calls() {
    return calls;
  }
}
