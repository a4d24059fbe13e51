package roost.scheduler.plan;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A job's tasks. Closing it frees its scratch file, after which splits can't be read. */
public final class Plan implements AutoCloseable {
  private final List<PlannedTask> maps;
  private final int reduces;
  private final Sample sample;
  private final Spool spool;
  private final long fingerprint;

  Plan(List<PlannedTask> maps, int reduces, Sample sample, Spool spool) {
    this.maps = List.copyOf(maps);
    this.reduces = reduces;
    this.sample = sample;
    this.spool = spool;
    long hash = reduces;
    for (PlannedTask map : maps) {
      hash = (hash * 31 + map.cost()) * 0x9e3779b97f4a7c15L + map.label().hashCode();
    }
    this.fingerprint = hash;
  }

  /** Stands in for the plan of a job that could not be planned. */
  public static Plan empty() {
    return new Plan(List.of(), 0, Sample.NONE, new Spool(Path.of(""), 0));
  }

  public List<PlannedTask> maps() {
    return maps;
  }

  public int reduces() {
    return reduces;
  }

  /** Tells plans apart that cut the input differently. */
  public long fingerprint() {
    return fingerprint;
  }

  /** Has no tasks unless the job still needs range boundaries. */
  public Sample sample() {
    return sample;
  }

  @Override
  public void close() throws IOException {
    spool.close();
  }
}
