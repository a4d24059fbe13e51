package roost.scheduler.plan;

import java.util.List;
import java.util.function.Consumer;
import roost.wire.proto.NamedFile;

/** Takes a job's input in walk order. How the walk is cut into stretches never affects the plan. */
public interface FileSink extends Consumer<NamedFile> {
  /**
   * Does most of the work for a stretch of consecutive files. Any thread may call it, in any order.
   *
   * @return the rest of the work, which one thread must run in walk order
   */
  Runnable prepare(List<NamedFile> stretch);

  @Override
  default void accept(NamedFile file) {
    prepare(List.of(file)).run();
  }
}
