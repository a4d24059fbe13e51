package roost.shuffle.source;

import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import roost.shuffle.files.ShuffleFile;
import roost.shuffle.files.ShuffleFolder;
import roost.wire.proto.Traffic;

/** A file of batches, which is made when the first one leaves memory. */
final class BatchLog {
  private final ShuffleFolder folder;
  private volatile @Nullable ShuffleFile file;
  private volatile boolean deleted;
  private boolean unsynced;

  BatchLog(ShuffleFolder folder, @Nullable ShuffleFile file) {
    this.folder = folder;
    this.file = file;
  }

  /** One thread at a time may call this, {@link #append} or {@link #sync}. */
  void makeFile() throws IOException {
    if (file == null) {
      file = folder.create();
    }
  }

  HeldBatch append(HeldBatch batch, IndexMemory indexes, Traffic traffic) throws IOException {
    ShuffleFile open = Objects.requireNonNull(file);
    unsynced = true;
    try {
      return batch.movedTo(open, indexes, traffic);
    } finally {
      if (deleted) {
        open.delete();
      }
    }
  }

  /** Returns the file's id, or 0 if there is none. */
  long sync() throws IOException {
    ShuffleFile open = file;
    if (open == null) {
      return 0;
    }
    if (unsynced) {
      open.sync(Traffic.FOREGROUND);
      unsynced = false;
    }
    return open.id();
  }

  /** From any thread. Doesn't wait for the disk. */
  void delete() {
    deleted = true;
    ShuffleFile open = file;
    if (open != null) {
      open.delete();
    }
  }
}
