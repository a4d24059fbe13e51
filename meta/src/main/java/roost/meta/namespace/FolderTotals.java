package roost.meta.namespace;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import roost.consensus.Transaction;
import roost.consensus.View;
import roost.meta.stored.FolderRecord;
import roost.meta.stored.Link;
import roost.meta.tables.Table;
import roost.meta.tables.Values;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FileData;
import roost.wire.proto.Totals;

/**
 * Keeps what lies below each folder, and whose it is, so that neither {@code du} nor the check
 * before a removal walks a tree. A change is added to every folder above it, in memory until {@link
 * #save}.
 *
 * <p>Earlier formats kept no totals. {@link #count} goes through all links once, in the order of
 * their keys, and a change counts only if that pass has left its key behind.
 */
public final class FolderTotals {
  private static final byte[] PAST_ALL_LINKS = {(byte) (Table.LINKS.key()[0] + 1)};

  private static final class Folder {
    final Map<String, Long> owned;
    final Totals.Builder totals;
    @Nullable Long parent;

    Folder(FolderRecord stored) {
      owned = new TreeMap<>(stored.getOwnedMap());
      totals = stored.getTotals().toBuilder();
      parent = stored.hasParent() ? stored.getParent() : null;
    }

    void add(Totals change, Map<String, Long> owners, int sign) {
      totals
          .setFiles(totals.getFiles() + sign * change.getFiles())
          .setFolders(totals.getFolders() + sign * change.getFolders())
          .setBytes(totals.getBytes() + sign * change.getBytes());
      owners.forEach((owner, entries) -> owned.merge(owner, sign * entries, Long::sum));
    }

    FolderRecord stored() {
      owned.values().removeIf(entries -> entries == 0);
      FolderRecord.Builder stored = FolderRecord.newBuilder().setTotals(totals).putAllOwned(owned);
      return (parent == null ? stored : stored.setParent(parent)).build();
    }
  }

  private final Transaction store;
  private final Map<Long, Folder> changed = new HashMap<>();
  private byte @Nullable [] countedUntil;

  public FolderTotals(Transaction store) {
    this.store = store;
  }

  public static boolean areComplete(View view) {
    return Arrays.equals(countedUntil(view), PAST_ALL_LINKS);
  }

  /** Empty for a folder until the totals are complete. */
  public static Optional<Totals> of(View view, Link link) {
    if (link.hasFile()) {
      return Optional.of(totalsOf(link.getFile()));
    }
    return areComplete(view)
        ? Optional.of(read(view, link.getFolder()).getTotals())
        : Optional.empty();
  }

  /** How many entries below the folder each owner has. */
  static Map<String, Long> owners(View view, long folder) throws RoostException {
    requireComplete(view);
    return new TreeMap<>(read(view, folder).getOwnedMap());
  }

  static void requireComplete(View view) throws RoostException {
    if (!areComplete(view)) {
      throw new RoostException(
          ErrorCode.UNAVAILABLE,
          "The files that an earlier release stored are still being counted. Try again in a minute");
    }
  }

  /** For a folder that is being freed. */
  static void forget(Transaction store, long folder) {
    store.delete(Table.FOLDERS.key(folder));
  }

  /** Takes the pass over all links up to {@code most} links further. */
  public void count(int most) {
    if (most == 0 || areComplete(store)) {
      return;
    }
    byte[] until = PAST_ALL_LINKS;
    try (View.Cursor links = store.scan(countedUntil(store), PAST_ALL_LINKS)) {
      for (int i = 0; links.next(); i++) {
        if (i == most) {
          until = links.key();
          break;
        }
        change(Table.number(links.key()), Values.parse(Link.parser(), links.value()), 1);
      }
    }
    store.put(Table.COUNTED.key(), until);
    save();
  }

  void came(byte[] key, Link link) {
    changeIfCounted(key, link, 1);
  }

  void went(byte[] key, Link link) {
    changeIfCounted(key, link, -1);
  }

  /** All below the folder has this owner now. Folders above it are the caller's to correct. */
  void grant(long id, String owner) {
    Folder folder = edit(id);
    folder.owned.clear();
    folder.owned.put(owner, folder.totals.getFiles() + folder.totals.getFolders());
  }

  void save() {
    changed.forEach(
        (id, folder) -> store.put(Table.FOLDERS.key(id), folder.stored().toByteArray()));
    changed.clear();
  }

  private void changeIfCounted(byte[] key, Link link, int sign) {
    if (countedUntil == null) {
      countedUntil = countedUntil(store);
    }
    if (Arrays.compareUnsigned(key, countedUntil) < 0) {
      change(Table.number(key), link, sign);
    }
  }

  private void change(long parent, Link link, int sign) {
    Totals change = totalsOf(link.getFile());
    Map<String, Long> owners = link.getOwner().isEmpty() ? Map.of() : Map.of(link.getOwner(), 1L);
    if (link.hasFolder()) {
      Folder folder = edit(link.getFolder());
      folder.parent = sign > 0 ? parent : null;
      Folder withItself = new Folder(folder.stored());
      withItself.add(Totals.newBuilder().setFolders(1).build(), owners, 1);
      change = withItself.totals.build();
      owners = withItself.owned;
    }
    for (Long id = parent; id != null; ) {
      Folder above = edit(id);
      above.add(change, owners, sign);
      id = above.parent;
    }
  }

  private Folder edit(Long id) {
    return changed.computeIfAbsent(id, _ -> new Folder(read(store, id)));
  }

  private static Totals totalsOf(FileData file) {
    return Totals.newBuilder().setFiles(1).setBytes(file.getSize()).build();
  }

  private static FolderRecord read(View view, long folder) {
    return Values.orEmpty(view, Table.FOLDERS.key(folder), FolderRecord.parser());
  }

  private static byte[] countedUntil(View view) {
    return Objects.requireNonNullElse(view.get(Table.COUNTED.key()), Table.LINKS.key());
  }
}
