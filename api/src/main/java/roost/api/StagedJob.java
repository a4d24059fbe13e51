package roost.api;

import java.util.List;

/**
 * A job of several pipelines, which run one after another under one id.
 *
 * <p>The first stage reads the job's input, and only it may {@link Pipeline#keep keep} its shuffle.
 * The last one writes the job's output. What another stage's tasks write is temporary: the next
 * stage reads it as its input, with paths such as {@code /part-00000}, and then it is purged. Those
 * files are cut into maps in name order, and by their sizes alone, so failures change no byte.
 *
 * <p>Every stage has the job's references, and the files that earlier stages' finishers have {@link
 * Finisher.Results#create created}. Counters add up over the stages. {@link TaskContext#shared
 * Shared} values and {@link TaskContext#gathered what was gathered} last for one stage.
 */
public interface StagedJob extends Job {
  /** The most stages that a job may have. */
  int MOST_STAGES = 100;

  @Override
  List<Stage> stages(List<String> args);

  @Override
  default Pipeline<?, ?, ?> define(List<String> args) {
    return stages(args).getFirst().pipeline();
  }
}
