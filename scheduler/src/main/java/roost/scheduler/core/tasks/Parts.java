package roost.scheduler.core.tasks;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import roost.scheduler.core.workers.Crew;
import roost.wire.Layout;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReport;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Phase;
import roost.wire.proto.PieceCost;
import roost.wire.proto.TaskResult;

/**
 * Follows a job's parts from their pieces to their joins. Usually a part is one reduce, and there
 * are no joins.
 *
 * <p>A join starts once the log has all its pieces, and is taken back whenever one of them is.
 */
public final class Parts {
  private final TaskTable tasks;
  private final Crew crew;
  private final Divisions divisions;
  private Layout layout;
  private PieceCost stated;

  public Parts(TaskTable tasks, Crew crew, Divisions divisions, JobRecord job) {
    this.divisions = divisions;
    this.tasks = tasks;
    this.crew = crew;
    setRecord(job);
  }

  /** Makes tasks of the pieces, once the job's boundaries have them. */
  public void setRecord(JobRecord job) {
    layout = new Layout(job, tasks.reduces.tasks.size());
    stated = job.getBoundaries().getPieceCost();
    if (tasks.reduces.tasks.size() != layout.reduces()) {
      tasks.reduces.setTasks(TaskTable.alike(Phase.REDUCE, layout.reduces(), crew));
    }
    if (!tasks.reduces.isOpen()) {
      tasks.reduces.tasks.forEach(piece -> piece.inKeyOrder = stated.getInKeyOrder());
    }
    if (layout.isJoined() && tasks.joins.tasks.isEmpty()) {
      tasks.joins.setTasks(TaskTable.alike(Phase.JOIN, layout.parts(), crew));
    }
  }

  /** What the job says that its reducer takes. All is 0 unless it is in pieces. */
  public PieceCost stated() {
    return stated;
  }

  List<Task> piecesOf(Task join) {
    return tasks.reduces.tasks.subList(layout.startOf(join.index), layout.startOf(join.index + 1));
  }

  private Optional<Task> joinOf(Task task) {
    return task.phase == Phase.REDUCE && layout.isJoined()
        ? Optional.of(tasks.joins.tasks.get(layout.partOf(task.index)))
        : Optional.empty();
  }

  public boolean canStart(Task join) {
    return piecesOf(join).stream().allMatch(Task::logged);
  }

  /** What a join's trailer may read. */
  public List<NamedFile> mainFilesOf(Task join) {
    return piecesOf(join).stream()
        .flatMap(piece -> requireNonNull(piece.result).getFilesList().stream())
        .toList();
  }

  /** Adds what the log must know to make a part of this result. */
  public void label(Task task, TaskResult.Builder result) {
    result.clearRole();
    if (task.phase == Phase.JOIN) {
      List<Task> pieces = piecesOf(task);
      result.setDigest(requireNonNull(pieces.getFirst().result).getDigest());
      result.getJoinsBuilder().setStart(pieces.getFirst().index).setEnd(pieces.getLast().index + 1);
    }
    joinOf(task).ifPresent(join -> result.setPieceOf(join.index));
  }

  public void logged(Task task) {
    divisions.logged(task);
    joinOf(task).ifPresent(join -> tasks.joins.reconsider(join, join.cost));
  }

  /** Takes a task's result back, and that of the join that was made of it. */
  public void undo(Task task) {
    tasks.of(task).undo(task);
    joinOf(task)
        .ifPresent(
            join -> {
              List.copyOf(join.attempts).forEach(tasks.joins::kill);
              tasks.joins.undo(join);
              tasks.joins.reconsider(join, join.cost);
            });
  }

  /** Parts end together, so those done are counted by the share of the pieces that are. */
  public JobReport.Builder count(JobReport.Builder report) {
    int done = tasks.reduces.done();
    report.setReduces(layout.parts());
    return layout.isJoined()
        ? report
            .setReducesDone((int) ((long) done * layout.parts() / layout.reduces()))
            .setPieces(layout.reduces())
            .setPiecesDone(done)
        : report.setReducesDone(done);
  }
}
