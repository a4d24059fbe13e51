package roost.runner.imports;

import java.io.IOException;
import roost.api.Bytes;
import roost.api.Emitter;
import roost.api.Mapper;
import roost.api.TaskContext;
import roost.client.tree.ImportEntry;
import roost.client.tree.TreeImport;
import roost.runner.attempt.Attempt;

/**
 * The import's map, which lists the source and deals its new files out. All pairs have one key, so
 * a reducer gets them in the order of dealing.
 */
final class Deal implements Mapper<Bytes, Bytes, Finding> {
  private final Bytes key = new Bytes();
  private final ImportJob.Order order;
  private final Attempt attempt;
  private long newFiles;
  private long newBytes;
  private int nextForProblems;
  private volatile boolean dealtAny;

  Deal(ImportJob.Order order, Attempt attempt) {
    this.order = order;
    this.attempt = attempt;
  }

  @Override
  public void map(Bytes record, Emitter<Bytes, Finding> out) {
    throw new IllegalArgumentException("An import takes no input from Roost");
  }

  @Override
  public void finish(Emitter<Bytes, Finding> out) throws IOException {
    TaskContext context = attempt.context();
    TaskProgress progress = new TaskProgress(attempt, problem -> pass(problem, out));
    progress.run(
        order,
        importer -> {
          order.checkExclusions();
          importer.leaveForLater(order.unfinished());
          importer.deal(order.reduces(), order.excluded(), shares(out));
          if (!dealtAny) {
            importer.makeTarget(attempt.id().getJob());
          }
        });
    context.count(ImportJob.FILES_FOUND, progress.filesFound());
    context.count(ImportJob.FILES_NEW, newFiles);
    context.count(ImportJob.BYTES_NEW, newBytes);
  }

  private TreeImport.Shares shares(Emitter<Bytes, Finding> out) {
    return new TreeImport.Shares() {
      @Override
      public void add(int share, ImportEntry entry) throws IOException {
        hand(share, entry, out);
        newFiles += entry.folder() ? 0 : 1;
        newBytes += entry.size();
      }

      @Override
      public void addUndated(int share, ImportEntry entry) throws IOException {
        hand(share, entry, out);
      }
    };
  }

  /** Neighbouring reducers share a worker, and neighbouring shares must not. */
  private synchronized void hand(int share, ImportEntry entry, Emitter<Bytes, Finding> out)
      throws IOException {
    int reducer = share % order.workers() * ImportJob.SHARES_PER_WORKER + share / order.workers();
    out.emitTo(reducer, key, new Finding.Missing(entry));
    dealtAny = true;
  }

  private synchronized void pass(String problem, Emitter<Bytes, Finding> out) throws IOException {
    out.emitTo(nextForProblems, key, new Finding.Problem(problem));
    nextForProblems = (nextForProblems + 1) % order.reduces();
  }
}
