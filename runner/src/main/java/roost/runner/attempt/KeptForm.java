package roost.runner.attempt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.List;
import roost.api.Job;
import roost.api.Stage;
import roost.runner.input.Build;

/** Names all that a kept pipeline's map output depends on, apart from its input. */
public final class KeptForm {
  private KeptForm() {}

  /** Empty for other pipelines. A job's loader is named for its jar's content. */
  public static String of(Job job, Stage stage, int number) {
    String version = stage.pipeline().keptVersion();
    Class<?> type = job.keptAs();
    return version == null
        ? ""
        : String.join(
            " ",
            Build.id(),
            type.getClassLoader().getName(),
            type.getName(),
            endOf(job, stage, number));
  }

  /** Whether a form would serve another stage too. Those of format 5's command name no stage. */
  static boolean mixesStages(String form, Job job, List<Stage> stages, int number) {
    Stage stage = stages.get(number);
    String version = stage.pipeline().keptVersion();
    return version != null
        && !job.stagesMapAlike()
        && !form.endsWith(" " + endOf(job, stage, number))
        && stages.stream().filter(each -> version.equals(each.pipeline().keptVersion())).count()
            > 1;
  }

  private static String endOf(Job job, Stage stage, int number) {
    String owner = job.stagesMapAlike() ? nameOf(0, "") : nameOf(number, stage.name());
    return owner + " " + stage.pipeline().keptVersion();
  }

  private static String nameOf(int number, String stage) {
    return number + ":" + URLEncoder.encode(stage, UTF_8);
  }
}
