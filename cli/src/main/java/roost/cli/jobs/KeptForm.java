package roost.cli.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import roost.api.Job;
import roost.api.Stage;
import roost.runner.input.Build;

/** Names all that a kept pipeline's map output depends on, apart from its input. */
final class KeptForm {
  private KeptForm() {}

  /** Empty for other pipelines. A job's loader is named for its jar's content. */
  static String of(Job job, Stage stage, int number) {
    String version = stage.pipeline().keptVersion();
    Class<?> type = job.keptAs();
    String owner = job.stagesMapAlike() ? nameOf(0, "") : nameOf(number, stage.name());
    return version == null
        ? ""
        : String.join(
            " ", Build.id(), type.getClassLoader().getName(), type.getName(), owner, version);
  }

  private static String nameOf(int number, String stage) {
    return number + ":" + URLEncoder.encode(stage, UTF_8);
  }
}
