package roost.meta.jobs;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import roost.consensus.Transaction;
import roost.consensus.View;
import roost.meta.blocks.Blocks;
import roost.meta.namespace.Actor;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.Namespace;
import roost.meta.stored.Leftovers;
import roost.meta.stored.RunningJob;
import roost.meta.tables.Fifo;
import roost.meta.tables.Table;
import roost.meta.tables.Values;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobReport;
import roost.wire.proto.JobSpec;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Phase;
import roost.wire.proto.TaskResult;

/**
 * One running job's task results. Its hidden folder holds their files, and nothing else. The
 * gatherer's file has no name: the job owns it until it ends.
 */
final class Results {
  static final Fifo<Leftovers> LEFTOVERS = new Fifo<>(Table.LEFTOVERS, Leftovers.parser());

  private record Task(int phase, int number) {
    static Task of(TaskResult result) {
      return new Task(result.getAttempt().getPhaseValue(), result.getAttempt().getTask());
    }
  }

  private static final Task FINISHER = new Task(Phase.FINISH_VALUE, 0);
  private static final Task GATHERER = new Task(Phase.GATHER_VALUE, 0);

  private final Transaction store;
  private final Blocks blocks;
  private final long job;
  private final Namespace output;

  Results(Transaction store, long index, RunningJob job, Blocks blocks, Actor actor) {
    this.blocks = blocks;
    this.store = store;
    this.job = job.getId();
    this.output = new Namespace(store, index, job.getFolder(), actor.as(job.getOwner()));
  }

  void record(List<TaskResult> results) throws RoostException {
    Map<Task, TaskResult> fresh = new LinkedHashMap<>();
    results.forEach(result -> fresh.put(Task.of(result), result));
    // A worker reports an attempt again to each new scheduler.
    fresh.values().removeIf(this::isRecorded);
    if (fresh.containsKey(GATHERER) && find(GATHERER) != null) {
      // Every other task read what was gathered before.
      for (TaskResult reader : new JobRecords(store).results(job)) {
        withdraw(Task.of(reader));
      }
    }
    for (TaskResult result : fresh.values()) {
      TaskResult earlier = withdraw(Task.of(result));
      if (earlier != null && earlier.getDigest() != result.getDigest()) {
        // The finisher summed up other output.
        withdraw(FINISHER);
      }
    }
    List<NamedFile> files = new ArrayList<>();
    for (TaskResult result : fresh.values()) {
      if (!Task.of(result).equals(GATHERER)) {
        output.create(List.of(), result.getFilesList());
      }
      files.addAll(result.getFilesList());
      store.put(key(Task.of(result)), result.toByteArray());
    }
    blocks.commit(files);
  }

  /** Refuses output that lacks a task's part, has a stray part, or mixes attempts of a map. */
  void requireWhole(JobSpec spec, JobReport report) throws RoostException {
    Phase last = report.getReduces() > 0 ? Phase.REDUCE : Phase.MAP;
    int tasks = report.getReduces() > 0 ? report.getReduces() : report.getMaps();
    List<TaskResult> parts =
        new JobRecords(store)
            .results(job).stream().filter(part -> part.getAttempt().getPhase() == last).toList();
    long planned =
        parts.stream()
            .map(Task::of)
            .filter(task -> 0 <= task.number && task.number < tasks)
            .count();
    if (planned != tasks || parts.size() != tasks) {
      throw notWhole(
          "%d of its %d %s tasks have results, and so do %d others"
              .formatted(planned, tasks, last, parts.size() - planned));
    }
    if (last == Phase.REDUCE && parts.stream().map(TaskResult::getDigest).distinct().count() > 1) {
      throw notWhole("its reduces read different map outputs");
    }
    if (last == Phase.REDUCE && spec.getHasGatherer()) {
      TaskResult gathered = find(GATHERER);
      if (gathered == null || gathered.getDigest() != parts.getFirst().getDigest()) {
        throw notWhole("its gatherer has not read the map outputs that its reduces did");
      }
    }
    if (spec.getHasFinisher() && find(FINISHER) == null) {
      throw notWhole("its finisher has no result");
    }
  }

  void freeGathered() throws RoostException {
    withdraw(GATHERER);
  }

  /** Deletes up to {@code budget} results of ended jobs. */
  static void sweep(Transaction store, int budget) {
    Leftovers leftovers = LEFTOVERS.first(store);
    while (leftovers != null && budget > 0) {
      List<byte[]> keys = new ArrayList<>();
      try (View.Cursor cursor = Table.RESULTS.scan(store, leftovers.getJob(), new byte[0])) {
        while (keys.size() < budget && cursor.next()) {
          keys.add(cursor.key());
        }
      }
      keys.forEach(store::delete);
      if (keys.size() < budget) {
        LEFTOVERS.removeFirst(store);
      }
      budget -= keys.size() + 1;
      leftovers = LEFTOVERS.first(store);
    }
  }

  private boolean isRecorded(TaskResult result) {
    TaskResult earlier = find(Task.of(result));
    return earlier != null && earlier.getAttempt().equals(result.getAttempt());
  }

  private @Nullable TaskResult withdraw(Task task) throws RoostException {
    TaskResult earlier = find(task);
    if (earlier != null) {
      for (NamedFile file : earlier.getFilesList()) {
        if (task.equals(GATHERER)) {
          blocks.free(file.getData());
        } else {
          output.purgeAndPrune(FilePath.parseRelative(file.getPath()));
        }
      }
      store.delete(key(task));
    }
    return earlier;
  }

  private @Nullable TaskResult find(Task task) {
    return Values.find(store, key(task), TaskResult.parser());
  }

  private byte[] key(Task task) {
    return Table.RESULTS.key(
        job, ByteBuffer.allocate(8).putInt(task.phase).putInt(task.number).array());
  }

  private RoostException notWhole(String reason) {
    return new RoostException(ErrorCode.INVALID, "Job " + job + " cannot succeed: " + reason);
  }
}
