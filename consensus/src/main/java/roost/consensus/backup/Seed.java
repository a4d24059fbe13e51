package roost.consensus.backup;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import roost.consensus.Transaction;
import roost.consensus.View;
import roost.consensus.raft.Replica;
import roost.consensus.storage.BufferedTransaction;
import roost.consensus.storage.MemberFolder;
import roost.consensus.storage.RocksStore;
import roost.folders.Trees;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.StatePage;
import roost.wire.rpc.Nonces;

/**
 * Fills a new member's folder from a backup. Empty members then go on from it, since its log is the
 * best. It is of a new group, so members with a folder from before stay out and keep it.
 */
public final class Seed {
  private Seed() {}

  /** The state machine's own changes to the restored state, as the entry at an index. */
  public interface Adjustment {
    void apply(long index, Transaction state) throws RoostException;
  }

  public static void plant(
      Path backup, Path folder, Collection<String> members, Adjustment adjustment)
      throws IOException {
    try (MemberFolder member = MemberFolder.open(folder, members)) {
      if (!Trees.list(member.current().state()).isEmpty()) {
        throw new RoostException(
            ErrorCode.ALREADY_EXISTS,
            folder + " holds metadata. Nothing was changed. Restore into an empty folder");
      }
      RocksStore.loadLibrary(member.scratch());
      MemberFolder.ReplicaFolder staged =
          new MemberFolder.ReplicaFolder(Files.createTempDirectory(member.scratch(), "restored"));
      try (RocksStore store = new RocksStore(Files.createDirectory(staged.state()))) {
        BackupFile.read(backup, page -> load(page, store));
        try (View.Snapshot loaded = store.snapshot()) {
          BufferedTransaction changes = new BufferedTransaction(loaded);
          // Two restores of one backup put different entries at the same terms and indexes.
          long group = ByteBuffer.wrap(Nonces.next()).getLong() | 1;
          adjustment.apply(Replica.beginHistory(changes, group), changes);
          store.commit(changes);
        }
        store.flush();
      }
      member.promote(staged);
    }
  }

  private static void load(StatePage page, RocksStore store) {
    try (View.Snapshot before = store.snapshot()) {
      BufferedTransaction batch = new BufferedTransaction(before);
      for (int i = 0; i < page.getKeysCount(); i++) {
        batch.put(page.getKeys(i).toByteArray(), page.getValues(i).toByteArray());
      }
      store.commit(batch);
    }
  }
}
