package roost.scheduler.plan;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import roost.wire.Frames;
import roost.wire.proto.Extent;

/** Planning's first pass: deals the input's files out by group, in bounded memory. */
final class Buckets implements FileSink {
  private final boolean splittable;
  private final Spool spool;
  private final long memoryBytes;
  private final List<Bucket> all = new ArrayList<>();
  private final Map<Integer, Bucket> openByGroup = new HashMap<>();
  private long bufferedBytes;
  private long filesDealt;
  private Extent lastPlace = Extent.getDefaultInstance();

  Buckets(boolean splittable, Spool spool, long memoryBytes) {
    this.splittable = splittable;
    this.spool = spool;
    this.memoryBytes = memoryBytes;
  }

  @Override
  public Collector beginStretch() {
    return new Stretch(splittable, this::deal);
  }

  private void deal(Stretch stretch) {
    try {
      for (Piece piece : stretch.piecesAfter(filesDealt, lastPlace)) {
        add(piece);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    filesDealt += stretch.files();
    lastPlace = stretch.lastPlaceOr(lastPlace);
  }

  private void add(Piece piece) throws IOException {
    int group = Frames.group(piece.block());
    Bucket bucket = openByGroup.get(group);
    if (bucket == null || bucket.room() <= 0) {
      bucket = new Bucket(group);
      openByGroup.put(group, bucket);
      all.add(bucket);
    }
    if (piece.files() > 1 && piece.weight() > bucket.room()) {
      for (Piece single : piece.singles()) {
        add(single);
      }
      return;
    }
    bufferedBytes += bucket.add(piece);
    if (bufferedBytes > memoryBytes) {
      for (Bucket each : all) {
        each.spill(spool);
      }
      spool.flush();
      bufferedBytes = 0;
    }
  }

  /** In the order of their first files. */
  List<Bucket> all() {
    return all;
  }

  /** Those with stored bytes. */
  int groups() {
    return openByGroup.size() - (openByGroup.containsKey(PlannedTask.NO_GROUP) ? 1 : 0);
  }

  long files() {
    return filesDealt;
  }
}
