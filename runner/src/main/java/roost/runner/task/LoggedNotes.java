package roost.runner.task;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import roost.runner.attempt.Attempt;
import roost.wire.methods.SchedulerMethods;
import roost.wire.proto.NotePage;
import roost.wire.proto.NotesRequest;
import roost.wire.proto.Phase;
import roost.wire.proto.RunnerJob;

/**
 * The notes of a job's parts, read from the log a page at a time: all of them may not fit a heap.
 */
final class LoggedNotes extends AbstractList<byte[]> {
  private final Attempt attempt;
  private final RunnerJob job;
  private List<ByteString> page = List.of();
  private int pageStart;

  LoggedNotes(Attempt attempt) {
    this.attempt = attempt;
    job = attempt.job().setup();
  }

  @Override
  public int size() {
    return job.getReduces() > 0 ? job.getReduces() : job.getMaps();
  }

  @Override
  public synchronized byte[] get(int task) {
    Objects.checkIndex(task, size());
    if (task < pageStart || task >= pageStart + page.size()) {
      try {
        page = attempt.faults().call(() -> readFrom(task));
        attempt.progress().step();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      pageStart = task;
    }
    return page.get(task - pageStart).toByteArray();
  }

  private List<ByteString> readFrom(int task) throws IOException {
    NotesRequest request =
        NotesRequest.newBuilder()
            .setJob(attempt.id().getJob())
            .setPhase(job.getReduces() > 0 ? Phase.REDUCE : Phase.MAP)
            .setFirstTask(task)
            .build();
    NotePage read = attempt.machine().meta().call(SchedulerMethods.READ_NOTES, request);
    if (read.getNotesCount() == 0) {
      throw new IOException("The result of task " + task + " has been taken back");
    }
    return read.getNotesList();
  }
}
