package roost.store.reconcile;

import java.io.IOException;
import java.nio.file.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import roost.store.disk.Site;
import roost.wire.KeptFile;
import roost.wire.KeptFile.Entry;
import roost.wire.WorkerFolder;
import roost.wire.proto.Manifest;
import roost.wire.proto.Traffic;

/**
 * Destroys what one group keeps of files that are gone. That can be made again, so unlike a block
 * it goes without a delay. Owned by the group's keeper.
 */
public final class KeptSweeper {
  private record Version(KeptFile file, long writtenAt) {}

  private final Site site;
  private final int group;

  /** What was live when each file was last swept, so that its index is not read in every round. */
  private Map<Version, List<Range>> swept = Map.of();

  KeptSweeper(Site site, int group) {
    this.site = site;
    this.group = group;
  }

  /** A file's index. If that can't be read, nothing says whose data follows, so the file goes. */
  public static List<Entry> entriesOf(Site site, KeptFile file, Traffic traffic)
      throws IOException {
    try {
      List<Entry> entries = site.disk().call(file::entries);
      site.throttle()
          .on(file.path())
          .disk(traffic, file.id(), 0, entries.isEmpty() ? 0 : entries.getFirst().position());
      return entries;
    } catch (IOException e) {
      site.disk().run(() -> Files.deleteIfExists(file.path()));
      return List.of();
    }
  }

  void sweep(Manifest manifest, boolean member) throws IOException {
    Map<Long, List<Range>> liveByBlock = member ? Range.liveByBlock(manifest) : Map.of();
    Map<Version, List<Range>> sweptNow = new HashMap<>();
    for (KeptFile file : site.disk().call(() -> KeptFile.list(site.folder(), group))) {
      List<Range> whole = List.of(new Range(file.first(), file.last() + 1));
      List<Range> live = Range.common(whole, liveByBlock.getOrDefault(file.block(), List.of()));
      if (!live.equals(whole)) {
        var version = new Version(file, site.disk().call(file.path().toFile()::lastModified));
        if (!live.equals(swept.get(version))) {
          sweep(file, live);
          version = new Version(file, site.disk().call(file.path().toFile()::lastModified));
        }
        sweptNow.put(version, live);
      }
    }
    swept = sweptNow;
    if (!member) {
      GroupFolder.removeIfEmpty(site, disk -> WorkerFolder.kept(disk, group));
    }
  }

  private void sweep(KeptFile file, List<Range> live) throws IOException {
    List<Entry> entries = live.isEmpty() ? List.of() : entriesOf(site, file, Traffic.REPAIR);
    List<Range> holes =
        entries.stream()
            .filter(entry -> entry.cell().getLength() > 0)
            .filter(
                entry -> live.stream().noneMatch(range -> range.contains(entry.cell().getOffset())))
            .map(entry -> new Range(entry.position(), entry.end()))
            .toList();
    // Holes count against the limit on kept bytes, so a file that is mostly holes goes too.
    if (entries.isEmpty() || Range.bytes(holes) > entries.getLast().end() / 2) {
      site.disk().run(() -> Files.deleteIfExists(file.path()));
    } else if (!holes.isEmpty()) {
      site.disk().run(() -> Holes.punch(file.path(), holes));
    }
  }
}
