package roost.cli.jobs;

import roost.api.Job;
import roost.api.Pipeline;
import roost.runner.input.Build;

/** Names all that a kept pipeline's map output depends on, apart from its input. */
final class KeptForm {
  private KeptForm() {}

  /** Empty for other pipelines. A job's loader is named for its jar's content. */
  static String of(Job job, Pipeline<?, ?, ?> pipeline) {
    String version = pipeline.keptVersion();
    Class<?> type = job.keptAs();
    return version == null
        ? ""
        : String.join(" ", Build.id(), type.getClassLoader().getName(), type.getName(), version);
  }
}
