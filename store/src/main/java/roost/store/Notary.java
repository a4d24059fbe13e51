package roost.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import roost.store.disk.Disk;
import roost.wire.Attestations;
import roost.wire.RoostException;
import roost.wire.proto.Attestation;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.LogPosition;
import roost.wire.proto.NotaryCall;

/**
 * Keeps the furthest position that a metadata leader has attested, for a start without one of the
 * metadata nodes. Only release 3ae707c4 makes such starts. It needs no leader, so it serves before
 * the worker has registered. Thread-safe. See journal/cold-start.md.
 */
final class Notary {
  static final String FILE = "attested";

  /** The count of writes, and then an attestation's four. */
  private static final int NUMBERS = 5;

  private final String name;
  private final Disk disk;
  private final List<TwinPages> files;
  private final ReentrantLock writing = new ReentrantLock();
  private volatile Attestation furthest = Attestation.getDefaultInstance();
  private long writes;

  /** What an earlier process wrote may have got no further than the page cache. */
  private boolean synced;

  Notary(String name, List<Path> folders, Disk disk) throws RoostException {
    this.name = name;
    this.disk = disk;
    files = folders.stream().map(folder -> new TwinPages(folder.resolve(FILE))).toList();
    for (TwinPages file : files) {
      long[] stored = file.read(NUMBERS);
      if (stored[0] > writes) {
        writes = stored[0];
        furthest =
            Attestation.newBuilder()
                .setOrigin(stored[1])
                .setMark(stored[2])
                .setPosition(LogPosition.newBuilder().setTerm(stored[3]).setIndex(stored[4]))
                .build();
      }
    }
  }

  Attestation serve(NotaryCall call) throws IOException {
    if (!call.getTo().equals(name)) {
      throw new RoostException(ErrorCode.INVALID, name + " got a call meant for " + call.getTo());
    }
    if (call.hasAttestation()) {
      keep(call.getAttestation());
    }
    return furthest;
  }

  private void keep(Attestation told) throws IOException {
    writing.lock();
    try {
      Attestation next = Attestations.furthest(furthest, told);
      if (!synced || !next.equals(furthest)) {
        disk.run(() -> writeOnOneDisk(next));
        furthest = next;
        synced = true;
      }
    } finally {
      writing.unlock();
    }
  }

  private void writeOnOneDisk(Attestation next) throws IOException {
    LogPosition at = next.getPosition();
    IOException failed = new RoostException(ErrorCode.UNAVAILABLE, name + " cannot write " + FILE);
    for (TwinPages file : files) {
      try {
        file.write(++writes, next.getOrigin(), next.getMark(), at.getTerm(), at.getIndex());
        return;
      } catch (IOException e) {
        failed.addSuppressed(e);
      }
    }
    throw failed;
  }
}
