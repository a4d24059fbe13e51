package roost.api;

import java.util.List;

/**
 * A job of several pipelines, which run one after another under one id.
 *
 * <p>The last stage writes the job's output. What another's tasks write is temporary: the next
 * stage may {@link Stage.Input map} it, with paths such as {@code /part-00000}, or {@link
 * TaskContext#temporaryFile open} it, and then it is purged. Those files are cut into maps in name
 * order, and by their sizes alone, so failures change no byte.
 *
 * <p>Every stage has the job's references, and the files that earlier stages' finishers have {@link
 * Finisher.Results#create created}. Counters add up over the stages. {@link TaskContext#shared
 * Shared} values and {@link TaskContext#gathered what was gathered} last for one stage.
 */
public interface StagedJob extends Job {
  /** Up to 100. */
  @Override
  List<Stage> stages(List<String> args);

  @Override
  default Pipeline<?, ?, ?> define(List<String> args) {
    return stages(args).getFirst().pipeline();
  }
}
