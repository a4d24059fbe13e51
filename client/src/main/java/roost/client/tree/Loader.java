package roost.client.tree;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import roost.client.Progress;
import roost.client.cluster.Pause;
import roost.client.cluster.RoostPaths;
import roost.client.tree.Committer.Synced;
import roost.client.write.Batch;
import roost.client.write.Draft;
import roost.client.write.Lane;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;
import roost.wire.proto.WorkerInfo;

/** Writes planned loads of local files to their workers, and hands them to the committer. */
record Loader(Heads heads, Committer committer, Skips skips, Progress progress) {
  private static final int MOST_READINGS = 3;

  /** Finds the worker that a {@link Spread} knows by its number. */
  interface Heads {
    WorkerInfo get(int worker) throws IOException;
  }

  /** A failure of the local source, as opposed to one of the cluster. */
  static final class Unreadable extends Exception {
    private static final long serialVersionUID = 1;

    final String reason;

    Unreadable(String reason) {
      this(reason, null);
    }

    private Unreadable(String reason, @Nullable IOException cause) {
      super(reason, cause);
      this.reason = reason;
    }

    /** Throws what is no fault of one file's. */
    static Unreadable from(IOException cause) throws IOException {
      Pause.failIfInterrupted();
      if (cause instanceof Bucket.Outage) {
        throw cause;
      }
      return new Unreadable(Skips.reason(cause), cause);
    }
  }

  /** Reads straight into the lane's frames, up to the limit or the source's end. */
  static long copy(ReadableByteChannel source, Lane lane, long limit, Progress progress)
      throws IOException, Unreadable {
    long total = 0;
    while (total < limit) {
      ByteBuffer room = lane.room();
      room.limit((int) Math.min(room.limit() - room.position(), limit - total) + room.position());
      int count;
      try {
        count = source.read(room);
      } catch (IOException e) {
        throw Unreadable.from(e);
      } finally {
        room.limit(room.capacity());
      }
      if (count < 0) {
        break;
      }
      total += count;
      progress.addCopied(count);
    }
    return total;
  }

  void write(Spread.Run run, Batch batch) throws IOException {
    List<String> folders = new ArrayList<>();
    List<LocalFile> copied = new ArrayList<>();
    List<Draft> drafts = new ArrayList<>();
    try (Lane lane = batch.lane(heads.get(run.worker())).withMd5()) {
      for (LocalFile file : run.files()) {
        if (file.folder()) {
          folders.add(file.target());
          continue;
        }
        try {
          drafts.add(writeWhole(file.source(), lane));
          copied.add(file);
        } catch (Unreadable e) {
          skips.add(file.source().name(), e.reason);
          folders.add(RoostPaths.parent(file.target()));
        }
      }
      lane.sync();
    }
    List<NamedFile> files = new ArrayList<>();
    for (int i = 0; i < drafts.size(); i++) {
      LocalFile file = copied.get(i);
      files.add(file.source().stamp(drafts.get(i).named(file.target())));
    }
    committer.add(new Synced(files, folders, batch));
  }

  private Draft writeWhole(Source file, Lane lane) throws IOException, Unreadable {
    for (int readings = 1; ; readings++) {
      try {
        copy(file, 0, Long.MAX_VALUE, lane, progress);
        checkUnchanged(file);
        return lane.endFile();
      } catch (Unreadable e) {
        lane.endFile();
        if (readings == MOST_READINGS || !(e.getCause() instanceof Bucket.Damaged)) {
          throw e;
        }
      }
    }
  }

  /** One job for each piece. The one that ends last joins them up. */
  List<BoundedWork.Job> jobsFor(Spread.Cut cut, Batch batch) {
    FileData[] written = new FileData[cut.pieces().size()];
    AtomicInteger left = new AtomicInteger(written.length);
    AtomicBoolean skipped = new AtomicBoolean();
    List<BoundedWork.Job> jobs = new ArrayList<>();
    for (Spread.Piece piece : cut.pieces()) {
      int index = jobs.size();
      jobs.add(
          () -> {
            try {
              written[index] = write(cut.file(), piece, batch);
            } catch (Unreadable e) {
              if (!skipped.getAndSet(true)) {
                skips.add(cut.file().source().name(), e.reason);
              }
            }
            if (left.decrementAndGet() == 0) {
              String target = cut.file().target();
              committer.add(
                  skipped.get()
                      ? new Synced(List.of(), List.of(RoostPaths.parent(target)), batch)
                      : new Synced(
                          List.of(join(cut.file().source(), target, written)), List.of(), batch));
            }
          });
    }
    return jobs;
  }

  private FileData write(LocalFile file, Spread.Piece piece, Batch batch)
      throws IOException, Unreadable {
    try (Lane lane = batch.lane(heads.get(piece.worker()))) {
      return writePiece(file.source(), piece.start(), piece.end(), lane, progress);
    }
  }

  /** Copies and syncs a range of a file that must not have changed since it was found. */
  static FileData writePiece(Source file, long start, long end, Lane lane, Progress progress)
      throws IOException, Unreadable {
    if (copy(file, start, end - start, lane, progress) != end - start) {
      throw new Unreadable(Source.CHANGED);
    }
    checkUnchanged(file);
    Draft draft = lane.endFile();
    lane.sync();
    return draft.build();
  }

  static NamedFile join(Source source, String path, FileData[] pieces) {
    Draft whole = new Draft();
    for (FileData piece : pieces) {
      whole.append(piece);
    }
    return source.stamp(whole.named(path));
  }

  private static long copy(Source file, long start, long limit, Lane lane, Progress progress)
      throws IOException, Unreadable {
    ReadableByteChannel source;
    try {
      source = file.open(start);
    } catch (IOException e) {
      throw Unreadable.from(e);
    }
    try (source) {
      return copy(source, lane, limit, progress);
    }
  }

  static void checkUnchanged(Source file) throws IOException, Unreadable {
    try {
      file.checkUnchanged();
    } catch (IOException e) {
      throw Unreadable.from(e);
    }
  }
}
