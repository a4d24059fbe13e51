package roost.scheduler.plan;

import java.util.function.Consumer;
import roost.wire.proto.NamedFile;

/** Takes a job's input in walk order. How the walk is cut into stretches never affects the plan. */
public interface FileSink extends Consumer<NamedFile> {
  /** Does most of the work for a stretch of consecutive files, on one thread. */
  interface Collector {
    void add(NamedFile file);

    /** The same for a file of one extent, at a fraction of the cost. The path is UTF-8. */
    void add(byte[] path, long block, long offset, long length);

    /** Returns the rest of the work, which one thread must run for all stretches in walk order. */
    Runnable finish();
  }

  /** Any thread may call it, for the stretches in any order. */
  Collector beginStretch();

  /** Called first if the walk enters a snapshot, and so may show a file twice. */
  default void expectTwins() {}

  @Override
  default void accept(NamedFile file) {
    Collector stretch = beginStretch();
    stretch.add(file);
    stretch.finish().run();
  }
}
